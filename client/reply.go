package client

import (
	"math/rand/v2"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// immediateAttempts need no backoff if the previous reply said what to
// change: enough for a redirect and then a correction of the deadline.
const immediateAttempts = 3

func (s *session) handleReplies(stream *transport.Stream, replies []callpb.Reply) {
	s.lock()
	defer s.dispatchAndUnlock()
	s.recordProxyProgressLocked(stream)
	for i := range replies {
		s.handleReplyLocked(stream, &replies[i])
	}
}

func (s *session) handleReplyLocked(stream *transport.Stream, reply *callpb.Reply) {
	switch {
	case reply.Replica != nil:
		s.handleProbeReplyLocked(stream, reply)
	case reply.Id&checkIDFlag != 0:
		s.handleCheckAnswerLocked(stream, reply)
	case reply.Id&markerIDFlag != 0:
		if route := s.search.leader; route != nil {
			route.window.recordArrival(reply.Id, s.now)
		}
	case reply.Voter != nil:
		s.endTimingLocked(reply)
		s.handleUncheckedReplyLocked(reply)
	default:
		s.endTimingLocked(reply)
		s.handleAttemptReplyLocked(reply)
	}
}

// handleAttemptReplyLocked takes a reply that needs no further confirmation.
func (s *session) handleAttemptReplyLocked(reply *callpb.Reply) {
	c, deliveryIndex := s.findDeliveryLocked(reply)
	if c == nil {
		return
	}
	c.trace.recordReply(reply)
	sent, isResult := c.deliveries[deliveryIndex], isFinal(reply.Error)
	if !c.request.IsLongPoll() {
		s.client.latency.add(s.now - sent.sendTime)
	}
	if !reply.ProxyFailed {
		sent.member.load.recordReply(reply, s.now)
		sent.member.checks.recordSaturation(reply, s.now)
	}
	isRefused := c.isObjectRead && !reply.ProxyFailed &&
		sent.member.load.recordReadReply(reply, s.now-sent.sendTime, s.now)
	s.updateProxyLocked(sent, reply)
	s.checkBacklogLocked(sent, reply)
	if isResult && c.isObjectRead {
		s.recordReadLocked(c, deliveryIndex)
	}
	if isResult && sent.isProxied {
		s.client.counters.proxiedCalls.Add(1)
	}
	switch {
	case !isResult && deliveryIndex > 0:
	case sent.isProxied && reply.ProxyFailed:
		s.repeatAttemptLocked(c)
	case sent.isLeader && isRefused && s.moveRefusedReadLocked(c, sent.member):
	case sent.isLeader:
		c.learnRoute(s.client.routes, reply, s.now)
		s.handleResultLocked(c, reply)
	case isResult:
		// A follower's answer does not show that the session's leader still leads.
		previous := s.progress
		s.handleResultLocked(c, reply)
		if s.calls.len() > 0 {
			s.progress = previous
		}
	default:
		s.failFollowerReadLocked(c, reply.Error)
	}
}

// isFinal reports whether failure, which may be nil, is the result of a call.
func isFinal(failure *cellindexv1.Error) bool {
	return failure == nil || failure.Outcome == cellindexv1.Error_REJECTED
}

// learnRoute records the span and the span time that an owning cell reports.
func (c *call) learnRoute(routes *routeTable, reply *callpb.Reply, now time.Duration) {
	switch {
	case reply.SpanTime == 0:
	case reply.Span != nil:
		if span, err := routing.ParseSpan(reply.Span); err == nil && span.Contains(c.position) {
			c.owner = routes.confirmOwner(span, c.cell, reply, now)
		}
	case c.owner != nil:
		c.owner.observeTime(reply, now)
	}
}

// handleResultLocked ends the attempt of c, and finishes or retries the call.
func (s *session) handleResultLocked(c *call, reply *callpb.Reply) {
	failure := reply.Error
	if isFinal(failure) {
		queueDelay := time.Duration(reply.QueueDelayMilliseconds) * time.Millisecond
		s.throttle.recordAdmission(c.account, queueDelay, c.stateTime-c.startTime, s.now)
		s.endAttemptLocked(c)
		if failure == nil {
			s.succeedLocked(c, reply.Response)
		} else {
			// Only a rejection with a span time has passed the cell's lookup of retained results.
			c.mayCommit = c.mayCommit && reply.SpanTime == 0
			s.failLocked(c, failure)
		}
		s.progress.recordResult(s.now, s.calls.len())
		return
	}
	if failure.Reason == cellindexv1.Error_OVERLOADED {
		s.throttle.recordRefusal(c, s.now)
	}
	if failure.Outcome == cellindexv1.Error_UNKNOWN {
		c.recordUnknownOutcome()
	}
	s.endAttemptLocked(c)
	c.failure = failure
	if reply.AccountRateLimited {
		s.limits.addAccountRefusal(c, s.now)
	}
	isRetried := s.retryLocked(c, reply)
	if !isRetried {
		s.failLocked(c, failure)
	}
}

// retryLocked arranges the next attempt after c.failure, which is that of reply, and reports whether there is one.
func (s *session) retryLocked(c *call, reply *callpb.Reply) bool {
	switch c.failure.Reason {
	case cellindexv1.Error_NOT_LEADER:
		s.dropLeaderLocked(c.failure)
		s.enqueueLocked(c)
		s.search.probeSuccessor(c.failure.Leader, s.now)
	case cellindexv1.Error_WRONG_CELL:
		s.redirectLocked(c, c.failure.Redirect)
		s.progress.recordResult(s.now, s.calls.len())
	case cellindexv1.Error_MOVING, cellindexv1.Error_UNAVAILABLE:
		s.backOffLocked(c)
	case cellindexv1.Error_OUTCOME_UNKNOWN:
		if c.isPastDeadline(s.now) || c.isOfOtherHistory(reply) {
			return false
		}
		s.backOffLocked(c)
	case cellindexv1.Error_OVERLOADED:
		s.delayRetryLocked(c, s.throttle.takeRetryDelay(c.attemptCount))
	case cellindexv1.Error_RATE_LIMITED:
		s.limits.addRefusal(c, s.now)
		s.progress.recordResult(s.now, s.calls.len()-1)
		return false
	case cellindexv1.Error_DEADLINE_PASSED, cellindexv1.Error_DEADLINE_TOO_FAR_AHEAD:
		if !c.canChangeDeadline() {
			return false
		}
		if c.attemptCount < immediateAttempts {
			s.enqueueLocked(c)
		} else {
			s.backOffLocked(c)
		}
	default:
		return false
	}
	return true
}

// redirectLocked forwards a call that this cell does not own. It ignores a
// redirect that is older than one which the call has followed.
func (s *session) redirectLocked(c *call, redirect *cellindexv1.Redirect) {
	s.client.counters.redirects.Add(1)
	// Rising epochs cannot form a loop. With a backoff, a key that has moved often would exceed every deadline.
	isNewerOwner := false
	if cell := CellID(redirect.GetCell()); cell != routing.ControlCell && redirect.Epoch >= c.redirectEpoch {
		isNewerOwner = redirect.Epoch > c.redirectEpoch
		c.cell, c.redirectEpoch, c.handoffProof = cell, redirect.Epoch, redirect.Proof
	} else {
		c.cell = s.client.routes.findAlternative(c.position, c.chosenCell, s.cell).cell
		c.chosenCell = c.cell
		s.client.maps.requestPoll()
	}
	if c.attemptCount >= immediateAttempts && !isNewerOwner {
		c.retryTime = s.now + computeBackoff(c.attemptCount)
	}
	s.releaseLocked(c)
}

func (s *session) backOffLocked(c *call) { s.delayRetryLocked(c, computeBackoff(c.attemptCount)) }

func (s *session) delayRetryLocked(c *call, delay time.Duration) {
	c.retryTime = s.now + delay
	s.scheduleCheckLocked(c)
}

func computeBackoff(attemptCount int) time.Duration {
	return addJitter(min(time.Millisecond<<min(attemptCount, 16), backoffInterval))
}

// addJitter returns a random duration between half and one and a half times mean.
func addJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean) }
