package callserver

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

// Clients and admission form one control loop. These tests run it on a simulated clock.

// startSlowNode returns a node whose first cell executes one call per callDuration.
func startSlowNode(t *testing.T, callDuration time.Duration) *testNode {
	disk := make(chan struct{}, 1)
	return startTestNodeOn(t, transporttest.NewNetwork(), func(*cell.Call) {
		disk <- struct{}{}
		time.Sleep(callDuration)
		<-disk
	})
}

func TestOverloadedCellStaysBusyAndRefusesFewCalls(t *testing.T) {
	const (
		callDuration   = 2 * time.Millisecond
		overloadFactor = 3
		capacity       = 5000 // Calls in the whole run.
	)
	for _, accountCount := range []int{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			node := startSlowNode(t, callDuration)
			config := node.newClientConfig(security.RoleFrontend)
			clients := []*client.Client{
				node.connectClient(config),
				node.connectClient(config),
				node.connectClient(config),
			}
			var requests []*cellindexv1.Request
			for i := 0; len(requests) < accountCount; i++ {
				if account := strconv.Itoa(i); clients[0].Locate(account, testBucket) == 1 {
					requests = append(requests, newGet(account).Envelope())
				}
			}

			var successCount atomic.Int64
			popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, uint64(accountCount-1))
			for range capacity {
				for i := range overloadFactor {
					clients[i].Start(
						requests[popularity.Uint64()],
						client.DefaultCallTimeout,
						func(_ *cellindexv1.Response, err error) {
							if err == nil {
								successCount.Add(1)
							}
						},
					)
				}
				time.Sleep(callDuration)
			}

			refusedCount := node.server.Stats()[1].RefusedCalls
			t.Logf(
				"%d accounts: %d successes and %d refusals at a capacity of %d",
				accountCount,
				successCount.Load(),
				refusedCount,
				capacity,
			)
			require.Greater(t, successCount.Load(), int64(capacity*9/10))
			require.Less(t, refusedCount, uint64(capacity/5))
		})
	}
}

// delayedCompleter represents replication, which takes time but no capacity.
type delayedCompleter struct {
	cell.Completer
	delay time.Duration
}

func (d delayedCompleter) CompleteCall(result *cell.Result, _ time.Time) {
	time.AfterFunc(d.delay, func() { d.Completer.CompleteCall(result, time.Now()) })
}

func TestCellWithColdCachesFailsNoCall(t *testing.T) {
	const (
		clientCount, callCount, callInterval = 40, 7000, time.Millisecond
		coldCallDuration, warmCallDuration   = callInterval * 2, callInterval * 2 / 3
		coldDuration, replicationDuration    = 4 * time.Second, 150 * time.Millisecond
	)
	synctest.Test(t, func(t *testing.T) {
		disk, warmTime := make(chan struct{}, 1), time.Now().Add(coldDuration)
		node := startTestNodeOn(t, transporttest.NewNetwork(), func(c *cell.Call) {
			c.Completer = delayedCompleter{c.Completer, replicationDuration}
			disk <- struct{}{}
			if time.Now().Before(warmTime) {
				time.Sleep(coldCallDuration)
			} else {
				time.Sleep(warmCallDuration)
			}
			<-disk
		})
		config, request := node.newClientConfig(security.RoleFrontend), newGet(node.findAccount(1)).Envelope()
		var clients [clientCount]*client.Client
		for i := range clients {
			clients[i] = node.connectClient(config)
		}

		var successCount atomic.Int64
		for i := range callCount {
			clients[i%clientCount].Start(request, client.DefaultCallTimeout, func(_ *cellindexv1.Response, err error) {
				if err == nil {
					successCount.Add(1)
				}
			})
			time.Sleep(callInterval)
		}
		time.Sleep(client.DefaultCallTimeout)

		require.EqualValues(t, callCount, successCount.Load())
	})
}
