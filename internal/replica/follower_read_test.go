package replica_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

var errStoreRead = errors.New("read the store")

// readValue performs a linearizable read on r, the replica of n.
func readValue(n *node, r *replica.Replica, key string) (string, error) {
	var start replica.ReadStart
	start.AppliedIndex, _ = n.Store().Applied()
	if state := r.TermState(); state.Serving {
		start.LeaderTerm = state.Term
	}
	readView := func() (string, *kv.ReadSet, error) {
		view := n.Store().NewView()
		defer view.Close()
		reads := kv.NewReadSet(view, 0)
		value, _, err := reads.Get([]byte(key))
		if err != nil {
			err = errors.Join(errStoreRead, err)
		}
		return string(value), reads, err
	}
	value, reads, readErr := readView()
	var barrier *replica.ReadBarrier
	result := make(chan error, 1)
	r.ConfirmRead(start, func(found *replica.ReadBarrier, err error) {
		barrier = found
		result <- err
	})
	if err := errors.Join(readErr, <-result); err != nil || !barrier.Affects(reads.TakeDependencies()) {
		return value, err
	}
	r.AwaitBarrier(barrier, func(err error) { result <- err })
	if err := <-result; err != nil {
		return "", err
	}
	value, _, readErr = readView()
	return value, readErr
}

func requireValue(t *testing.T, n *node, key, expected string) {
	t.Helper()
	actual, err := readValue(n, n.Replica(), key)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func requireNoAnswer(t *testing.T, n *node, key string) {
	t.Helper()
	actual, err := readValue(n, n.Replica(), key)
	require.Error(t, err, "read %q", actual)
}

// startFollowerRead returns once the read has sent its checks.
func startFollowerRead(n *node) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := readValue(n, n.Replica(), "key")
		result <- err
	}()
	synctest.Wait()
	return result
}

func isReadMessage(sent *message) bool {
	return sent.GetType() == peerpb.RaftMessage_READ_CHECK || sent.GetType() == peerpb.RaftMessage_READ_CHECK_RESPONSE
}

// allowOnlyReads lets nodes exchange read rounds, and drops all other messages. No leader is elected then.
func allowOnlyReads(g *group, nodes ...*node) {
	g.SetFilter(func(from, to *node, sent *message) deliveryRule {
		return deliveryRule{Drop: !isReadMessage(sent) || !slices.Contains(nodes, from) || !slices.Contains(nodes, to)}
	})
}

func TestAnyMajorityReadsWithoutALeader(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		runGroup(t, replicatest.Options{VoterCount: voterCount}, func(t *testing.T, g *group, leader *node) {
			putValues(t, leader, "settled", 1)
			time.Sleep(time.Second)
			putValues(t, leader, "pending", 1)
			majority := g.ListOthers(leader)[:voterCount/2+1]
			allowOnlyReads(g, majority...)
			requireValue(t, majority[0], "settled0", "value")
			requireValue(t, majority[0], "absent", "")
			requireNoAnswer(t, majority[0], "pending0")

			allowOnlyReads(g, majority[:voterCount/2]...)
			requireNoAnswer(t, majority[0], "settled0")
		})
	}
}

func TestFollowerThatLacksAnEntryOfTheMajorityDoesNotRead(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(time.Second)
		lagging, current := g.ListOthers(leader)[0], g.ListOthers(leader)[1]
		g.Isolate(lagging)
		putValues(t, leader, "key", 1)
		for _, peer := range []*node{leader, current} {
			allowOnlyReads(g, lagging, peer)
			requireNoAnswer(t, lagging, "key0")
		}
		requireNoAnswer(t, current, "key0")
		requireValue(t, current, "absent", "")
	})
}

// An entry reaches one follower of five. Depending on the next leader, it is committed or truncated.
func TestReadWaitsForTheOutcomeOfAnUncommittedEntry(t *testing.T) {
	for _, expected := range []string{"1", ""} {
		runGroup(t, replicatest.Options{VoterCount: 5}, func(t *testing.T, g *group, leader *node) {
			time.Sleep(time.Second)
			followers := g.ListOthers(leader)
			holder := followers[0]
			g.SetFilter(func(_, to *node, _ *message) deliveryRule { return deliveryRule{Drop: to != holder} })
			proposeIncrement(leader.Replica(), "key")
			time.Sleep(10 * time.Millisecond)
			allowOnlyReads(g, followers...)
			leader.Crash()
			requireNoAnswer(t, holder, "key")

			excluded := holder
			if expected != "" {
				excluded = followers[3]
			}
			g.Isolate(excluded)
			g.WaitForLeader()
			g.SetFilter(nil)
			time.Sleep(time.Second)
			for _, follower := range followers {
				requireValue(t, follower, "key", expected)
			}
		})
	}
}

// Two of five voters are still in the term of a leader that the other three have replaced.
func TestDeposedLeaderGivesNoBarrier(t *testing.T) {
	runGroup(t, replicatest.Options{VoterCount: 5}, func(t *testing.T, g *group, deposed *node) {
		time.Sleep(time.Second)
		stale, majority := g.ListOthers(deposed)[3], g.ListOthers(deposed)[:3]
		g.SetFilter(func(from, to *node, sent *message) deliveryRule {
			crossesPartition := slices.Contains(majority, from) != slices.Contains(majority, to)
			return deliveryRule{Drop: crossesPartition && !isReadMessage(sent)}
		})
		for _, voter := range majority {
			voter.Replica().ReportDisconnected(deposed.Member().Address)
		}
		putValues(t, g.WaitForLeader(deposed), "key", 1)
		require.True(t, deposed.Replica().TermState().Serving)
		requireNoAnswer(t, stale, "key0")
	})
}

func TestVoterOfALaterTermRejectsTheBarrierOfAnEarlierLeader(t *testing.T) {
	runLeaderlessFollower(t, replicatest.Options{}, func(t *testing.T, f leaderlessFollower) {
		require.True(t, f.requestVote(f.peer, f.term+1))
		result := startFollowerRead(f.node)
		f.deliverMessage(newLeaderAnswer(f.takeSent(peerpb.RaftMessage_READ_CHECK)[0], f.formerLeader, f.term))
		require.Error(t, <-result)
	})
}

// The answer has the term of the check, so its recipient would take the barrier for one of that term.
func TestDeposedLeaderGivesALaterLeaderNoBarrier(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		deposed := isolateReplica(g, leader)
		deposed.deliverMessage(&message{
			Type: peerpb.RaftMessage_READ_CHECK, From: g.ListOthers(leader)[0].ReplicaID(), Term: getTerm(leader) + 2,
		})
		require.Equal(t, peerpb.RaftMessage_NONE, deposed.takeSent(peerpb.RaftMessage_READ_CHECK_RESPONSE)[0].Basis)
	})
}

func newLeaderAnswer(check *message, leader *node, term uint64) *message {
	return &message{
		Type: peerpb.RaftMessage_READ_CHECK_RESPONSE, From: leader.ReplicaID(), ReadRound: check.ReadRound,
		Term: term, Basis: peerpb.RaftMessage_LEADER, LogTerm: term, Index: 1,
	}
}

// The disk of a restarted replica may be an old copy.
func TestLogOfARestartedReplicaCountsOnlyAfterALeaderHasAnswered(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(time.Second)
		followers := g.ListOthers(leader)
		allowOnlyReads(g, followers...)
		followers[0].Crash()
		followers[0].Restart()
		requireNoAnswer(t, followers[0], "key")
		requireNoAnswer(t, followers[1], "key")

		g.SetFilter(nil)
		time.Sleep(time.Second)
		g.WaitForLeader()
		time.Sleep(time.Second)
		allowOnlyReads(g, followers...)
		requireValue(t, followers[1], "key", "")
	})
}

// The acknowledgement is in flight while the disk is reverted, so no heartbeat until its arrival contradicts the log.
func TestLogThatLacksAnAcknowledgedEntryConfirmsNoRead(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(time.Second)
		reverted, lagging := g.ListOthers(leader)[0], g.ListOthers(leader)[1]
		diskCopy, isAcknowledged := reverted.Disk().LosePower(), false
		g.SetFilter(func(_, to *node, sent *message) deliveryRule {
			if sent.GetType() == peerpb.RaftMessage_APPEND_RESPONSE {
				isAcknowledged = true
				return deliveryRule{Delay: 500 * time.Millisecond}
			}
			return deliveryRule{Drop: sent.GetType() == peerpb.RaftMessage_APPEND && (to == lagging || isAcknowledged)}
		})
		command := proposeIncrement(leader.Replica(), "key")
		time.Sleep(10 * time.Millisecond)
		reverted.RevertDisk(diskCopy)
		require.NoError(t, <-command.result)

		allowOnlyReads(g, reverted, lagging)
		requireNoAnswer(t, lagging, "key")
		requireNoAnswer(t, reverted, "key")
		require.NoError(t, reverted.Replica().Err())
	})
}

// The replica may have acknowledged entries of its own term, which the earlier leader lacks.
func TestLeaderOfAnEarlierTermVerifiesNoLog(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(time.Second)
		follower, peer, term := isolateReplica(g, g.ListOthers(leader)[0]), g.ListOthers(leader)[1], getTerm(leader)
		follower.Crash()
		follower.Restart()
		follower.deliverMessage(&message{Type: peerpb.RaftMessage_HEARTBEAT, From: peer.ReplicaID(), Term: term + 1})
		answer := newLeaderAnswer(follower.takeSent(peerpb.RaftMessage_READ_CHECK)[0], leader, term)
		answer.LastSentIndex = answer.Index
		follower.deliverMessage(answer)
		follower.deliverMessage(&message{Type: peerpb.RaftMessage_READ_CHECK, From: peer.ReplicaID()})
		require.Equal(t, peerpb.RaftMessage_NONE, follower.takeSent(peerpb.RaftMessage_READ_CHECK_RESPONSE)[0].Basis)
	})
}

// Were the entry a change of the voters, a majority of the new ones could have committed any write.
func TestPendingSystemEntryAffectsEveryRead(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(time.Second)
		g.SetFilter(func(_, to *node, _ *message) deliveryRule { return deliveryRule{Drop: to == leader} })
		go func() { _ = leader.Replica().FenceControlEpoch(t.Context(), 7) }()
		time.Sleep(10 * time.Millisecond)
		result := startFollowerRead(g.ListOthers(leader)[0])
		time.Sleep(10 * time.Millisecond)
		require.Empty(t, result)
		g.SetFilter(nil)
		require.ErrorContains(t, <-result, "membership changed")
	})
}

// hookedMachine calls onApplied when the store has an entry that the replica has not yet counted as applied.
type hookedMachine struct {
	replicatest.StatelessMachine
	onApplied func()
}

func (m hookedMachine) Applied(uint64, kv.Batch) error {
	m.onApplied()
	return nil
}

func withApplyDelay(blockedNode *atomic.Pointer[node], delay time.Duration) replicatest.Options {
	return replicatest.Options{NewStateMachine: func(n *node) replica.StateMachine {
		return hookedMachine{onApplied: func() {
			if blockedNode.Load() == n {
				time.Sleep(delay)
			}
		}}
	}}
}

// A read on the leader can return the entry, so a follower must not answer without it.
// Nor may a follower apply it first.
func TestFollowerWaitsForTheEntryThatItsLeaderIsApplying(t *testing.T) {
	var blockedNode atomic.Pointer[node]
	runGroup(t, withApplyDelay(&blockedNode, time.Second), func(t *testing.T, g *group, leader *node) {
		follower := g.ListOthers(leader)[0]
		g.ListOthers(leader)[1].Crash()
		blockedNode.Store(leader)
		command := proposeIncrement(leader.Replica(), "key")
		g.WaitUntil("the leader's store has the entry", func() bool { return readLocalValue(t, leader, "key") == "1" })

		requireNoAnswer(t, follower, "key")
		require.Empty(t, readLocalValue(t, follower, "key"))

		require.NoError(t, <-command.result)
		requireValue(t, follower, "key", "1")
	})
}

// The new leader applies the first write, and does not know that the second is committed.
func TestNoReadSucceedsBeforeTheLeaderHasCommittedInItsTerm(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(time.Second)
		putValues(t, leader, "key", 2)
		g.SetFilter(func(_, _ *node, sent *message) deliveryRule {
			return deliveryRule{Drop: sent.GetType() == peerpb.RaftMessage_APPEND_RESPONSE}
		})
		leader.Crash()
		time.Sleep(200 * time.Millisecond)
		for _, survivor := range g.ListOthers(leader) {
			require.NotNil(t, survivor.Replica().TermState().Leader)
			require.True(t, isNotLeader(survivor.Replica().ConfirmLeadership(newContext(t))))
			require.True(t, isNotLeader(<-startRead(survivor.Replica())))
			requireNoAnswer(t, survivor, "key1")
		}
	})
}

func TestAnswerFromBeforeARestartIsIgnored(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		follower, term := isolateReplica(g, g.ListOthers(leader)[0]), getTerm(leader)
		result := startFollowerRead(follower.node)
		answer := newLeaderAnswer(follower.takeSent(peerpb.RaftMessage_READ_CHECK)[0], leader, term)
		follower.deliverMessage(answer)
		require.NoError(t, <-result)

		follower.Crash()
		follower.Restart()
		result = startFollowerRead(follower.node)
		follower.deliverMessage(answer)
		require.Error(t, <-result)
	})
}

func TestLaterRoundDoesNotGetTheBarrierOfAnEarlierOne(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		for _, value := range []string{"first", "second", "third"} {
			require.NoError(t, putValue(newContext(t), leader, "key", value))
			requireValue(t, g.ListOthers(leader)[0], "key", value)
		}
	})
}

// The follower has no round trip of the new voter, from which it would derive the interval between rounds.
func TestFollowerRepeatsALostRoundAfterAVoterIsReplaced(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		follower, replaced := g.Nodes()[1], g.Nodes()[2]
		g.SetFilter(func(from, _ *node, sent *message) deliveryRule {
			return deliveryRule{Drop: from == follower && isReadMessage(sent)}
		})
		requireNoAnswer(t, follower, "key")
		g.SetFilter(nil)
		startReplacement(t, leader, replaced.ReplicaID(), g.AddNode())
		waitForMembers(g, 1, 2, 4)
		time.Sleep(time.Second)
		requireValue(t, follower, "key", "")
	})
}
