package scheduling

import "time"

const (
	// Paced work runs for one slice, and then yields to other work for
	// yieldToSliceRatio times as long. Urgent work has the inverse ratio.
	yieldToSliceRatio = 4
	minSliceDuration  = 250 * time.Microsecond
	maxSliceDuration  = 10 * time.Millisecond
	// A shorter yield shows that nothing else was ready to run.
	idleYieldDuration = 30 * time.Microsecond
)

// Pacer runs background work in the time that other goroutines leave unused. On
// a saturated node the work keeps a fifth of a core, or four fifths while it is
// urgent. A Pacer is not safe for concurrent use.
type Pacer struct {
	// yield reports false, without waiting, if a processor is idle.
	yield        func() bool
	isUrgent     func() bool
	sliceEndTime time.Time
}

// NewPacer returns a pacer whose first slice starts now.
func NewPacer(idle *IdleWaiter, isUrgent func() bool) *Pacer {
	var processors ProcessorGauge
	yield := func() bool {
		if activeCount, processorCount := processors.Read(); activeCount < processorCount {
			return false
		}
		idle.Wait()
		return true
	}
	return &Pacer{yield: yield, isUrgent: isUrgent, sliceEndTime: time.Now().Add(minSliceDuration)}
}

// YieldIfDue yields if the current slice has ended. Call it about every 100 µs of
// work, and never with a mutex that other work needs.
func (p *Pacer) YieldIfDue() {
	startTime := time.Now()
	if startTime.Before(p.sliceEndTime) {
		return
	}
	var sliceDuration time.Duration
	if p.isUrgent() {
		p.yield()
		sliceDuration = time.Since(startTime) * yieldToSliceRatio
	} else {
		p.yieldWhileBusy(startTime.Add(yieldToSliceRatio * minSliceDuration))
		sliceDuration = time.Since(startTime) / yieldToSliceRatio
	}
	p.sliceEndTime = time.Now().Add(min(max(sliceDuration, minSliceDuration), maxSliceDuration))
}

func (p *Pacer) yieldWhileBusy(deadline time.Time) {
	for startTime := time.Now(); startTime.Before(deadline); startTime = time.Now() {
		if !p.yield() || time.Since(startTime) < idleYieldDuration {
			return
		}
	}
}
