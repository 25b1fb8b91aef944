package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestClient_ReadsFromFollowersOnlyWhileLeaderIsBusy(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		leader := region.cells[1].nodes[0]
		requireGet(t, c, account, 1)
		region.update(func() { leader.busy = true })
		requireGet(t, c, account, 1)
		require.Zero(t, c.Stats().FollowerReads)
		region.takeAttempts()

		for range callpb.MaxFollowerReadCount + 1 {
			requireGet(t, c, account, 1)
		}
		attempts := region.takeAttempts()
		require.Len(t, attempts, 1)
		require.EqualValues(t, callpb.MaxFollowerReadCount, attempts[0].FollowerReadCount)

		region.update(func() { leader.busy = false })
		time.Sleep(busyReportLifetime)
		requireGet(t, c, account, 1)
		require.EqualValues(t, callpb.MaxFollowerReadCount, c.Stats().FollowerReads)
	})
}

func TestClient_AvoidsSilentFollowers(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		nodes := region.cells[1].nodes
		region.update(func() { nodes[1].silent, nodes[2].silent = true, true })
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
			region.update(func() { removed.cell = region.cells[2] })
			region.publish(routing.Change{SetCells: []routing.Cell{{ID: 1, Nodes: []string{nodes[0].address, remaining.address}}}})

			for range 100 {
				// A silent follower makes the client try the other one.
				region.update(func() { remaining.silent = !remaining.silent })
				requireGet(t, c, account, 1)
				time.Sleep(followerSearchInterval)
			}
		})
	}
}

func TestClient_AvoidsFollowersOfAnEarlierIncarnation(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		nodes := region.cells[1].nodes
		region.update(func() { nodes[0].state.Incarnation, nodes[1].staleCounter, nodes[2].staleCounter = 2, 7, 7 })
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		requireGet(t, c, account, 1)
	})
}

func TestSession_UpdateReadTarget(t *testing.T) {
	const leader = 0
	for _, test := range []struct {
		name              string
		callCounts        [3]int
		isCongested       bool
		current, expected int
	}{
		{"leaves an idle leader", [3]int{0, 0, 0}, false, leader, 1},
		{"stays within the margin", [3]int{0, switchMargin - 1, 0}, false, 1, 1},
		{"switches at the margin", [3]int{0, switchMargin, 0}, false, 1, 2},
		{"stays longer on a congested follower", [3]int{0, congestedSwitchMargin - 1, 0}, true, 1, 1},
		{"leaves a congested follower", [3]int{0, congestedSwitchMargin, 0}, true, 1, 2},
		{"returns to the leader", [3]int{10, 100, 100}, false, 2, leader},
	} {
		s := newSession(nil, 1)
		for _, count := range test.callCounts {
			s.members = append(s.members, &member{address: "follower", state: &callpb.ReplicaState{}, readCount: count, isCongested: test.isCongested})
			for range count {
				s.inFlight[uint64(len(s.inFlight))] = &call{}
			}
		}
		s.leader, s.members[leader].address = s.members[leader], "leader"
		targets := []*member{nil, s.members[1], s.members[2]}
		s.readTarget, s.followerCallCount = targets[test.current], len(s.inFlight)-test.callCounts[leader]

		s.updateReadTargetLocked()
		require.Same(t, targets[test.expected], s.readTarget, test.name)
	}
}
