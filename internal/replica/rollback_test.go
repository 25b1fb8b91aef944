package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// newMessage returns a message in the current term of the sender, about its last entry.
func newMessage(messageType peerpb.RaftMessage_Type, sender, recipient *node) *peerpb.RaftMessage {
	status := sender.Replica().Status()
	return &peerpb.RaftMessage{
		Type: messageType, CellId: status.Cell.CellId, Incarnation: status.Cell.Incarnation,
		From: sender.ReplicaID(), To: recipient.ReplicaID(),
		Term: status.Term, LogTerm: status.LastTerm, Index: status.LastIndex,
	}
}

func TestLeaderThatHasForgottenEntriesOfItsTermIsDeposed(t *testing.T) {
	for name, contradict := range map[string]func(leader, follower *node){
		"it proposes another entry at a used index": func(leader, follower *node) {
			message := newMessage(peerpb.RaftMessage_APPEND, leader, follower)
			message.Index--
			message.Entries = []*peerpb.RaftEntry{{Term: message.Term, Data: []byte("other effects")}}
			follower.Replica().Step(leader.Member().Address, message)
		},
		"a follower acknowledges an entry that it lacks": func(leader, follower *node) {
			message := newMessage(peerpb.RaftMessage_APPEND_RESPONSE, follower, leader)
			message.Index++
			leader.Replica().Step(follower.Member().Address, message)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
				putValues(t, leader, "key", 2)
				time.Sleep(time.Second)
				term := leader.Replica().TermState().Term
				contradict(leader, g.ListOthers(leader)[0])
				time.Sleep(time.Second)
				require.Greater(t, g.WaitForLeader().Replica().TermState().Term, term)
				g.RequireEqualDigests()
			})
		})
	}
}

func TestHeartbeatRevealsAConflictingCommittedEntry(t *testing.T) {
	for name, change := range map[string]func(*peerpb.RaftMessage){
		"term":     func(heartbeat *peerpb.RaftMessage) { heartbeat.LogTerm++ },
		"checksum": func(heartbeat *peerpb.RaftMessage) { heartbeat.CommitChecksum = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
				putValues(t, leader, "key", 1)
				time.Sleep(time.Second)
				follower := g.ListOthers(leader)[0]
				heartbeat := newMessage(peerpb.RaftMessage_HEARTBEAT, leader, follower)
				heartbeat.Term, heartbeat.Commit = heartbeat.Term+1, heartbeat.Index
				change(heartbeat)
				follower.Replica().Step(leader.Member().Address, heartbeat)
				require.ErrorIs(t, follower.Replica().Err(), replica.ErrLogConflict)
			})
		})
	}
}

func TestAdoptedTermDeposesTheLeaderAndIsDurable(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.Isolate(leader)
		term := getTerm(leader)
		leader.Replica().AdoptTerm(term)
		require.True(t, leader.Replica().TermState().Serving)

		leader.Replica().AdoptTerm(term + 5)
		require.False(t, leader.Replica().TermState().Serving)
		time.Sleep(time.Second)
		leader.Crash()
		leader.Restart()
		require.Equal(t, term+5, getTerm(leader))
	})
}
