package client

import (
	"cmp"
	"time"
)

// checkIntervalPerCall lengthens the interval between the checks of a waiting call,
// so that a session makes at most 50,000 checks per second.
const checkIntervalPerCall = 20 * time.Microsecond

// tick does the work that is due.
//
// It must be short even if tens of thousands of calls wait for a lost cell,
// because a caller that waits for the mutex has calls for other cells too.
func (s *session) tick() {
	s.client.ticks.RLock()
	defer s.client.ticks.RUnlock()
	s.lock()
	defer s.dispatchAndUnlock()
	s.timer.dueTime, s.timer.lastTickTime = 0, s.now
	s.reviewHeldRepliesLocked()
	s.throttle.expireWindows(s.now)
	s.checkProgressLocked()
	for _, c := range s.calls.listDue(s.now) {
		s.checkCallLocked(c)
	}
}

// scheduleTickLocked must follow each change of the session.
func (s *session) scheduleTickLocked() {
	hasCalls := s.calls.len() > 0
	if isStalled := hasCalls && s.progress.getWaitDuration(s.now) >= refreshInterval; isStalled != s.isStalled {
		s.isStalled = isStalled
		s.client.stalls.recordChange(isStalled)
	}
	if !hasCalls {
		s.timer.stop()
		return
	}
	dueTime := max(s.getDueTimeLocked(), s.timer.lastTickTime+tickInterval)
	s.timer.advance(min(dueTime, s.checks.getDueTime()), s)
}

// getDueTimeLocked returns the earliest time at which tick has work to do.
func (s *session) getDueTimeLocked() time.Duration {
	if len(s.throttle.windows) > 0 {
		return 0
	}
	probeTime := s.search.nextProbeTime
	if s.search.leader != nil {
		probeTime = max(probeTime, s.progress.waitStartTime+silenceTimeout)
	}
	return min(s.calls.earliestDueTime, probeTime)
}

func (s *session) checkCallLocked(c *call) {
	if c.expiryTime <= s.now {
		s.withdrawLocked(c)
		s.expireLocked(c)
		return
	}
	isRerouted := s.rerouteLocked(c)
	if isRerouted {
		return
	}
	isProxyLost := s.checkProxyLocked(c)
	switch {
	case isProxyLost:
		s.repeatAttemptLocked(c)
	case s.now < c.getStateDeadline():
	case c.isBackingOff():
		s.enqueueLocked(c)
	default:
		s.hedgeLocked(c)
	}
	if c.finished {
		return
	}
	s.scheduleCheckLocked(c)
}

// scheduleFirstCheckLocked follows the start of an attempt.
func (s *session) scheduleFirstCheckLocked(c *call) {
	if c.mayUseFollower() {
		c.hedgeTime = s.now + s.client.getHedgeDelay()
	}
	if c.mayUseFollower() || c.deliveries[0].isProxied {
		s.scheduleCheckLocked(c)
	}
}

// scheduleCheckLocked must follow each change that makes c.getStateDeadline earlier.
func (s *session) scheduleCheckLocked(c *call) {
	interval := searchInterval
	if c.deliveries[0].isProxied {
		interval = min(interval, s.getProxyTimeoutLocked(c.deliveries[0].sendTime))
	}
	interval = max(interval, time.Duration(s.calls.len())*checkIntervalPerCall,
		s.client.stalls.getMinInterval(s.progress.getWaitDuration(s.now)))
	dueTime := min(c.expiryTime, s.now+interval)
	// A hedge needs a replica, so it waits for handleRedialEnd while the cell is down.
	if !c.isQueued() || !s.search.isCellDown() {
		dueTime = min(dueTime, c.getStateDeadline())
	}
	s.calls.setDueTime(c, dueTime)
}

// getStateDeadline returns when c stops backing off or is hedged, and otherwise c.expiryTime.
func (c *call) getStateDeadline() time.Duration {
	if c.isBackingOff() {
		return c.retryTime
	}
	return cmp.Or(c.hedgeTime, c.expiryTime)
}
