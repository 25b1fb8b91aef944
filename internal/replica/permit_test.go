package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func grantPermit(t *testing.T, leader *node, operationID string, nodes ...string) error {
	return leader.Replica().GrantPermit(newContext(t), 1, &peerpb.Permit{OperationId: operationID, Nodes: nodes})
}

func TestPermitsReserveAcrossRestarts(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		require.ErrorIs(t, grantPermit(t, leader, "both", "node-2", "node-3"), replica.ErrRefused)
		require.NoError(t, grantPermit(t, leader, "first", "node-2"))
		require.NoError(t, grantPermit(t, leader, "first", "node-2"))

		restartAllNodes(g)
		leader = g.WaitForLeader()
		require.ErrorContains(t, grantPermit(t, leader, "second", "node-3"),
			"would have 1 of 3 voters available and needs 2; unavailable: node-2 (reserved), node-3 (reserved)")
		require.NoError(t, leader.Replica().ReleasePermit(newContext(t), 1, "first"))
		require.NoError(t, grantPermit(t, leader, "second", "node-3"))
	})
}

func TestOnlyOneOfTwoConcurrentPermitsIsGranted(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		results := make(chan error)
		for _, name := range []string{"node-2", "node-3"} {
			go func() { results <- grantPermit(t, leader, name, name) }()
		}
		require.NoError(t, <-results)
		require.ErrorIs(t, <-results, replica.ErrRefused)
	})
}

// The failure happens immediately before the request, so no heartbeat reveals it.
func TestPermitNoticesFreshFailure(t *testing.T) {
	failures := map[string]func(t *testing.T, g *group, n *node){
		"silent":       func(_ *testing.T, g *group, n *node) { g.Isolate(n) },
		"stalled disk": func(t *testing.T, _ *group, n *node) { t.Cleanup(n.Disk().Stall()) },
	}
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
				fail(t, g, g.Nodes()[2])
				require.ErrorContains(t, grantPermit(t, leader, "other", "node-2"), "node-3 (unhealthy)")
				require.NoError(t, grantPermit(t, leader, "failed", "node-3"))
			})
		})
	}
}

func TestReplacementWaitsWhileNewVotersWouldLackMajority(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		require.NoError(t, grantPermit(t, leader, "restart", "node-3", "node-4"))
		startReplacement(t, leader, 2, g.AddNode())
		time.Sleep(5 * time.Second)
		require.Equal(t, []uint64{1, 2, 3}, leader.Replica().TermState().Voters)

		require.NoError(t, leader.Replica().ReleasePermit(newContext(t), 1, "restart"))
		waitForMembers(g, 1, 3, 4)
	})
}

func TestStaleControlEpochIsRefused(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		require.NoError(t, leader.Replica().FenceControlEpoch(newContext(t), 2))
		leader.Crash()
		leader = g.WaitForLeader()
		require.ErrorIs(t, grantPermit(t, leader, "late", "node-1"), replica.ErrStaleControlEpoch)
		require.ErrorIs(t, leader.Replica().ReleasePermit(newContext(t), 1, "late"), replica.ErrStaleControlEpoch)
		_, err := leader.Replica().ReplaceMember(newContext(t), 1, 1, g.AddNode().Member())
		require.ErrorIs(t, err, replica.ErrStaleControlEpoch)
	})
}
