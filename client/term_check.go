package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// This file confirms a leader's object reads in the same round trip. The leader answers at once, with its
// VoterState, and the session asks other voters for theirs. If a majority had that state after the read began,
// no later leader existed then, and the result is current. In any doubt, the leader confirms the read itself.
// See journal/term-checks.md.

const (
	// checkIDFlag marks the Call.id of a term check, whose other bits are its round.
	checkIDFlag = 1 << 62
	// defaultVoterCount applies until a leader has reported the cell's.
	defaultVoterCount = 3
	// A session starts a round at once while it has fewer than freeRoundCount in flight to a voter, and
	// otherwise up to roundsPerRoundTrip per round trip. A read waits for at most that part of one.
	freeRoundCount     = 2
	roundsPerRoundTrip = 6
	// A check is late after one and a half round trips plus checkJitter, which covers the scheduling of a thread.
	checkJitter = 500 * time.Microsecond
)

// termChecks is the part of a session that numbers its rounds of term checks, and holds the replies that await them.
type termChecks struct {
	// Invariant: requestedRound <= lastRound+1.
	lastRound, requestedRound uint64
	lastRoundTime             time.Duration
	voterCount                int
	held                      []heldReply
	// checkers and message are reused for each round.
	checkers []*member
	message  callpb.Call
}

// heldReply is a result that is not confirmed yet.
type heldReply struct {
	reply *callpb.Reply
	// At dueTime the session asks the remaining voters, or, if it has done so, repeats the read.
	dueTime     time.Duration
	hasAskedAll bool
}

// checkLink tracks the term checks on a member's stream. An answer to a round also answers the earlier ones.
type checkLink struct {
	sentRound, answeredRound uint64
	// answer is the member's state at some time after answeredRound was sent, or nil if it cannot confirm reads.
	answer          *callpb.VoterState
	unansweredCount int
	// waitStartTime is when the oldest unanswered check was sent, or later.
	waitStartTime time.Duration
	// One round is timed at a time. timedRound is 0 if there is none.
	timedRound    uint64
	timedSendTime time.Duration
	// roundTrip is a moving average, or 0.
	roundTrip time.Duration
	// After a useless answer, the member gets no check until retryTime.
	retryTime time.Duration
	// saturationEndTime is when the member's report that it is saturated expires.
	saturationEndTime time.Duration
}

func (l *checkLink) recordSaturation(reply *callpb.Reply, now time.Duration) {
	l.saturationEndTime = 0
	if reply.Saturated {
		l.saturationEndTime = now + hotReportLifetime
	}
}

func (l *checkLink) getWaitDuration(now time.Duration) time.Duration {
	if l.unansweredCount == 0 {
		return 0
	}
	return now - l.waitStartTime
}

// estimateRoundTrip grows for as long as the member is silent.
func (l *checkLink) estimateRoundTrip(now time.Duration) time.Duration {
	return max(l.roundTrip, l.getWaitDuration(now))
}

func (l *checkLink) recordCheck(round uint64, now time.Duration) {
	if l.unansweredCount == 0 {
		l.waitStartTime = now
	}
	if l.timedRound == 0 {
		l.timedRound, l.timedSendTime = round, now
	}
	l.sentRound = round
	l.unansweredCount++
}

func (l *checkLink) recordAnswer(round uint64, answer *callpb.VoterState, now time.Duration) {
	l.unansweredCount, l.waitStartTime = l.unansweredCount-1, now
	if round > l.answeredRound {
		l.answeredRound, l.answer = round, answer
	}
	if l.timedRound != 0 && round >= l.timedRound {
		sample := now - l.timedSendTime
		l.timedRound, l.roundTrip = 0, (3*cmp.Or(l.roundTrip, sample)+sample)/4
	}
}

func (t *termChecks) getDueTime() time.Duration {
	dueTime := time.Duration(math.MaxInt64)
	for _, held := range t.held {
		dueTime = min(dueTime, held.dueTime)
	}
	return dueTime
}

// requestCheckLocked reports whether the session will confirm the delivery of c that it is about to send directly
// to the leader. A leader's own rounds cost less where many reads share them, and they serve every repetition.
func (s *session) requestCheckLocked(c *call) bool {
	route := s.search.leader
	if !c.isObjectRead || c.attemptCount > 1 || c.deliveryCount > 0 || route.state.Forwarded ||
		route.member.load.isHot(s.now) || s.isSaturatedLocked(route.member) || s.isBusyLocked() {
		return false
	}
	checkers := s.chooseCheckersLocked()
	if len(checkers) < s.checks.voterCount/2 {
		s.search.refreshMembers(s.now)
		return false
	}
	if slices.ContainsFunc(checkers, s.isSaturatedLocked) {
		return false
	}
	s.checks.requestedRound = max(s.checks.requestedRound, c.firstCheckRound)
	s.sendDueCheckLocked()
	return true
}

func (s *session) isSaturatedLocked(m *member) bool { return s.now < m.checks.saturationEndTime }

// mayCheckLocked reports whether m is likely to confirm a read before that would be hedged.
func (s *session) mayCheckLocked(m *member) bool {
	return !s.search.isLeader(m) && s.search.mayRead(m) && s.now >= m.checks.retryTime &&
		m.checks.getWaitDuration(s.now) <= s.client.getHedgeDelay()
}

// chooseCheckersLocked returns the fastest members that complete the leader's majority, or fewer.
// The result is valid until the next call.
func (s *session) chooseCheckersLocked() []*member {
	checkers := s.checks.checkers[:0]
	for _, m := range s.search.members {
		if s.mayCheckLocked(m) {
			checkers = append(checkers, m)
		}
	}
	slices.SortFunc(checkers, func(a, b *member) int {
		return cmp.Compare(a.checks.estimateRoundTrip(s.now), b.checks.estimateRoundTrip(s.now))
	})
	s.checks.checkers = checkers
	return checkers[:min(len(checkers), s.checks.voterCount/2)]
}

// sendDueCheckLocked starts a requested round. It needs no timer: while none is due, an answer is outstanding.
func (s *session) sendDueCheckLocked() {
	if s.checks.requestedRound <= s.checks.lastRound {
		return
	}
	checkers := s.chooseCheckersLocked()
	for _, m := range checkers {
		isSpaced := s.now-s.checks.lastRoundTime >= m.checks.roundTrip/roundsPerRoundTrip
		if !isSpaced && m.checks.unansweredCount >= freeRoundCount {
			return
		}
	}
	s.startRoundLocked(checkers)
}

func (s *session) startRoundLocked(recipients []*member) {
	s.checks.lastRound++
	s.checks.lastRoundTime = s.now
	check := &s.checks.message
	check.Kind, check.Id, check.Cell = callpb.Call_TERM_CHECK, checkIDFlag|s.checks.lastRound, uint32(s.cell)
	for _, m := range recipients {
		if err := m.stream.Send(check); err == nil {
			m.checks.recordCheck(s.checks.lastRound, s.now)
		} else {
			s.excludeCheckerLocked(m)
		}
	}
}

func (s *session) handleCheckAnswerLocked(stream *transport.Stream, reply *callpb.Reply) {
	m, round := s.search.findMember(stream), reply.Id&^checkIDFlag
	if m == nil || round > m.checks.sentRound || m.checks.unansweredCount == 0 {
		return
	}
	isSlow := min(m.checks.getWaitDuration(s.now), m.checks.roundTrip) > s.client.getHedgeDelay()
	m.checks.recordAnswer(round, reply.Voter, s.now)
	m.checks.recordSaturation(reply, s.now)
	if reply.Voter == nil || isSlow {
		s.excludeCheckerLocked(m)
	}
	if reply.Voter == nil {
		s.search.refreshMembers(s.now) // Another node may have replaced m.
	}
	s.reviewHeldRepliesLocked()
}

// excludeCheckerLocked also ranks m behind the other voters. A sparse client would otherwise try it for every read.
func (s *session) excludeCheckerLocked(m *member) {
	m.checks.retryTime = s.now + refreshInterval
	m.checks.roundTrip = max(m.checks.roundTrip, s.client.getHedgeDelay())
}

// handleUncheckedReplyLocked takes a result that the leader has not confirmed.
func (s *session) handleUncheckedReplyLocked(reply *callpb.Reply) {
	s.checks.voterCount = int(reply.Voter.VoterCount)
	held := heldReply{reply: reply}
	if isSettled := s.reviewReplyLocked(&held); isSettled {
		return
	}
	// The receiver reuses reply, but not its response.
	response := reply.Response
	reply.Response = nil
	held.reply = reply.CloneVT()
	held.reply.Response = response
	s.checks.held = append(s.checks.held, held)
}

func (s *session) reviewHeldRepliesLocked() {
	remaining := s.checks.held[:0]
	for _, held := range s.checks.held {
		if isSettled := s.reviewReplyLocked(&held); !isSettled {
			remaining = append(remaining, held)
		}
	}
	clear(s.checks.held[len(remaining):])
	s.checks.held = remaining
}

// reviewReplyLocked completes or repeats the read of held, or makes sure that further answers will arrive.
func (s *session) reviewReplyLocked(held *heldReply) (isSettled bool) {
	c, _ := s.findDeliveryLocked(held.reply)
	if c == nil {
		return true
	}
	missingCount := int(held.reply.Voter.VoterCount)/2 - s.countConfirmationsLocked(c, held.reply.Voter)
	if missingCount <= 0 {
		s.client.counters.checkedReads.Add(1)
		s.handleAttemptReplyLocked(held.reply)
		return true
	}
	if !held.hasAskedAll {
		pendingCount, lateTime := s.countPendingChecksLocked(c)
		if held.dueTime = lateTime; pendingCount >= missingCount && s.now < lateTime {
			return false
		}
		s.askRemainingVotersLocked(c)
		held.hasAskedAll, held.dueTime = true, s.now+s.client.getHedgeDelay()
	}
	if pendingCount, _ := s.countPendingChecksLocked(c); pendingCount >= missingCount && s.now < held.dueTime {
		return false
	}
	s.repeatAttemptLocked(c)
	return true
}

// countConfirmationsLocked counts the other voters that were in the state of leader after c began.
func (s *session) countConfirmationsLocked(c *call, leader *callpb.VoterState) int {
	// Two addresses can lead to one replica.
	replicaIDs := append(make([]uint64, 0, maxMembers), leader.ReplicaId)
	for _, m := range s.search.members {
		switch answer := m.checks.answer; {
		case answer == nil || m.checks.answeredRound < c.firstCheckRound:
		case answer.Incarnation != leader.Incarnation || answer.Term != leader.Term ||
			answer.DescriptorVersion != leader.DescriptorVersion:
			s.excludeCheckerLocked(m)
		case !slices.Contains(replicaIDs, answer.ReplicaId):
			replicaIDs = append(replicaIDs, answer.ReplicaId)
		}
	}
	return len(replicaIDs) - 1
}

// countPendingChecksLocked counts the members whose answer for c is outstanding. The first is late at lateTime.
func (s *session) countPendingChecksLocked(c *call) (count int, lateTime time.Duration) {
	lateTime = math.MaxInt64
	for _, m := range s.search.members {
		link := &m.checks
		if m.stream != nil && link.answeredRound < c.firstCheckRound && c.firstCheckRound <= link.sentRound {
			count++
			lateTime = min(lateTime, c.stateTime+min(link.roundTrip*3/2+checkJitter, s.client.getHedgeDelay()))
		}
	}
	return count, lateTime
}

// askRemainingVotersLocked starts a round with the members that have got none since c began.
func (s *session) askRemainingVotersLocked(c *call) {
	remaining := s.checks.checkers[:0]
	for _, m := range s.search.members {
		if s.mayCheckLocked(m) && m.checks.sentRound < c.firstCheckRound {
			remaining = append(remaining, m)
		}
	}
	if len(remaining) > 0 {
		s.startRoundLocked(remaining)
	}
}
