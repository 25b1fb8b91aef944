package client

import (
	"sync/atomic"
	"time"
)

// submissionStack passes calls to the goroutine that holds a session's mutex.
// Waiting for the mutex costs several times the work under it, and limited a
// client to about 150,000 calls per second and cell.
//
// Invariant: a goroutine that pushes a call or releases the mutex tries to lock it
// afterwards if the stack is not empty, so no call stays there.
type submissionStack struct {
	// enabled is false while the session is near a limit, because Start must
	// deliver a refusal before it returns.
	enabled atomic.Bool
	top     atomic.Pointer[call]
}

// submissionHeadroom is how far a session must be from its limit of calls to use its stack.
const submissionHeadroom = 8192

func (s *submissionStack) push(c *call) {
	for c.next = s.top.Load(); !s.top.CompareAndSwap(c.next, c); {
		c.next = s.top.Load()
	}
}

// takeAll returns the calls as a list in the order of their submission.
func (s *submissionStack) takeAll() (first *call) {
	for c := s.top.Swap(nil); c != nil; {
		c.next, first, c = first, c, c.next
	}
	return first
}

// submitCall accepts a new or forwarded call.
func (s *session) submitCall(c *call, now time.Duration) {
	c.arrivalTime = now
	if !s.submissions.enabled.Load() {
		s.mutex.Lock()
		s.submissions.push(c)
		s.dispatchAndUnlock()
		return
	}
	s.submissions.push(c)
	if s.mutex.TryLock() {
		s.dispatchAndUnlock()
	}
}

func (s *session) acceptSubmissionsLocked() {
	// All of these calls have begun, so one round can confirm them.
	for next, round := s.submissions.takeAll(), s.checks.lastRound+1; next != nil; {
		c := next
		next, c.next, c.firstCheckRound = c.next, nil, round
		s.acceptLocked(c)
		// An undispatched call would count as a backlog against the next.
		s.dispatchLocked()
		if c.finished {
			c.limitCallbackDepth()
		}
	}
}

// updateSubmissionModeLocked must follow each change of s.calls.
func (s *session) updateSubmissionModeLocked() {
	// With Config.MaxCalls, the other sessions can lower the limit at any time, so the stack stays disabled.
	if s.client.config.MaxCalls > 0 {
		s.client.callCount.Add(int64(s.calls.len() - s.calls.publishedLength))
		s.calls.publishedLength = s.calls.len()
		return
	}
	// A backlog causes refusals only while the cell serves.
	mayRefuse := s.queued.Len()+s.deferred.Len() > 0 && s.isServingLocked() ||
		s.calls.len()+submissionHeadroom >= getBacklogCallLimit(s.client.config.MaxCallsPerCell)
	enabled := !mayRefuse && !s.client.closed.Load()
	if s.submissions.enabled.Load() != enabled {
		s.submissions.enabled.Store(enabled)
	}
}

func (s *session) acceptLocked(c *call) {
	s.now = max(s.now, c.arrivalTime)
	c.session.Store(s)
	s.calls.add(c)
	if s.client.closed.Load() {
		s.failLocked(c, newClosedError())
		return
	}
	if c.canceled.Load() {
		s.expireLocked(c)
		return
	}
	if refusal := s.checkLimitsLocked(c); refusal != nil && !s.owners.isForeignTrial(c) {
		s.client.counters.refusedCalls.Add(1)
		s.failLocked(c, refusal)
		return
	}
	s.progress.expectResult(s.now)
	if c.retryTime <= s.now {
		s.enqueueLocked(c)
	}
	s.scheduleCheckLocked(c)
}
