package transporttest

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (dialed, accepted net.Conn) {
	network := NewNetwork()
	listener, err := network.Listen("server")
	require.NoError(t, err)
	go func() { dialed, _ = network.Dial(t.Context(), "server") }()
	accepted, err = listener.Accept()
	require.NoError(t, err)
	synctest.Wait()
	return dialed, accepted
}

// net/http's Hijack sets a past deadline and clears it at once.
func TestClearedDeadlineFailsNoLaterRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialed, accepted := connectPair(t)
		for range 100 {
			require.NoError(t, accepted.SetReadDeadline(time.Unix(1, 0)))
			require.NoError(t, accepted.SetReadDeadline(time.Time{}))
			time.AfterFunc(time.Second, func() { _, _ = dialed.Write([]byte("x")) })
			_, err := io.ReadFull(accepted, make([]byte, 1))
			require.NoError(t, err)
		}
	})
}

func TestDeadlineInterruptsBlockedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialed, _ := connectPair(t)
		require.NoError(t, dialed.SetDeadline(time.Now().Add(time.Second)))
		_, err := dialed.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, dialed.SetDeadline(time.Now().Add(time.Second)))
		writtenSize, err := dialed.Write(make([]byte, 2*socketBufferSize))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, socketBufferSize, writtenSize)
	})
}
