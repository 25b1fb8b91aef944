package client

import (
	"cmp"
	"time"
)

// checkIntervalPerCall lengthens the interval between the checks of a waiting call,
// so that a session makes at most 50,000 checks per second.
const checkIntervalPerCall = 20 * time.Microsecond

// tick does the work that is due, and reports whether the session needs further ticks.
//
// It must be short even if tens of thousands of calls wait for a lost cell: all sessions
// share the goroutine, and a caller that waits for the mutex has calls for other cells too.
func (s *session) tick() bool {
	s.lock()
	defer s.dispatchAndUnlock()
	s.throttle.expireWindows(s.now)
	s.checkProgressLocked()
	for _, c := range s.calls.listDue(s.now) {
		s.checkCallLocked(c)
	}
	s.monitored = s.calls.len() > 0
	s.isStalled = s.monitored && s.progress.getWaitDuration(s.now) >= refreshInterval
	return s.monitored
}

// getDueTimeLocked returns the earliest time at which tick has work to do.
func (s *session) getDueTimeLocked() time.Duration {
	if s.calls.len() == 0 || len(s.throttle.windows) > 0 {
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
	switch {
	case c.hasLostProxy():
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

// scheduleCheckLocked must follow each change that makes c.getStateDeadline earlier.
func (s *session) scheduleCheckLocked(c *call) {
	interval := max(rerouteTimeout, time.Duration(s.calls.len())*checkIntervalPerCall,
		s.client.monitor.getMinInterval(s.progress.getWaitDuration(s.now)))
	s.calls.setDueTime(c, min(c.expiryTime, c.getStateDeadline(), s.now+interval))
}

// getStateDeadline returns when c stops backing off or is hedged, and otherwise c.expiryTime.
func (c *call) getStateDeadline() time.Duration {
	if c.isBackingOff() {
		return c.retryTime
	}
	return cmp.Or(c.hedgeTime, c.expiryTime)
}
