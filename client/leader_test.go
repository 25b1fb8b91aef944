package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestClient_RetriesLostReplyExactlyOnce(t *testing.T) {
	for name, failLeader := range map[string]func(*fakeNode){
		"silent leader": func(*fakeNode) {},
		"dead leader":   func(leader *fakeNode) { leader.server.Stop() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				c, account := connectAndWrite(t, region, Config{CallTimeout: 600 * time.Millisecond})
				nodes := region.cells[1].nodes
				region.updateState(func() { nodes[0].silent = true })
				results := startPuts(c, account, 1)
				time.Sleep(time.Millisecond)
				failLeader(nodes[0])
				time.Sleep(500 * time.Millisecond)
				region.electLeader(nodes[1], nodes[2])

				require.NoError(t, <-results)
				attempts := region.takeAttempts()
				require.Len(t, attempts, 2)
				require.Equal(t, attempts[0].CommitDeadline, attempts[1].CommitDeadline)
				requireGet(t, c, account, 2)
			})
		})
	}
}

func TestClient_FindsLeaderThatIsNotInTheMap(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		followers := region.cells[1].nodes
		region.electLeader(region.addNode(1), followers...)
		requirePut(t, c, account, 2)
	})
}

func TestClient_FollowsATransferWithOneProbe(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		region.electLeader(nodes[1], nodes[0], nodes[2])
		region.updateState(func() { region.probeCount = 0 })
		requirePut(t, c, account, 2)
		region.updateState(func() { require.Equal(t, 1, region.probeCount) })
	})
}

func TestClient_FindsTheLeaderAfterAnOutdatedHint(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := connectAndWrite(t, region, Config{CallTimeout: 2 * silenceTimeout})
			nodes := region.cells[1].nodes
			region.electLeader(nodes[1], nodes[0], nodes[2])
			region.electLeader(nodes[2], nodes[1])
			region.updateState(func() { nodes[1].silent = isSilent })
			requirePut(t, c, account, 2)
		})
	}
}

func TestClient_ProbesEachMemberOnceWhileAllCallsAreSlow(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, leader := region.connectClient(Config{}), region.cells[1].nodes[0]
		for range latencyWindow {
			c.latency.add(time.Second)
		}
		region.updateState(func() { leader.silent = true })
		results := startPuts(c, region.findAccount(1), 1)
		time.Sleep(time.Second)
		region.updateState(func() {
			require.Equal(t, replicaCount, region.probeCount)
			leader.silent = false
		})
		require.NoError(t, <-results)
	})
}

func TestClient_CorrectsDeadlineWhenSpanTimeJumps(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		for i, jump := range []time.Duration{time.Hour, -time.Hour} {
			region.updateState(func() { region.spanTimeOrigin = region.spanTimeOrigin.Add(jump) })
			requirePut(t, c, account, 2+i)
		}
	})
}

func TestClient_KeepsDeadlineOnceAnAttemptMayHaveCommitted(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		region.updateState(func() { nodes[0].silent = true })
		results := startPuts(c, account, 1)
		region.updateState(func() {
			region.spanTimeOrigin = region.spanTimeOrigin.Add(-time.Hour)
			clear(region.results)
		})
		region.electLeader(nodes[1], nodes[2])

		requireFailure(t, <-results, cellindexv1.Error_OUTCOME_UNKNOWN, cellindexv1.Error_UNKNOWN)
		requireGet(t, c, account, 2)
	})
}

func TestClient_KeepsRequestIDAndDeadlineOfCaller(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := region.connectClient(Config{}), region.findAccount(1)
		deadline, err := c.NewDeadline(t.Context(), account, testBucket, time.Second)
		require.NoError(t, err)
		request := newPut(account)
		request.RequestId, request.CommitDeadline = NewRequestID(), deadline.Time
		for range 2 {
			_, err = c.PutObject(t.Context(), request)
			require.NoError(t, err)
		}

		time.Sleep(2 * time.Second)
		request.RequestId = NewRequestID()
		_, err = c.PutObject(t.Context(), request)
		requireFailure(t, err, cellindexv1.Error_DEADLINE_PASSED, cellindexv1.Error_NOT_APPLIED)
		requireGet(t, c, account, 1)
	})
}

func TestClient_RepeatsProbeThatWasLostOnAnOpenStream(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, leader := region.connectClient(Config{}), region.cells[1].nodes[0]
		region.updateState(func() { leader.silent = true })
		results := startPuts(c, region.findAccount(1), 1)
		region.updateState(func() { leader.silent = false })
		require.NoError(t, <-results)
	})
}

func TestClient_ConnectAllSkipsASilentCell(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c := region.connectClient(Config{})
		for _, node := range region.cells[1].nodes {
			region.updateState(func() { node.silent = true })
		}
		c.ConnectAll(t.Context())
		require.False(t, c.getSession(1).searchLeader())
		require.True(t, c.getSession(2).searchLeader())
	})
}
