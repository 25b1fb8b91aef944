package client

import (
	"sync/atomic"
	"time"
)

// intervalPerStalledSession limits a client to 500 probe rounds per second in a long outage.
const intervalPerStalledSession = 2 * time.Millisecond

// tickTimer drives the time-based work of one session, so that a call needs no timer. It stops
// with the session's last call, so a call that is answered in time wakes no goroutine.
type tickTimer struct {
	timer *time.Timer
	// dueTime is 0 unless timer runs.
	dueTime, lastTickTime time.Duration
}

// advance makes s tick no later than dueTime.
func (t *tickTimer) advance(dueTime time.Duration, s *session) {
	switch {
	case t.dueTime != 0 && t.dueTime <= dueTime:
		return
	case t.timer == nil:
		t.timer = time.AfterFunc(dueTime-s.now, s.tick)
	default:
		t.timer.Reset(dueTime - s.now)
	}
	t.dueTime = dueTime
}

func (t *tickTimer) stop() {
	if t.dueTime != 0 {
		t.timer.Stop()
		t.dueTime = 0
	}
}

// stallCounter counts the sessions with isStalled. It is safe for concurrent use.
type stallCounter struct{ count atomic.Int64 }

func (c *stallCounter) recordChange(isStalled bool) {
	if isStalled {
		c.count.Add(1)
	} else {
		c.count.Add(-1)
	}
}

// getMinInterval returns the least time between two probe rounds, or two checks of a call, in a session that
// has waited for waitDuration. However many other cells are down, it at most doubles that wait.
func (c *stallCounter) getMinInterval(waitDuration time.Duration) time.Duration {
	return min(waitDuration, time.Duration(c.count.Load())*intervalPerStalledSession)
}
