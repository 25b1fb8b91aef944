package replica_test

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func startFollowerRead(n *node) <-chan error {
	result := make(chan error, 1)
	n.Replica().AwaitReadIndex(func(err error) { result <- err })
	return result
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

// A read on the leader can return the entry, so a follower must not answer without it.
// Nor may a follower apply it first.
func TestFollowerWaitsForTheEntryThatItsLeaderIsApplying(t *testing.T) {
	var blockedNode atomic.Pointer[node]
	options := replicatest.Options{NewStateMachine: func(n *node) replica.StateMachine {
		return hookedMachine{onApplied: func() {
			if blockedNode.Load() == n {
				time.Sleep(time.Second)
			}
		}}
	}}
	runGroup(t, options, func(t *testing.T, g *group, leader *node) {
		follower := g.ListOthers(leader)[0]
		blockedNode.Store(leader)
		command := proposeIncrement(leader.Replica(), "key")
		g.WaitUntil("the leader's store has the entry", func() bool { return readLocalValue(t, leader, "key") == "1" })

		require.True(t, isNotLeader(<-startFollowerRead(follower)))
		time.Sleep(400 * time.Millisecond)
		require.Empty(t, readLocalValue(t, follower, "key"))

		require.NoError(t, <-command.result)
		require.NoError(t, <-startFollowerRead(follower))
		require.Equal(t, "1", readLocalValue(t, follower, "key"))
	})
}

func TestFollowerOfFiveVotersDoesNotRead(t *testing.T) {
	runGroup(t, replicatest.Options{VoterCount: 5}, func(t *testing.T, g *group, leader *node) {
		require.True(t, isNotLeader(<-startFollowerRead(g.ListOthers(leader)[0])))
	})
}

func TestLeaderGivesItsReadIndexOnlyToAVoterOfItsTerm(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		voterID, term := g.ListOthers(leader)[0].ReplicaID(), leader.Replica().TermState().Term
		target := g.AddNode().Member()
		descriptor, err := leader.Replica().ReplaceMember(newContext(t), replica.NoControlEpoch, voterID, target)
		require.NoError(t, err)
		isolated := isolateReplica(g, leader)
		isAnswered := func(from, term uint64) bool {
			isolated.deliverMessage(&message{Type: peerpb.RaftMessage_READ_INDEX, From: from, Term: term, ReadRound: 1})
			return len(isolated.takeSent(peerpb.RaftMessage_READ_INDEX_RESPONSE)) > 0
		}
		require.True(t, isAnswered(voterID, term))
		require.False(t, isAnswered(voterID, term+1))
		require.False(t, isAnswered(descriptor.Replacement.NewReplicaId, term))
	})
}

// The new leader applies the first write, and does not know that the second is committed.
func TestNoReadSucceedsBeforeTheLeaderHasCommittedInItsTerm(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "key", 2)
		g.SetFilter(func(_, _ *node, sent *message) deliveryRule {
			return deliveryRule{Drop: sent.GetType() == peerpb.RaftMessage_APPEND_RESPONSE}
		})
		leader.Crash()
		time.Sleep(200 * time.Millisecond)
		for _, survivor := range g.ListOthers(leader) {
			require.NotNil(t, survivor.Replica().TermState().Leader)
			require.True(t, isNotLeader(<-startRead(survivor.Replica())))
			require.True(t, isNotLeader(<-startFollowerRead(survivor)))
		}
	})
}

func TestReadIndexFromBeforeARestartIsIgnored(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		follower := g.ListOthers(leader)[0]
		isolated := isolateReplica(g, follower)
		startFollowerRead(follower)
		request := isolated.takeSent(peerpb.RaftMessage_READ_INDEX)[0]
		g.SetFilter(nil)
		follower.Crash()
		follower.Restart()
		time.Sleep(time.Second)

		isolated = isolateReplica(g, follower)
		result := startFollowerRead(follower)
		response := newResponse(request, peerpb.RaftMessage_READ_INDEX_RESPONSE)
		response.Index = 1
		isolated.deliverMessage(response)
		require.True(t, isNotLeader(<-result))
	})
}

// One answer covers all rounds that a slow application has delayed. It must have the read index of the latest.
func TestLaterRoundDoesNotGetTheReadIndexOfAnEarlierOne(t *testing.T) {
	var blockedNode atomic.Pointer[node]
	options := replicatest.Options{NewStateMachine: func(n *node) replica.StateMachine {
		return hookedMachine{onApplied: func() {
			if blockedNode.Load() == n {
				time.Sleep(100 * time.Millisecond)
			}
		}}
	}}
	runGroup(t, options, func(t *testing.T, g *group, leader *node) {
		follower := g.ListOthers(leader)[0]
		var lastResponseIndex atomic.Uint64
		g.SetFilter(func(_, _ *node, sent *message) deliveryRule {
			if sent.GetType() == peerpb.RaftMessage_READ_INDEX_RESPONSE && sent.ReadRound == 2 {
				lastResponseIndex.Store(sent.Index)
			}
			return deliveryRule{Drop: sent.GetType() == peerpb.RaftMessage_APPEND_RESPONSE}
		})
		baseIndex, _ := leader.Store().Applied()
		descriptor := leader.Replica().Descriptor()
		deliverMessage := func(m *message) {
			m.CellId, m.Incarnation, m.Term = descriptor.CellId, descriptor.Incarnation, leader.Replica().TermState().Term
			m.From, m.To = follower.ReplicaID(), leader.ReplicaID()
			leader.Replica().Step(follower.Member().Address, m)
			time.Sleep(time.Millisecond)
		}
		blockedNode.Store(leader)
		const incrementCount = 1 + 16 + 128 // The sizes of three entries in flight.
		for range incrementCount {
			proposeIncrement(leader.Replica(), "key")
		}
		time.Sleep(20 * time.Millisecond)
		deliverMessage(&message{Type: peerpb.RaftMessage_APPEND_RESPONSE, Index: baseIndex + 1})
		deliverMessage(&message{Type: peerpb.RaftMessage_APPEND_RESPONSE, Index: baseIndex + 2})
		deliverMessage(&message{Type: peerpb.RaftMessage_READ_INDEX, ReadRound: 1})
		deliverMessage(&message{Type: peerpb.RaftMessage_APPEND_RESPONSE, Index: baseIndex + 3})
		g.WaitUntil("the leader exposes the third entry", func() bool {
			return readLocalValue(t, leader, "key") == strconv.Itoa(incrementCount)
		})
		deliverMessage(&message{Type: peerpb.RaftMessage_READ_INDEX, ReadRound: 2})
		time.Sleep(300 * time.Millisecond)
		require.Equal(t, baseIndex+3, lastResponseIndex.Load())
	})
}
