package transport

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// refusingNetwork counts the attempts to connect.
type refusingNetwork struct{ dialCount atomic.Int64 }

func (n *refusingNetwork) Dial(context.Context, string) (net.Conn, error) {
	n.dialCount.Add(1)
	return nil, syscall.ECONNREFUSED
}

func TestMesh_RedialsLessOftenAsAnOutageLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &refusingNetwork{}
		dialer := Dialer{Network: network}
		mesh := NewMesh(MeshConfig{
			Dialer: dialer, Protocol: testProtocol, LocalAddress: "local:1", Receiver: newEchoReceiver(),
		})
		defer mesh.Close()
		countDials := func(duration time.Duration) int64 {
			for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(redialInterval / 4) {
				mesh.Stream("dead:1")
			}
			return network.dialCount.Swap(0)
		}
		require.InDelta(t, 20, countDials(2*time.Second), 1)
		countDials(100 * time.Second)
		require.InDelta(t, 12, countDials(time.Minute), 1)
	})
}
