package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// useProxy returns a client that calls the hot leader of cell 1 through proxy. The counter of account is 3.
func useProxy(t *testing.T, region *fakeRegion) (c *Client, account string, proxy *fakeNode) {
	c, account = connectAndWrite(t, region, Config{CallTimeout: 2 * time.Second})
	leader, proxy := region.cells[1].nodes[0], region.cells[2].nodes[1]
	region.updateState(func() { leader.hot, leader.proxyAddress = true, proxy.address })
	requirePut(t, c, account, 2)
	synctest.Wait() // The proxy answers a ping.
	requirePut(t, c, account, 3)
	require.EqualValues(t, 1, c.Stats().ProxiedCalls)
	return c, account, proxy
}

func TestClient_LeavesItsProxyWhenTheLoadEnds(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, _ := useProxy(t, region)
		leader := region.cells[1].nodes[0]
		region.updateState(func() { leader.hot, leader.proxyAddress = false, "" })
		requirePut(t, c, account, 4)
		requirePut(t, c, account, 5)
		require.EqualValues(t, 2, c.Stats().ProxiedCalls)
	})
}

func TestClient_WritesOnceWhenItsProxyDiesBeforeTheReply(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, proxy := useProxy(t, region)
		region.updateState(func() { proxy.silent = true })
		results := startPuts(c, account, 1)
		time.Sleep(time.Millisecond)
		proxy.server.Stop()
		require.NoError(t, <-results)
		requireGet(t, c, account, 4)
	})
}

func TestClient_SendsNoCallToAProxyThatHasNeverAnswered(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{CallTimeout: silenceTimeout})
		leader, proxy := region.cells[1].nodes[0], region.cells[2].nodes[1]
		region.updateState(func() { leader.hot, leader.proxyAddress, proxy.silent = true, proxy.address, true })
		for expected := 2; expected < 5; expected++ {
			requirePut(t, c, account, expected)
			synctest.Wait()
		}
	})
}

func TestClient_RetriesThroughItsProxyOnlyAfterAnOverload(t *testing.T) {
	for reason, expectedProxiedCount := range map[cellindexv1.Error_Reason]int{
		cellindexv1.Error_OVERLOADED:  2,
		cellindexv1.Error_UNAVAILABLE: 1,
	} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account, _ := useProxy(t, region)
			region.updateState(func() {
				region.refuse = func(*callpb.Call) *cellindexv1.Error {
					region.refuse = nil
					return cellindexv1.NewError(reason, "the first attempt fails")
				}
			})
			requirePut(t, c, account, 4)
			require.EqualValues(t, expectedProxiedCount, c.Stats().ProxiedCalls, "reason %v", reason)
		})
	}
}

func TestClient_WritesOnceAndWithoutALongWaitWhenItsProxyIsPaused(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, proxy := useProxy(t, region)
		resume, startTime := proxy.pauseProcess(), time.Now()
		requirePut(t, c, account, 4)
		requirePut(t, c, account, 5)
		require.LessOrEqual(t, time.Since(startTime), 3*tickInterval)

		region.takeAttempts()
		resume()
		require.Len(t, region.takeAttempts(), 1, "expected the proxy to forward its copy")
		requireGet(t, c, account, 5)
	})
}

func TestClient_ReportsAnUnknownOutcomeForAWriteThatItsProxyMayHaveForwarded(t *testing.T) {
	for name, disruptProxy := range map[string]func(*fakeNode){
		"paused proxy": func(proxy *fakeNode) { proxy.pauseProcess() },
		"returned call": func(proxy *fakeNode) {
			proxy.region.updateState(func() { proxy.losesForwardedReplies = true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				c, account, proxy := useProxy(t, region)
				disruptProxy(proxy)
				region.updateState(func() {
					region.refuse = func(received *callpb.Call) *cellindexv1.Error {
						if received.ForwardAddress != "" {
							return nil
						}
						return cellindexv1.NewError(cellindexv1.Error_DISK_FULL, "the direct attempt fails")
					}
				})
				var failure *cellindexv1.Error
				require.ErrorAs(t, <-startPuts(c, account, 1), &failure)
				require.Contains(t, failure.Message, "the direct attempt fails")
				require.Equal(t, cellindexv1.Error_UNKNOWN, failure.Outcome)
			})
		})
	}
}

func TestClient_KeepsTheProxyOfASlowReplica(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, proxy := useProxy(t, region)
		expected := c.Stats()
		region.updateState(func() { proxy.replyDelay = 1900 * time.Millisecond })
		for counter := 4; counter < 10; counter++ {
			requirePut(t, c, account, counter)
			expected.ProxiedCalls++
		}
		require.Equal(t, expected, c.Stats())
	})
}

func TestClient_SendsNewCallsDirectlyWhileItsProxyAnswersOnlyPings(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, proxy := useProxy(t, region)
		region.updateState(func() { proxy.silent = true })
		startPuts(c, account, 1)
		time.Sleep(silenceTimeout + tickInterval)
		requirePut(t, c, account, 5)
	})
}

func TestClient_HedgesDirectlyWhenTheProxyOfEveryReplicaIsPaused(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, proxy := useProxy(t, region)
		for _, node := range region.cells[1].nodes {
			region.updateState(func() { node.hot, node.proxyAddress = true, proxy.address })
		}
		for range 200 {
			requireGet(t, c, account, 3)
		}
		proxy.pauseProcess()
		startTime := time.Now()
		requireGet(t, c, account, 3)
		require.LessOrEqual(t, time.Since(startTime), 4*tickInterval)
	})
}
