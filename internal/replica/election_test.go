package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestVotersLeadInDescriptorOrderWithOneElectionEach(t *testing.T) {
	runGroup(t, replicatest.Options{VoterCount: 5}, func(t *testing.T, g *group, _ *node) {
		for i, expected := range g.Nodes()[:3] {
			require.Equal(t, expected.Name, g.WaitForLeader().Name)
			require.EqualValues(t, 2+i, expected.Replica().TermState().Term)
			expected.Crash()
		}
	})
}

func TestPreviousLeaderLeadsAfterRestartOfAllReplicas(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		for _, n := range append(g.ListOthers(leader), leader) {
			n.Crash()
		}
		for _, follower := range g.ListOthers(leader) {
			follower.Restart()
		}
		time.Sleep(time.Second)
		leader.Restart()
		require.Equal(t, leader.Name, g.WaitForLeader().Name)
	})
}

func TestPartialPartitionsKeepLeader(t *testing.T) {
	partitions := map[string]func(from, to string) bool{
		"isolated follower":         func(from, to string) bool { return from == "node-2" || to == "node-2" },
		"follower cannot receive":   func(_, to string) bool { return to == "node-2" },
		"follower cannot send":      func(from, _ string) bool { return from == "node-2" },
		"one direction of one link": func(from, to string) bool { return from == "node-1" && to == "node-2" },
	}
	for name, isPartitioned := range partitions {
		t.Run(name, func(t *testing.T) {
			runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
				expectedTerm := leader.Replica().TermState().Term
				g.SetFilter(func(from, to *node, _ *peerpb.RaftMessage) deliveryRule {
					return deliveryRule{Drop: isPartitioned(from.Name, to.Name)}
				})
				time.Sleep(5 * time.Second)
				putValues(t, leader, "key", 3)
				g.SetFilter(nil)
				g.RequireEqualDigests()
				require.Equal(t, expectedTerm, leader.Replica().TermState().Term)
			})
		})
	}
}

func TestLeaderThatCannotReceiveIsReplaced(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.SetFilter(func(_, to *node, _ *peerpb.RaftMessage) deliveryRule { return deliveryRule{Drop: to == leader} })
		putValues(t, g.WaitForLeader(leader), "key", 1)
	})
}

func TestFollowersNeedNoTimeoutAfterTheirLeaderStepsDown(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		initial := leader.Replica().TermState()
		g.SetFilter(func(_, to *node, _ *peerpb.RaftMessage) deliveryRule { return deliveryRule{Drop: to == leader} })
		g.WaitUntil("the leader steps down", func() bool { return !leader.Replica().TermState().Serving })
		time.Sleep(90 * time.Millisecond)
		successor := g.Nodes()[1].Replica()
		require.True(t, successor.TermState().Serving)
		time.Sleep(5 * time.Second)
		require.Equal(t, initial.Term+1, successor.TermState().Term)
	})
}

func TestFollowerKeepsItsLeaderAfterADelayedPreVoteOfTheLastElection(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "key", 1)
		expectedTerm := leader.Replica().TermState().Term
		for _, n := range g.ListOthers(leader) {
			n.Replica().Step("", &peerpb.RaftMessage{
				Type: peerpb.RaftMessage_PRE_VOTE, Incarnation: 1, From: 1, To: n.ReplicaID(), Term: expectedTerm,
			})
			require.NotNil(t, n.Replica().TermState().Leader)
		}
		time.Sleep(time.Second)
		require.Equal(t, expectedTerm, leader.Replica().TermState().Term)
	})
}

func TestVoterWithShorterLogDoesNotWin(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.Isolate(g.Nodes()[1])
		putValues(t, leader, "key", 1)
		leader.Crash()
		g.SetFilter(nil)
		successor := g.WaitForLeader()
		require.Equal(t, "node-3", successor.Name)
		require.Equal(t, "value", readLocalValue(t, successor, "key0"))
	})
}

func TestElectionCompletesWhenVotesTakeLongerThanTimeout(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.SetFilter(func(_, _ *node, message *peerpb.RaftMessage) deliveryRule {
			if message.Type == peerpb.RaftMessage_VOTE_RESPONSE {
				return deliveryRule{Delay: 3 * time.Second}
			}
			return deliveryRule{}
		})
		leader.Crash()
		putValues(t, g.WaitForLeader(), "key", 1)
	})
}

func TestSplitVoteResolvesInNextTerm(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		term := leader.Replica().TermState().Term
		g.Isolate(leader)
		for _, n := range g.ListOthers(leader) {
			n.Replica().Step("", &peerpb.RaftMessage{
				Type: peerpb.RaftMessage_TIMEOUT_NOW, Incarnation: 1, From: 1, To: n.ReplicaID(), Term: term,
			})
		}
		require.Equal(t, term+2, g.WaitForLeader(leader).Replica().TermState().Term)
	})
}

func TestCrossingPreVotesDoNotSplitTheVote(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "key", 1)
		time.Sleep(time.Second)
		term := leader.Replica().TermState().Term
		// The delay exceeds the time between the campaigns of two voters.
		g.SetFilter(func(_, _ *node, _ *peerpb.RaftMessage) deliveryRule {
			return deliveryRule{Delay: 40 * time.Millisecond}
		})
		leader.Crash()
		require.Equal(t, term+1, g.WaitForLeader().Replica().TermState().Term)
	})
}

func TestFailedTransferResumesWrites(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.SetFilter(func(_, _ *node, message *peerpb.RaftMessage) deliveryRule {
			return deliveryRule{Drop: message.Type == peerpb.RaftMessage_TIMEOUT_NOW}
		})
		result := make(chan error)
		go func() { result <- leader.Replica().TransferLeadership(t.Context(), 0) }()
		time.Sleep(100 * time.Millisecond)
		putValues(t, leader, "key", 1)
		require.ErrorContains(t, <-result, "did not become the leader")
	})
}

// slowMachine takes 50 ms to apply an entry.
type slowMachine struct{ replicatest.StatelessMachine }

func (slowMachine) Applied(uint64, kv.Batch) error {
	time.Sleep(50 * time.Millisecond)
	return nil
}

func TestTransferSucceedsWhileSuccessorAppliesSystemEntry(t *testing.T) {
	options := replicatest.Options{NewStateMachine: func(*node) replica.StateMachine { return slowMachine{} }}
	runGroup(t, options, func(t *testing.T, _ *group, leader *node) {
		putValues(t, leader, "key", 1)
		require.NoError(t, leader.Replica().FenceControlEpoch(newContext(t), 1))
		startTime := time.Now()
		require.NoError(t, leader.Replica().TransferLeadership(newContext(t), 2))
		require.Less(t, time.Since(startTime), 150*time.Millisecond, "the successor waited for the leader's next order")
	})
}

func TestTransferToDeadVoterIsRefused(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.Nodes()[1].Crash()
		require.ErrorIs(t, leader.Replica().TransferLeadership(newContext(t), 2), replica.ErrRefused)
		require.NoError(t, leader.Replica().TransferLeadership(newContext(t), 0))
		require.Equal(t, "node-3", g.WaitForLeader().Name)
	})
}

func TestLeaderWithStalledDiskTransfers(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		resume := leader.Disk().Stall()
		require.NoError(t, <-proposeIncrement(leader.Replica(), "counter").result)
		command := proposeIncrement(g.WaitForLeader(leader).Replica(), "counter")
		require.NoError(t, <-command.result)
		require.Equal(t, 2, command.value)
		require.True(t, leader.Replica().Status().Stalled)
		resume()
		g.RequireEqualDigests()
	})
}

func TestFollowerWithStalledDiskIsUnhealthyAndDelaysNothing(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		resume := g.Nodes()[1].Disk().Stall()
		putValues(t, leader, "key", 10)
		g.WaitUntil("the follower is unhealthy", func() bool { return !leader.Replica().Status().Members[1].Healthy })
		require.True(t, leader.Replica().Status().Members[1].Active)
		resume()
		g.RequireEqualDigests()
	})
}
