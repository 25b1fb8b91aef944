package replica_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// slowDownLogWrites makes a log write, which is three file operations, take duration until the test ends.
func slowDownLogWrites(t *testing.T, duration time.Duration, nodes ...*node) {
	for _, n := range nodes {
		disk := n.Disk()
		disk.SetHook(func() error {
			time.Sleep(duration / 3)
			return nil
		})
		t.Cleanup(func() { disk.SetHook(nil) })
	}
}

// proposeDuring proposes a command every 50 ms, and returns them without waiting for their results.
func proposeDuring(leader *node, duration time.Duration) (commands []*incrementCommand) {
	const interval = 50 * time.Millisecond
	for range duration / interval {
		commands = append(commands, proposeIncrement(leader.Replica(), "counter"))
		time.Sleep(interval)
	}
	return commands
}

func TestLeaderStaysUnlessAMajorityOfOtherDisksIsMuchFaster(t *testing.T) {
	for name, durations := range map[string][3]time.Duration{
		"equal":             {time.Second, time.Second, time.Second},
		"leader is slowest": {1200 * time.Millisecond, 900 * time.Millisecond, 800 * time.Millisecond},
		"very slow":         {4 * time.Second, 3 * time.Second, 3 * time.Second},
		"one fast follower": {time.Second, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
				time.Sleep(2 * time.Second)
				for i, n := range g.Nodes() {
					slowDownLogWrites(t, durations[i], n)
				}
				for _, command := range proposeDuring(leader, 30*time.Second) {
					require.NoError(t, <-command.result)
				}
				require.Zero(t, leader.Replica().Status().Counters.StallTransfers)
			})
		})
	}
}

func TestLeaderStaysWhenAllDisksStallAtOnce(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "key", 5)
		time.Sleep(2 * time.Second)
		for i, n := range g.Nodes() {
			// The followers resume first.
			time.AfterFunc(3*time.Second-time.Duration(i)*400*time.Millisecond, n.Disk().Stall())
		}
		for _, command := range proposeDuring(leader, 5*time.Second) {
			require.NoError(t, <-command.result)
		}
		require.Zero(t, leader.Replica().Status().Counters.StallTransfers)
	})
}

func TestOneSlowDiskLosesTheLeadershipWithinItsFirstWrite(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(2 * time.Second)
		slowDownLogWrites(t, time.Second, leader)
		proposeDuring(leader, 650*time.Millisecond)
		require.False(t, leader.Replica().TermState().Serving)
		putValues(t, g.WaitForLeader(leader), "key", 1)
	})
}

func TestFailedTransfersBackOff(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.SetFilter(func(_, _ *node, message *peerpb.RaftMessage) deliveryRule {
			return deliveryRule{Drop: message.Type == peerpb.RaftMessage_TIMEOUT_NOW}
		})
		defer leader.Disk().Stall()()
		proposeDuring(leader, time.Minute)
		require.EqualValues(t, 6, leader.Replica().Status().Counters.StallTransfers)

		g.SetFilter(nil)
		putValues(t, g.WaitForLeader(leader), "key", 1)
	})
}

func TestStalledLeaderLeavesAlthoughAllFollowersDecline(t *testing.T) {
	var blockedNode atomic.Pointer[node]
	runGroup(t, withApplyDelay(&blockedNode, time.Minute), func(t *testing.T, g *group, leader *node) {
		g.SetFilter(func(_, _ *node, message *peerpb.RaftMessage) deliveryRule {
			message.DeclinesLeadership, message.QueueDelayNanoseconds = true, int64(time.Minute)
			return deliveryRule{}
		})
		time.Sleep(2 * time.Second)
		blockedNode.Store(leader)
		proposeDuring(leader, 2100*time.Millisecond)
		require.False(t, leader.Replica().TermState().Serving)
	})
}

// The successor never acknowledges the last entry within raft's timeout.
func TestRequestedTransferSucceedsOnSlowDisks(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		slowDownLogWrites(t, 1500*time.Millisecond, g.Nodes()...)
		proposeDuring(leader, 200*time.Millisecond)
		require.NoError(t, leader.Replica().TransferLeadership(newContext(t), 0))
		putValues(t, g.WaitForLeader(leader), "key", 1)
	})
}

func TestElectionOnSlowDisksTakesOneTerm(t *testing.T) {
	for name, durations := range map[string][2]time.Duration{
		"equal":                  {time.Second, time.Second},
		"candidate is slower":    {5 * time.Second, 3 * time.Second},
		"voter is slower":        {3 * time.Second, 5 * time.Second},
		"only the voter is slow": {0, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
				putValues(t, leader, "key", 1)
				time.Sleep(time.Second)
				term := leader.Replica().TermState().Term
				for i, n := range g.ListOthers(leader) {
					slowDownLogWrites(t, durations[i], n)
				}
				leader.Crash()
				require.Equal(t, term+1, g.WaitForLeader().Replica().TermState().Term)
			})
		})
	}
}

func TestLateVoterDoesNotEndAnElectionOnSlowDisks(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, late *node) {
		putValues(t, late, "key", 1)
		time.Sleep(time.Second)
		term := late.Replica().TermState().Term
		slowDownLogWrites(t, 3*time.Second, g.ListOthers(late)...)
		late.Crash()
		time.Sleep(time.Second)
		late.Restart()
		late.Replica().AdoptTerm(term + 1)
		time.Sleep(20 * time.Second)
		require.Equal(t, term+1, g.WaitForLeader().Replica().TermState().Term)
	})
}
