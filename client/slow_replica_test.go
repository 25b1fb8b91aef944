package client

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// measureOpenLoop starts a read at each interval, and returns the latency of the slowest.
func measureOpenLoop(t *testing.T, c *Client, account string, count int, interval time.Duration) time.Duration {
	latencies := make([]time.Duration, count)
	var reads sync.WaitGroup
	for i := range count {
		reads.Go(func() {
			startTime := time.Now()
			if _, err := c.GetObject(t.Context(), newGet(account)); err != nil {
				t.Error(err)
			}
			latencies[i] = time.Since(startTime)
		})
		time.Sleep(interval)
	}
	reads.Wait()
	return slices.Max(latencies)
}

func (n *fakeNode) takeReadCount() (count int) {
	n.region.updateState(func() { count, n.readCount = n.readCount, 0 })
	return count
}

// The leader answers pings and probes, as one does whose disk only reads slowly.
func TestClient_HedgesTheReadsOfAThrottledAccountAtASlowLeader(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		refuseAccount(region, account, cellindexv1.Error_OVERLOADED)
		results := startPuts(c, account, 1)
		time.Sleep(backoffInterval)
		region.updateState(func() { region.refuse = nil })
		require.NoError(t, <-results)

		region.updateState(func() { region.cells[1].nodes[0].replyDelay = 2 * DefaultCallTimeout })
		require.LessOrEqual(t, measureOpenLoop(t, c, account, 100, tickInterval), 2*tickInterval)
	})
}

func TestClient_ThrottlesNoAccountWhoseReadsOnlyTheLeaderRefuses(t *testing.T) {
	for _, refusesEverywhere := range []bool{false, true} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := connectAndWrite(t, region, Config{})
			region.updateState(func() {
				region.refuse = func(received *callpb.Call) *cellindexv1.Error {
					if received.AllowFollower && !refusesEverywhere {
						return nil
					}
					return cellindexv1.NewError(cellindexv1.Error_OVERLOADED, "the queue is full")
				}
			})
			_, err := c.GetObject(t.Context(), newGet(account))
			require.Equal(t, refusesEverywhere, err != nil, "error: %v", err)
			s := c.getSession(1)
			s.lock()
			defer s.dispatchAndUnlock()
			require.Equal(t, refusesEverywhere, s.throttle.isThrottled(account))
		})
	}
}

func TestClient_TriesASlowReplicaOfItsZoneAgainWithOneRead(t *testing.T) {
	const burstSize = 2 * maxHedgeDebt / hedgeCost
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{Zone: "zone-2"})
		countReadsByNode(t, region, c, account)
		inZone := region.cells[1].nodes[1]
		region.updateState(func() { inZone.replyDelay = time.Second })
		measureOpenLoop(t, c, account, burstSize, 0)
		for range 3 {
			time.Sleep(2 * maxLatencyLifetime)
			inZone.takeReadCount()
			require.LessOrEqual(t, measureOpenLoop(t, c, account, burstSize, 0), 2*tickInterval)
			require.Equal(t, 1, inZone.takeReadCount())
		}
	})
}

// The leader's reads wait for its only follower, so both are equally slow.
func TestClient_SendsFewReadsToTheFollowerThatItsLeaderWaitsFor(t *testing.T) {
	const readCount, replyDelay = 2000, 200 * time.Millisecond
	for name, load := range map[string]struct {
		config   Config
		isHot    bool
		interval time.Duration
	}{
		"default":        {interval: 20 * time.Millisecond},
		"hot leader":     {isHot: true, interval: 20 * time.Millisecond},
		"busy client":    {interval: time.Millisecond},
		"zone":           {config: Config{Zone: "zone-2"}, interval: 20 * time.Millisecond},
		"follower reads": {config: Config{FollowerReads: true}, interval: 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				c, account := connectAndWrite(t, region, load.config)
				nodes := region.cells[1].nodes
				nodes[2].server.Stop()
				region.updateState(func() {
					nodes[0].hot, nodes[0].saturated = load.isHot, load.isHot
					nodes[0].replyDelay, nodes[1].replyDelay = replyDelay, replyDelay
				})
				measureOpenLoop(t, c, account, readCount, load.interval)
				require.Less(t, nodes[1].takeReadCount(), readCount/20)
			})
		})
	}
}

func TestClient_SpreadsReadsEvenlyOverReplicasThatAreAllHot(t *testing.T) {
	const readCount = 1500
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.updateState(func() {
			for _, node := range region.cells[1].nodes {
				node.hot, node.replyDelay = true, 100*time.Millisecond
			}
		})
		measureOpenLoop(t, c, account, readCount, 5*time.Millisecond)
		require.InDelta(t, readCount*2/3, c.Stats().FollowerReads, readCount/10)
		require.Less(t, c.Stats().Hedges, uint64(readCount/20))
	})
}

func TestClient_SharesReadsWithTheLastFollowerOfALeaderThatQueuesThem(t *testing.T) {
	const readCount, replyDelay = 1500, 200 * time.Millisecond
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		nodes[2].server.Stop()
		region.updateState(func() {
			nodes[0].hot, nodes[0].queueDelay = true, replyDelay*3/4
			nodes[0].replyDelay, nodes[1].replyDelay = replyDelay, replyDelay
		})
		measureOpenLoop(t, c, account, readCount, 5*time.Millisecond)
		require.InDelta(t, readCount/2, c.Stats().FollowerReads, readCount/10)
	})
}

// The leader's latency is the client's mean, so no read is hedged.
func TestClient_ReturnsToItsFollowersWhileOnlyTheLeaderStaysSlow(t *testing.T) {
	const readCount, interval = 1000, 20 * time.Millisecond
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		setDelays := func(followerDelay time.Duration) {
			region.updateState(func() {
				nodes[0].replyDelay = time.Second
				nodes[1].replyDelay, nodes[2].replyDelay = followerDelay, followerDelay
			})
		}
		setDelays(time.Second)
		measureOpenLoop(t, c, account, readCount, interval)
		setDelays(time.Millisecond)
		measureOpenLoop(t, c, account, int(maxLatencyLifetime/interval), interval)
		nodes[0].takeReadCount()
		measureOpenLoop(t, c, account, readCount, interval)
		require.Less(t, nodes[0].takeReadCount(), readCount/10)
	})
}

func TestClient_KeepsTheHedgesOfACellWhileAnotherHasUsedItsOwn(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		otherAccount := region.findAccount(2)
		measureOpenLoop(t, c, otherAccount, 1, 0)
		region.updateState(func() {
			for _, node := range append(region.cells[1].nodes, region.cells[2].nodes[0]) {
				node.replyDelay = time.Second
			}
		})
		var reads sync.WaitGroup
		reads.Go(func() { measureOpenLoop(t, c, account, maxHedgeDebt/hedgeCost+1, 0) })
		time.Sleep(10 * tickInterval)
		require.EqualValues(t, maxHedgeDebt/hedgeCost, c.Stats().Hedges)
		require.LessOrEqual(t, measureOpenLoop(t, c, otherAccount, 1, 0), 2*tickInterval)
		reads.Wait()
	})
}

func TestClient_ReturnsToAFollowerSoonAfterItsPause(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const outageDuration = 1500 * time.Millisecond
		c, account := connectAndWrite(t, region, Config{Zone: "zone-2"})
		countReadsByNode(t, region, c, account)
		resume := region.cells[1].nodes[1].pauseProcess()
		measureOpenLoop(t, c, account, int(outageDuration/tickInterval), tickInterval)
		resume()
		time.Sleep(refreshInterval + tickInterval)
		require.Greater(t, countReadsByNode(t, region, c, account)[1], zoneReadCount*9/10)
	})
}

func TestClient_ReturnsToItsLeaderSoonAfterOneSlowRead(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		leader := region.cells[1].nodes[0]
		measureGets(t, c, account, 10)
		region.updateState(func() { leader.replyDelay = 50 * time.Millisecond })
		measureGets(t, c, account, 1)
		region.updateState(func() { leader.replyDelay = 0 })
		time.Sleep(50 * time.Millisecond)
		measureGets(t, c, account, 100)
		require.EqualValues(t, 1, c.Stats().FollowerReads)
	})
}
