package client

import "time"

// checkIntervalPerCall lengthens the interval between the checks of a waiting call,
// so that a session makes at most 50,000 checks per second.
const checkIntervalPerCall = 20 * time.Microsecond

// tick does the work that is due, and reports whether the session needs further ticks.
//
// It must be short even if tens of thousands of calls wait for a lost cell: all sessions
// share the goroutine, and a caller that waits for the mutex has calls for other cells too.
func (s *session) tick() bool {
	s.lock()
	defer s.unlock()
	s.relaxThrottleLocked()
	s.checkProgressLocked()
	for _, c := range s.calls.listDue(s.now) {
		s.checkCallLocked(c)
	}
	s.expireTermChecksLocked()
	s.expireFollowerReadsLocked()
	s.monitored = s.calls.len() > 0
	return s.monitored
}

func (s *session) checkCallLocked(c *call) {
	if c.expiryTime <= s.now {
		s.withdrawLocked(c)
		s.expireLocked(c)
		return
	}
	if s.rerouteLocked(c) {
		return
	}
	if c.isBackingOff() && c.retryTime <= s.now {
		s.enqueueLocked(c)
	}
	s.scheduleCheckLocked(c)
}

func (s *session) scheduleCheckLocked(c *call) {
	interval := max(rerouteTimeout, time.Duration(s.calls.len())*checkIntervalPerCall)
	dueTime := min(c.expiryTime, s.now+interval)
	if c.isBackingOff() {
		dueTime = min(dueTime, c.retryTime)
	}
	s.calls.setDueTime(c, dueTime)
}
