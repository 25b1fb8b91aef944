package client

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestClient_SpreadsReadsOnlyWhileTheLeaderIsHot(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const readCount = 900
		c, account := connectAndWrite(t, region, Config{})
		countFollowerReads := func(isHot bool) uint64 {
			region.updateState(func() { region.cells[1].nodes[0].hot = isHot })
			_, err := c.GetBucket(t.Context(), &cellindexv1.GetBucketRequest{Account: account, Bucket: testBucket})
			require.NoError(t, err)
			initialCount := c.Stats().FollowerReads
			measureGets(t, c, account, readCount)
			return c.Stats().FollowerReads - initialCount
		}
		require.Zero(t, countFollowerReads(false))
		require.InDelta(t, readCount*2/3, countFollowerReads(true), readCount/10)
		require.Zero(t, countFollowerReads(false))

		var reportedCount uint32
		for _, attempt := range region.takeAttempts() {
			reportedCount += attempt.FollowerReadCount
		}
		require.EqualValues(t, c.Stats().FollowerReads, reportedCount)
	})
}

func TestClient_RepeatsAReadThatAHotLeaderRefusedAtAFollower(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.updateState(func() {
			region.cells[1].nodes[0].hot = true
			region.refuse = func(received *callpb.Call) *cellindexv1.Error {
				if received.AllowFollower {
					return nil
				}
				return cellindexv1.NewError(cellindexv1.Error_OVERLOADED, "the queue is full")
			}
		})
		requireGet(t, c, account, 1)
		require.EqualValues(t, 1, c.Stats().FollowerReads)
	})
}

// measureGets returns the simulated time of count consecutive reads.
func measureGets(t *testing.T, c *Client, account string, count int) time.Duration {
	startTime := time.Now()
	for range count {
		requireGet(t, c, account, 1)
	}
	return time.Since(startTime)
}

func TestClient_ReadsWithoutALeader(t *testing.T) {
	for name, failLeader := range map[string]func(*fakeNode){
		"paused": func(leader *fakeNode) { leader.region.updateState(func() { leader.silent = true }) },
		"dead":   func(leader *fakeNode) { leader.server.Stop() },
	} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := connectAndWrite(t, region, Config{})
			newClient := region.connectClient(Config{})
			failLeader(region.cells[1].nodes[0])
			require.LessOrEqual(t, measureGets(t, c, account, 1), 2*tickInterval, name)
			require.LessOrEqual(t, measureGets(t, newClient, account, 1), 2*tickInterval, name)
		})
	}
}

func TestClient_HedgesWithinItsBudget(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const readCount = 2000
		c, account := connectAndWrite(t, region, Config{})
		for _, node := range region.cells[1].nodes {
			region.updateState(func() { node.replyDelay = 100 * time.Millisecond })
		}
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() { requireGet(t, c, account, 1) })
		}
		reads.Wait()
		require.EqualValues(t, maxHedgeDebt/hedgeCost, c.Stats().Hedges)
	})
}

func TestClient_GivesASlowReplicaFewReads(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const readCount = 1000
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		for i, delay := range []time.Duration{50 * time.Millisecond, time.Millisecond, time.Millisecond} {
			region.updateState(func() { region.cells[1].nodes[i].replyDelay = delay })
		}
		region.takeAttempts()
		measureGets(t, c, account, readCount)
		attempts := region.takeAttempts()
		require.Less(t, len(attempts), 2*readCount/(callpb.MaxFollowerReadCount+1))

		// The leader is often silent, yet its sample represents every read.
		require.GreaterOrEqual(t, len(attempts), readCount/(callpb.MaxFollowerReadCount+1))
		representedCount := len(attempts) + int(c.getSession(1).reads.unreportedCount)
		for _, attempt := range attempts {
			representedCount += int(attempt.FollowerReadCount)
		}
		require.Equal(t, readCount, representedCount)
	})
}

func TestClient_AvoidsSilentFollowers(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		nodes := region.cells[1].nodes
		region.updateState(func() { nodes[1].silent, nodes[2].silent = true, true })
		for range 40 {
			requireGet(t, c, account, 1)
			time.Sleep(tickInterval)
		}
		// An unanswered term check can reveal a follower's silence before any read does.
		region.updateState(func() {
			for _, follower := range nodes[1:] {
				require.LessOrEqual(t, follower.readCount, 1)
				require.Positive(t, follower.readCount+follower.checkCount, "expected a call to each follower")
			}
			require.EqualValues(t, nodes[1].readCount+nodes[2].readCount, c.Stats().Hedges)
		})
		require.Zero(t, c.Stats().FollowerReads)
	})
}

func TestClient_HedgesAThrottledReadThatASilentFollowerHolds(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		refuseAccount(region, account, cellindexv1.Error_OVERLOADED)
		results := startPuts(c, account, 1)
		time.Sleep(backoffInterval)
		region.updateState(func() { region.refuse = nil })
		require.NoError(t, <-results)

		nodes := region.cells[1].nodes
		// They answer term checks, which would otherwise keep the reads away from them.
		region.updateState(func() { nodes[1].replyDelay, nodes[2].replyDelay = time.Hour, time.Hour })
		for range 100 {
			requireGet(t, c, account, 2)
		}
		require.NotZero(t, c.Stats().Hedges)
	})
}

func TestClient_ReadsFromFollowersAfterTheMapDropsOne(t *testing.T) {
	for removedIndex := range replicaCount - 1 {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := connectAndWrite(t, region, Config{FollowerReads: true})
			nodes := region.cells[1].nodes
			removed, remaining := nodes[1+removedIndex], nodes[2-removedIndex]
			region.updateState(func() { removed.cell = region.cells[2] })
			region.publishChange(routing.Change{
				SetCells: []routing.Cell{{ID: 1, Nodes: []string{nodes[0].address, remaining.address}}},
			})

			for range 100 {
				// A silent follower makes the client try the other one.
				region.updateState(func() { remaining.silent = !remaining.silent })
				requireGet(t, c, account, 1)
				time.Sleep(refreshInterval)
			}
		})
	}
}

func TestClient_AvoidsFollowersOfAnEarlierIncarnation(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		nodes := region.cells[1].nodes
		region.updateState(func() {
			nodes[0].state.Incarnation, nodes[1].staleCounter, nodes[2].staleCounter = 2, 7, 7
		})
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		measureGets(t, c, account, 100)
	})
}

// The draw starts a probe round, which disconnects a member before the session has handled its closed stream.
func TestClient_DrawsNoReplicaThatItHasDisconnected(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, _ := connectAndWrite(t, region, Config{})
		time.Sleep(2 * refreshInterval)
		s := c.getSession(1)
		s.lock()
		defer s.dispatchAndUnlock()
		followers := slices.DeleteFunc(slices.Clone(s.search.members), s.search.isLeader)
		followers[0].state = nil
		followers[1].stream.Close()
		hedged := &call{attempt: attempt{deliveryCount: 1}}
		hedged.deliveries[0].member = s.search.leader.member
		require.Nil(t, s.drawReplicaLocked(hedged, unlimitedLatency))
	})
}
