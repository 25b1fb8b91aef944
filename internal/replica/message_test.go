package replica_test

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

type message = peerpb.RaftMessage

// isolatedReplica exchanges messages only with the test, which plays the other members.
type isolatedReplica struct {
	*node
	mutex sync.Mutex
	sent  []*message
}

func isolateReplica(g *group, n *node) *isolatedReplica {
	r := &isolatedReplica{node: n}
	g.SetFilter(func(from, _ *node, sent *message) deliveryRule {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if from == n {
			r.sent = append(r.sent, sent.CloneVT())
		}
		return deliveryRule{Drop: true}
	})
	return r
}

// takeSent returns the messages of messageType since the previous call.
func (r *isolatedReplica) takeSent(messageType peerpb.RaftMessage_Type) []*message {
	synctest.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken := slices.DeleteFunc(r.sent, func(sent *message) bool { return sent.GetType() != messageType })
	r.sent = nil
	return taken
}

// deliverMessage sets those fields of the recipient that are zero.
func (r *isolatedReplica) deliverMessage(m *message) {
	descriptor := r.Replica().Descriptor()
	m.CellId = cmp.Or(m.CellId, descriptor.CellId)
	m.Incarnation = cmp.Or(m.Incarnation, descriptor.Incarnation)
	m.To = cmp.Or(m.To, r.ReplicaID())
	r.Replica().Step(descriptor.FindMember(m.From).Address, m)
	synctest.Wait()
}

// requestVote reports whether the replica at once votes for a candidate with a longer log.
func (r *isolatedReplica) requestVote(candidate *node, term uint64) bool {
	r.deliverMessage(&message{
		Type: peerpb.RaftMessage_VOTE, From: candidate.ReplicaID(), Term: term, LogTerm: term - 1, Index: 1000,
	})
	isGrant := func(response *message) bool { return !response.Reject }
	return slices.ContainsFunc(r.takeSent(peerpb.RaftMessage_VOTE_RESPONSE), isGrant)
}

func newResponse(request *message, responseType peerpb.RaftMessage_Type) *message {
	return &message{Type: responseType, From: request.To, Term: request.Term, ReadRound: request.ReadRound}
}

// leaderlessFollower has heard from no member for longer than an election timeout.
type leaderlessFollower struct {
	*isolatedReplica
	formerLeader, peer *node
	term               uint64
}

func runLeaderlessFollower(t *testing.T, options replicatest.Options, test func(*testing.T, leaderlessFollower)) {
	runGroup(t, options, func(t *testing.T, g *group, leader *node) {
		followers := g.ListOthers(leader)
		follower := leaderlessFollower{isolateReplica(g, followers[0]), leader, followers[1], getTerm(leader)}
		time.Sleep(2 * time.Second)
		test(t, follower)
	})
}

func getTerm(n *node) uint64 { return n.Replica().TermState().Term }

func TestMessageForAnotherRecipientIsIgnored(t *testing.T) {
	runLeaderlessFollower(t, replicatest.Options{}, func(t *testing.T, f leaderlessFollower) {
		raisesTerm := func(m *message) bool {
			m.Type, m.From, m.Term = peerpb.RaftMessage_HEARTBEAT, f.peer.ReplicaID(), f.term+1
			f.deliverMessage(m)
			return getTerm(f.node) > f.term
		}
		require.False(t, raisesTerm(&message{CellId: 99}))
		require.False(t, raisesTerm(&message{Incarnation: 99}))
		require.False(t, raisesTerm(&message{To: 99}))
		require.True(t, raisesTerm(&message{}))
	})
}

func TestVoteIsDurableBeforeItIsSent(t *testing.T) {
	runLeaderlessFollower(t, replicatest.Options{}, func(t *testing.T, f leaderlessFollower) {
		resume := f.Disk().Stall()
		isGrantedEarly, isRepetitionGrantedEarly := f.requestVote(f.peer, f.term+1), f.requestVote(f.peer, f.term+1)
		resume()
		require.False(t, isGrantedEarly)
		require.False(t, isRepetitionGrantedEarly)
		require.True(t, f.requestVote(f.peer, f.term+1))

		f.Crash()
		f.Restart()
		require.False(t, f.requestVote(f.formerLeader, f.term+1))
	})
}

func TestVoterOfALaterTermAnswersNoLeader(t *testing.T) {
	runLeaderlessFollower(t, replicatest.Options{}, func(t *testing.T, f leaderlessFollower) {
		check := &message{Type: peerpb.RaftMessage_READ_CHECK, From: f.formerLeader.ReplicaID(), Term: f.term}
		f.deliverMessage(check)
		require.Len(t, f.takeSent(peerpb.RaftMessage_READ_CHECK_RESPONSE), 1)
		require.True(t, f.requestVote(f.peer, f.term+1))
		f.deliverMessage(check)
		require.Empty(t, f.takeSent(peerpb.RaftMessage_READ_CHECK_RESPONSE))
	})
}

func TestReadNeedsAnAnswerOfItsOwnRoundAndTerm(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		isolated := isolateReplica(g, leader)
		first := startRead(leader.Replica())
		check := isolated.takeSent(peerpb.RaftMessage_READ_CHECK)[0]
		second := startRead(leader.Replica())

		secondCheck := isolated.takeSent(peerpb.RaftMessage_READ_CHECK)[0]

		isolated.deliverMessage(newResponse(check, peerpb.RaftMessage_READ_CHECK_RESPONSE))
		require.NoError(t, <-first)
		require.Empty(t, second)

		fromLaterTerm := newResponse(secondCheck, peerpb.RaftMessage_READ_CHECK_RESPONSE)
		fromLaterTerm.Term++
		fromLaterTerm.Basis = peerpb.RaftMessage_LOG
		fromLaterTerm.LogTerm, fromLaterTerm.Index = fromLaterTerm.Term, 1000
		isolated.deliverMessage(fromLaterTerm)
		require.True(t, isNotLeader(<-second))
	})
}

func TestResponseThatOutlivesItsTermConfirmsNoRound(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		followers := g.ListOthers(leader)
		resume := followers[0].Disk().Stall()
		putValues(t, leader, "key", 1)
		isolated := isolateReplica(g, followers[0])
		isolated.deliverMessage(&message{
			Type: peerpb.RaftMessage_HEARTBEAT, From: followers[1].ReplicaID(), Term: getTerm(leader) + 1, ReadRound: 9,
		})
		resume()
		response := isolated.takeSent(peerpb.RaftMessage_APPEND_RESPONSE)[0]
		require.Equal(t, getTerm(leader), response.Term)
		require.Zero(t, response.ReadRound)
	})
}

func TestRefusedPreVoteCommitsOnlyTheSameEntry(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "key", 1)
		follower := isolateReplica(g, g.ListOthers(leader)[0])
		time.Sleep(time.Second)
		request := follower.takeSent(peerpb.RaftMessage_PRE_VOTE)[0]
		commitsLastEntry := func(logTerm uint64) bool {
			refusal := newResponse(request, peerpb.RaftMessage_PRE_VOTE_RESPONSE)
			refusal.Reject, refusal.Commit, refusal.LogTerm = true, request.Index, logTerm
			refusal.Term = getTerm(follower.node)
			follower.deliverMessage(refusal)
			return follower.Replica().Status().CommitIndex == request.Index
		}
		require.False(t, commitsLastEntry(request.LogTerm-1))
		require.True(t, commitsLastEntry(request.LogTerm))
	})
}

func TestFollowerStopsWhenAHeartbeatContradictsItsLog(t *testing.T) {
	for _, test := range []struct {
		contradict func(heartbeat *message)
		expected   error
	}{
		{func(heartbeat *message) { heartbeat.Commit++ }, replica.ErrLogBehind},
		{func(heartbeat *message) { heartbeat.LogTerm++ }, replica.ErrLogConflict},
		{func(heartbeat *message) { heartbeat.CommitChecksum = 1 }, replica.ErrLogConflict},
		{func(*message) {}, nil},
	} {
		runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
			putValues(t, leader, "key", 1)
			time.Sleep(time.Second)
			follower := isolateReplica(g, g.ListOthers(leader)[0])
			heartbeat := &message{Type: peerpb.RaftMessage_HEARTBEAT, From: leader.ReplicaID()}
			heartbeat.Term, heartbeat.LogTerm = getTerm(leader)+1, getTerm(leader)
			heartbeat.Commit = follower.Replica().Status().LastIndex
			test.contradict(heartbeat)
			follower.deliverMessage(heartbeat)
			require.ErrorIs(t, follower.Replica().Err(), test.expected)
		})
	}
}
