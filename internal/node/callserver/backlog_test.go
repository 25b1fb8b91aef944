package callserver

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

// The cell runs at half of its speed until it is 1 s behind, and then has little headroom. The memory
// of its queue holds 0.8 s of calls, so the clients must hold the rest.
func TestBacklogBeyondTheQueuesMemorySpreadsEvenlyOverTheClients(t *testing.T) {
	const (
		clientCount, capacity, load, requestSize = 24, 4000, 0.9375, 9 << 10
		slowDuration, duration                   = 2300 * time.Millisecond, 10 * time.Second
	)
	synctest.Test(t, func(t *testing.T) {
		disk, fastTime := make(chan struct{}, 1), time.Now().Add(slowDuration)
		node := startTestNodeOn(t, transporttest.NewNetwork(), func(c *cell.Call) {
			c.Completer = delayedCompleter{c.Completer, 10 * time.Millisecond}
			disk <- struct{}{}
			if time.Sleep(time.Second / capacity); time.Now().Before(fastTime) {
				time.Sleep(time.Second / capacity)
			}
			<-disk
		})
		config, get := node.newClientConfig(security.RoleFrontend), newGet(node.findAccount(1))
		const paddingField = 1000
		tag := protowire.AppendTag(nil, paddingField, protowire.BytesType)
		get.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, make([]byte, requestSize)))
		clients := make([]*client.Client, clientCount)
		for i := range clients {
			clients[i] = node.connectClient(config)
		}
		var mutex sync.Mutex
		failedCount, maxDuration := 0, time.Duration(0)
		for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
			startTime := time.Now()
			clients[rand.N(clientCount)].Start(get.Envelope(), client.DefaultCallTimeout,
				func(_ *cellindexv1.Response, err error) {
					mutex.Lock()
					defer mutex.Unlock()
					if maxDuration = max(maxDuration, time.Since(startTime)); err != nil {
						failedCount++
					}
				})
			time.Sleep(time.Second / (capacity * load))
		}
		time.Sleep(client.DefaultCallTimeout)
		mutex.Lock()
		defer mutex.Unlock()
		require.NotZero(t, node.server.Stats()[1].RefusedCalls)
		require.Zero(t, failedCount)
		require.Less(t, maxDuration, client.DefaultCallTimeout*7/10)
	})
}
