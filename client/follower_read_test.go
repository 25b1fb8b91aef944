package client

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

func TestClient_ReadsFromFollowersOnlyWhileLeaderIsBusy(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		leader := region.cells[1].nodes[0]
		requireGet(t, c, account, 1)
		region.updateState(func() { leader.busy = true })
		requireGet(t, c, account, 1)
		require.Zero(t, c.Stats().FollowerReads)
		region.takeAttempts()

		for range callpb.MaxFollowerReadCount + 1 {
			requireGet(t, c, account, 1)
		}
		attempts := region.takeAttempts()
		require.Len(t, attempts, 1)
		require.EqualValues(t, callpb.MaxFollowerReadCount, attempts[0].FollowerReadCount)

		region.updateState(func() { leader.busy = false })
		time.Sleep(busyReportLifetime)
		requireGet(t, c, account, 1)
		require.EqualValues(t, callpb.MaxFollowerReadCount, c.Stats().FollowerReads)
	})
}

func TestClient_TellsFollowerWhenItAbandonsARead(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		requireGet(t, c, account, 1)
		nodes := region.cells[1].nodes
		var timeout time.Duration
		region.updateState(func() { timeout = max(nodes[1].followerReadTimeout, nodes[2].followerReadTimeout) })
		require.InDelta(t, DefaultCallTimeout*3/4, timeout, float64(10*time.Millisecond))
	})
}

func TestClient_AvoidsSilentFollowers(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		nodes := region.cells[1].nodes
		region.updateState(func() { nodes[1].silent, nodes[2].silent = true, true })
		previousRetries := c.Stats().Retries

		for range 10 {
			requireGet(t, c, account, 1)
		}
		require.EqualValues(t, 2, c.Stats().Retries-previousRetries, "expected one attempt on each follower")
		require.Zero(t, c.Stats().FollowerReads)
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
		requireGet(t, c, account, 1)
	})
}

func TestReadBalancer_ChooseFollower(t *testing.T) {
	const leader = 0
	for _, test := range []struct {
		name              string
		callCounts        [3]int
		current, expected int
	}{
		{"leaves an idle leader", [3]int{0, 0, 0}, leader, 1},
		{"stays within the margin", [3]int{100, 100 + maxSwitchMargin, 100}, 1, 1},
		{"switches beyond the margin", [3]int{100, 101 + maxSwitchMargin, 100}, 1, 2},
		{"has no margin with few calls", [3]int{0, 1, 0}, 1, 2},
		{"returns to the leader", [3]int{10, 100, 100}, 2, leader},
	} {
		search, state := &leaderSearch{}, &callpb.ReplicaState{}
		for _, count := range test.callCounts {
			search.members = append(search.members, &member{
				stream:    &transport.Stream{},
				state:     state,
				readCount: count,
			})
		}
		search.leader = &leaderRoute{stream: search.members[leader].stream, state: state}
		targets := []*member{nil, search.members[1], search.members[2]}
		balancer := readBalancer{
			target:            targets[test.current],
			followerCallCount: test.callCounts[1] + test.callCounts[2],
		}

		actual := balancer.chooseFollower(search, test.callCounts[leader]+balancer.followerCallCount, 0)
		require.Same(t, targets[test.expected], actual, test.name)
	}
}

func TestClient_SpreadsTheBacklogOfAnElectionOverTheReplicas(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		region.updateState(func() { nodes[0].silent = true })
		var reads sync.WaitGroup
		for range busyBacklogCount {
			reads.Go(func() { requireGet(t, c, account, 1) })
		}
		region.electLeader(nodes[1], nodes[2])
		reads.Wait()
		// The leader counts a few calls more than it has, and so gets under half.
		require.EqualValues(t, busyBacklogCount*3/4, c.Stats().FollowerReads)
	})
}

func TestReadBalancer_SplitsReadsInInverseProportionToDelays(t *testing.T) {
	const readCount = 900
	state := &callpb.ReplicaState{}
	leader := &member{stream: &transport.Stream{}, state: state}
	follower := &member{stream: &transport.Stream{}, state: state, queueDelay: time.Second - baseDelay}
	search := &leaderSearch{
		members: []*member{leader, follower},
		leader:  &leaderRoute{stream: leader.stream, state: state},
	}
	balancer := readBalancer{leaderQueueDelay: 2*time.Second - baseDelay}

	for inFlightCount := range readCount {
		if balancer.chooseFollower(search, inFlightCount, 0) != nil {
			follower.readCount++
			balancer.followerCallCount++
		}
	}

	require.InDelta(t, readCount*2/3, follower.readCount, 2*maxSwitchMargin)
}
