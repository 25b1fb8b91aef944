package replica_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func delayMessages(g *group, isSlow func(sender *node) bool) {
	g.SetFilter(func(from, _ *node, _ *peerpb.RaftMessage) deliveryRule {
		if isSlow(from) {
			return deliveryRule{Delay: 100 * time.Millisecond}
		}
		return deliveryRule{}
	})
}

func TestSlowLeaderTransfersAndIsNotChosenAgain(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, slow *node) {
		delayMessages(g, func(sender *node) bool { return sender == slow })
		time.Sleep(3 * time.Second)
		require.False(t, slow.Replica().TermState().Serving)

		successor := g.WaitForLeader(slow).Replica()
		term := successor.TermState().Term
		time.Sleep(time.Minute)
		require.ErrorIs(t, successor.TransferLeadership(newContext(t), slow.ReplicaID()), replica.ErrRefused)
		require.Equal(t, term, successor.TermState().Term)

		g.SetFilter(nil)
		time.Sleep(2 * time.Second)
		require.NoError(t, successor.TransferLeadership(newContext(t), slow.ReplicaID()))
	})
}

func TestSlowVoterDoesNotReplaceALostLeader(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, slow *node) {
		require.Same(t, g.Nodes()[0], slow, "expected the first voter in descriptor order")
		delayMessages(g, func(sender *node) bool { return sender == slow })
		time.Sleep(3 * time.Second)
		g.SetFilter(nil)
		time.Sleep(time.Second)

		g.WaitForLeader(slow).Crash()

		require.NotEqual(t, slow.Name, g.WaitForLeader().Name)
	})
}

func TestLeaderStaysUnlessAnotherVoterIsMuchFaster(t *testing.T) {
	for name, test := range map[string]struct {
		slowDuration       time.Duration
		includesEveryVoter bool
	}{
		"every voter is slow":        {time.Minute, true},
		"the leader is briefly slow": {700 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
				term := leader.Replica().TermState().Term
				delayMessages(g, func(sender *node) bool { return sender == leader || test.includesEveryVoter })
				time.Sleep(test.slowDuration)
				g.SetFilter(nil)
				time.Sleep(5 * time.Second)
				require.Equal(t, term, g.WaitForLeader().Replica().TermState().Term)
			})
		})
	}
}

func TestSlowLeaderStaysAmongCongestedPeers(t *testing.T) {
	for peerDelay, expectedToStay := range map[time.Duration]bool{
		10 * time.Millisecond: false, 30 * time.Millisecond: true,
	} {
		runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
			slowTime := time.Now().Add(5 * time.Second)
			g.SetFilter(func(from, _ *node, message *peerpb.RaftMessage) (rule deliveryRule) {
				message.LocalDelayNanoseconds = int64(peerDelay)
				if from == leader && time.Now().After(slowTime) {
					rule.Delay = 100 * time.Millisecond
				}
				return rule
			})
			time.Sleep(10 * time.Second)
			require.Equal(t, expectedToStay, leader.Replica().TermState().Serving, "peer delay %v", peerDelay)
		})
	}
}

func TestLeaderTransfersOnlyAfterALongApply(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]uint64{1500 * time.Millisecond: 0, 3 * time.Second: 1} {
		var blockedNode atomic.Pointer[node]
		runGroup(t, withApplyDelay(&blockedNode, delay), func(t *testing.T, _ *group, leader *node) {
			time.Sleep(time.Minute)
			blockedNode.Store(leader)
			if err := <-proposeIncrement(leader.Replica(), "key").result; expectedCount == 0 {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, replica.ErrOutcomeUnknown)
			}
			require.Equal(t, expectedCount, leader.Replica().Status().Counters.StallTransfers, "delay %v", delay)
		})
	}
}

func TestUnreachableLeaderTransfersOnce(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, unreachable *node) {
		time.Sleep(time.Second)
		reporter := g.ListOthers(unreachable)[0]
		reporter.Replica().ReportLeaderFault(replica.LeaderUnreachable)
		time.Sleep(time.Second)
		require.Same(t, reporter, g.WaitForLeader())

		unreachable.Replica().ReportLeaderFault(replica.LeaderUnreachable)
		time.Sleep(time.Second)
		require.Same(t, reporter, g.WaitForLeader())
	})
}
