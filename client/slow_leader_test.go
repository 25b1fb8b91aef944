package client

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The leader's node answers every 850 ms, and the followers need longer to reach it.
// With one call the leader seems unreachable, and with more its connection seems to have a backlog.
func TestClient_KeepsALeaderThatAnswersBeforeTheForwardedProbe(t *testing.T) {
	const roundTripTime, replyDelay = 850 * time.Millisecond, 50 * time.Millisecond
	for _, callCount := range []int{1, 2 * minBacklogCallCount} {
		t.Run(fmt.Sprint(callCount, " calls"), func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				c, account := connectAndWrite(t, region, Config{})
				leader := region.cells[1].nodes[0]
				region.updateState(func() {
					region.reachesLeaders, leader.replyDelay = true, replyDelay
					for _, follower := range region.cells[1].nodes[1:] {
						follower.forwardDelay = roundTripTime + 3*replyDelay
					}
				})
				var calls sync.WaitGroup
				startPut := func() {
					calls.Go(func() {
						_, err := c.PutObject(t.Context(), newPut(account))
						assert.NoError(t, err)
					})
				}

				resume := leader.pauseProcess()
				for range callCount {
					startPut()
				}
				time.Sleep(roundTripTime)
				resume()
				synctest.Wait()
				resume = leader.pauseProcess()
				time.Sleep(replyDelay + time.Millisecond)
				startPut()
				time.Sleep(roundTripTime)
				resume()
				calls.Wait()

				require.Zero(t, c.counters.leadersLost.Load())
				require.Equal(t, callCount+1, len(region.takeAttempts()))
			})
		})
	}
}
