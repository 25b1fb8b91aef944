package scheduling

import (
	"sync/atomic"
	"time"
)

// See journal/independent-clients.md.
const (
	// saturationWindow covers many passes through a loop's queue, so that a burst does not count.
	saturationWindow = 100 * time.Millisecond
	// A loop is saturated if passes of at least slowPassDuration each have filled half of the latest window.
	slowPassDuration = 4 * time.Millisecond
	// minParallelCoreCount is more than one goroutine can use.
	minParallelCoreCount = 1.1
)

// saturationMeter describes the load of a loop. Only its atomic fields are safe for concurrent use.
type saturationMeter struct {
	isSaturated, needsSeveralCores atomic.Bool

	// The totals count from windowStartTime.
	windowStartTime, totalSlowPassDuration, totalTaskDuration time.Duration
	// A pass starts the tasks that were queued at passStartTime, of which passTaskCount remain.
	passStartTime time.Duration
	passTaskCount int
}

// recordTaskStart takes the number of tasks that remain in the queue.
func (m *saturationMeter) recordTaskStart(queuedCount int, now time.Duration) {
	if m.passTaskCount == 1 && now-m.passStartTime >= slowPassDuration {
		m.totalSlowPassDuration += now - m.passStartTime
	}
	if m.passTaskCount--; m.passTaskCount <= 0 || m.passTaskCount > queuedCount { // The watchdog empties the queue.
		m.passStartTime, m.passTaskCount = now, queuedCount
	}
	if elapsed := now - m.windowStartTime; elapsed >= saturationWindow {
		m.isSaturated.Store(m.totalSlowPassDuration >= elapsed/2)
		m.needsSeveralCores.Store(m.totalTaskDuration.Seconds() >= minParallelCoreCount*elapsed.Seconds())
		m.windowStartTime, m.totalSlowPassDuration, m.totalTaskDuration = now, 0, 0
	}
}

// IsSaturated reports whether the loop's recent tasks have waited for milliseconds in its queue. It takes no lock.
func (l *Loop) IsSaturated() bool { return l.saturation.isSaturated.Load() }

// NeedsSeveralCores reports whether the loop's recent tasks have used more than one core. It takes no lock.
func (l *Loop) NeedsSeveralCores() bool { return l.saturation.needsSeveralCores.Load() }
