package replica

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/quorum"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// leaderRoundsInFlight rounds may start at any time, and further ones at that rate per round trip, so a
// read waits for only that part of it. Another replica's rounds cost twice the messages, so it has one.
const leaderRoundsInFlight = 2

// readQuorum exchanges numbered rounds with the other members, and derives a barrier from the
// answers of a majority: an entry at or after every write that was visible when the round began.
// An answer to a round also answers the earlier ones. See journal/quorum-reads.md.
//
// Every append and heartbeat carries the leader's latest round, and so confirms reads for free.
type readQuorum struct {
	local  *localState
	outbox *outbox

	// members, voters and otherVoters follow descriptor. They omit this replica, except for voters.
	descriptor  *peerpb.CellDescriptor
	members     map[uint64]*respondent
	voters      quorum.JointConfig
	otherVoters []*respondent

	// Invariant: confirmedRound <= sentRound, and requestedRound <= sentRound+1.
	requestedRound, sentRound, confirmedRound uint64
	roundStartTime                            time.Time
}

// respondent is another member, with its answer to answeredRound.
type respondent struct {
	id uint64
	link
	answer readAnswer
	// A leader sets isDisconnected when its term begins or the connection closes, until the next response.
	isDisconnected bool
}

// readAnswer is the state of a member at some time after a round began.
type readAnswer struct {
	// The member had voted in no term after term.
	term     uint64
	basis    peerpb.RaftMessage_Basis
	position logPosition
	// appliedIndex and lastSentIndex are set if basis is LEADER.
	appliedIndex, lastSentIndex uint64
}

// newReadQuorum starts at a random round, so that no answer from before a restart matches.
func newReadQuorum(local *localState, outbox *outbox) readQuorum {
	firstRound := rand.Uint64() >> 16
	return readQuorum{local: local, outbox: outbox, sentRound: firstRound, confirmedRound: firstRound}
}

// trackMembers makes the members match the descriptor.
func (q *readQuorum) trackMembers() {
	descriptor, previous := q.local.descriptor.Load(), q.members
	if descriptor == q.descriptor {
		return
	}
	q.descriptor, q.voters = descriptor, membership.NewQuorum(descriptor)
	q.members, q.otherVoters = make(map[uint64]*respondent), nil
	for _, member := range descriptor.Members {
		id := member.ReplicaId
		if id == q.local.id {
			continue
		}
		q.members[id] = cmp.Or(previous[id], &respondent{id: id})
		if member.IsVoter() {
			q.otherVoters = append(q.otherVoters, q.members[id])
		}
	}
}

// requestRound returns a round that no message has carried yet.
func (q *readQuorum) requestRound() uint64 {
	q.requestedRound = q.sentRound + 1
	return q.requestedRound
}

func (q *readQuorum) startRound(now time.Time) {
	q.sentRound++
	q.roundStartTime = now
}

// attachRound sets the round of an append or heartbeat, and starts one if it is requested.
func (q *readQuorum) attachRound(message *peerpb.RaftMessage) {
	if q.requestedRound > q.sentRound {
		q.startRound(time.Now())
	}
	message.ReadRound = q.sentRound
	switch recipient := q.members[message.To]; {
	case recipient == nil:
	case message.Type == peerpb.RaftMessage_HEARTBEAT:
		recipient.recordPromptMessage(message.ReadRound, time.Now())
	default:
		recipient.sentRound = message.ReadRound
	}
}

// sendChecksIfDue starts a requested round. It needs no timer: while none is due, an answer is outstanding.
//
// A leader asks the fastest voters that complete a majority. If one stays silent, the next round, append or
// heartbeat reaches the others. Any other replica, whose leaderTerm is 0, asks all voters.
func (q *readQuorum) sendChecksIfDue(leaderTerm uint64, now time.Time) {
	if q.requestedRound <= q.sentRound || len(q.otherVoters) == 0 {
		return
	}
	slices.SortFunc(q.otherVoters, func(a, b *respondent) int {
		return cmp.Compare(a.estimateWait(now), b.estimateWait(now))
	})
	roundCount := 1
	if leaderTerm != 0 {
		roundCount = leaderRoundsInFlight
	}
	// The round trip of a new voter is 0, and a lost round must be repeated nevertheless.
	interval := cmp.Or(q.otherVoters[0].estimateRoundTrip(now)/time.Duration(roundCount), tickInterval)
	isSpaced := now.Sub(q.roundStartTime) >= min(interval, tickInterval)
	if !isSpaced && q.sentRound-q.confirmedRound >= uint64(roundCount) {
		return
	}
	q.startRound(now)
	for _, voter := range q.otherVoters {
		if voter.isDisconnected && leaderTerm != 0 {
			continue
		}
		voter.recordPromptMessage(q.sentRound, now)
		q.outbox.message = peerpb.RaftMessage{
			Type: peerpb.RaftMessage_READ_CHECK, To: voter.id, Term: leaderTerm, ReadRound: q.sentRound,
		}
		q.outbox.sendMessage(&q.outbox.message)
		if leaderTerm != 0 && q.hasMajority(true, func(r *respondent) bool { return r.sentRound == q.sentRound }) {
			return
		}
	}
}

func (q *readQuorum) recordAnswer(response *peerpb.RaftMessage) {
	sender, round := q.members[response.From], response.ReadRound
	if sender == nil || !sender.awaitsAnswer(round) {
		return
	}
	sender.answer = readAnswer{
		term:          response.Term,
		basis:         response.Basis,
		position:      logPosition{response.LogTerm, response.Index},
		appliedIndex:  response.Commit,
		lastSentIndex: response.LastSentIndex,
	}
	sender.recordAnswer(round, time.Now())
	if round > q.confirmedRound && q.hasMajority(true, func(r *respondent) bool { return r.answeredRound >= round }) {
		q.confirmedRound = round
		q.local.counters.ReadRounds++
	}
}

// findBarrier returns the zero position unless the answers to round suffice. own is this replica's.
func (q *readQuorum) findBarrier(round uint64, own readAnswer) logPosition {
	barrier := q.findLeaderBarrier(round, own)
	// A serving leader does not compare its reads with a barrier, so only its own can confirm them.
	if barrier.index == 0 && own.basis != peerpb.RaftMessage_LEADER {
		return q.findLogBarrier(round, own)
	}
	return barrier
}

// findLeaderBarrier returns the last entry that a leader has exposed, if a majority knew no later
// term. No newer leader existed then, and no replica applies an entry before its leader does.
func (q *readQuorum) findLeaderBarrier(round uint64, own readAnswer) logPosition {
	leader := own
	for _, voter := range q.otherVoters {
		if leader.basis != peerpb.RaftMessage_LEADER && voter.answeredRound >= round {
			leader = voter.answer
		}
	}
	acceptsLeader := func(r *respondent) bool { return r.answeredRound >= round && r.answer.term <= leader.term }
	if leader.basis == peerpb.RaftMessage_LEADER && q.hasMajority(own.term <= leader.term, acceptsLeader) {
		return leader.position
	}
	return logPosition{}
}

// findLogBarrier returns the end of the most up-to-date log of a majority. That log has every
// committed entry, for the same reason as the log of an elected leader.
func (q *readQuorum) findLogBarrier(round uint64, own readAnswer) logPosition {
	hasReportedLog := func(r *respondent) bool {
		return r.answeredRound >= round && r.answer.basis == peerpb.RaftMessage_LOG
	}
	if !q.hasMajority(own.basis == peerpb.RaftMessage_LOG, hasReportedLog) {
		return logPosition{}
	}
	barrier := own.position
	for _, voter := range q.otherVoters {
		if hasReportedLog(voter) && barrier.isBefore(voter.answer.position) {
			barrier = voter.answer.position
		}
	}
	return barrier
}

// hasMajority reports whether the matching members are a majority, in a joint configuration of both halves.
func (q *readQuorum) hasMajority(includesSelf bool, matches func(*respondent) bool) bool {
	for _, voters := range q.voters {
		count := 0
		if _, isVoter := voters[q.local.id]; isVoter && includesSelf {
			count++
		}
		for _, voter := range q.otherVoters {
			if _, isVoter := voters[voter.id]; isVoter && matches(voter) {
				count++
			}
		}
		if len(voters) > 0 && count <= len(voters)/2 {
			return false
		}
	}
	return true
}
