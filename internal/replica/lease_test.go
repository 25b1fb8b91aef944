package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

var withLeases = replicatest.Options{GrantLeases: true}

func hasValidLease(n *node) bool {
	return n.Replica().HasLeaseAfter(n.Replica().TermState().Term, time.Now().Add(-replica.LeaseDuration))
}

func TestLeaderHasNoLeaseByDefault(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		time.Sleep(time.Second)
		require.False(t, hasValidLease(leader))
	})
}

func TestNoTermBeginsDuringALease(t *testing.T) {
	for name, disruptFollower := range map[string]func(follower, leader *node){
		"closed connection": func(follower, leader *node) {
			follower.Replica().ReportDisconnected(leader.Member().Address)
		},
		"pre-vote of the leader": func(follower, leader *node) {
			(&isolatedReplica{node: follower}).deliverMessage(&message{
				Type: peerpb.RaftMessage_PRE_VOTE, From: leader.ReplicaID(), Term: getTerm(leader) + 1,
			})
		},
		"restart": func(follower, _ *node) {
			follower.Crash()
			follower.Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, withLeases, func(t *testing.T, g *group, leader *node) {
				// The candidate has promised nothing recently, and campaigns throughout.
				candidate, grantor := g.ListOthers(leader)[0], g.ListOthers(leader)[1]
				g.SetFilter(func(from, to *node, _ *peerpb.RaftMessage) deliveryRule {
					return deliveryRule{Drop: from == leader && to == candidate}
				})
				time.Sleep(2 * time.Second)
				require.NoError(t, <-startRead(leader.Replica()))
				term := leader.Replica().TermState().Term
				g.Isolate(leader)
				disruptFollower(grantor, leader)

				require.True(t, hasValidLease(leader))
				for ; hasValidLease(leader); time.Sleep(time.Millisecond) {
					require.Equal(t, term, grantor.Replica().TermState().Term)
				}
				g.WaitForLeader(leader)
			})
		})
	}
}

func TestTransferEndsTheLeaseBeforeTheSuccessorLeads(t *testing.T) {
	runGroup(t, withLeases, func(t *testing.T, g *group, leader *node) {
		time.Sleep(time.Second)
		require.True(t, hasValidLease(leader))
		g.SetFilter(func(_, to *node, _ *peerpb.RaftMessage) deliveryRule { return deliveryRule{Drop: to == leader} })
		startTime := time.Now()
		go func() { _ = leader.Replica().TransferLeadership(t.Context(), 0) }()

		g.WaitForLeader(leader)
		require.Less(t, time.Since(startTime), replica.LeaseDuration/4, "simulated time")
		require.True(t, leader.Replica().TermState().Serving, "the test needs two leaders at once")
		require.False(t, hasValidLease(leader))
	})
}
