package scheduling

import (
	"math"
	"time"
)

const (
	// The guaranteed share of a core grows geometrically with the urgency, from
	// minShare to maxShare. It is at least ordinaryShare unless the work is throttled.
	minShare      = 0.1
	ordinaryShare = 0.2
	maxShare      = 0.8

	minSliceDuration = 250 * time.Microsecond
	maxSliceDuration = 10 * time.Millisecond
	// A sleep lasts about a millisecond or more.
	throttledSliceDuration = 500 * time.Microsecond
	// A shorter yield shows that nothing else was ready to run.
	idleYieldDuration = 30 * time.Microsecond
)

// Priority determines the processor time of background work. With the zero value,
// the work gets all idle time, and a fifth of a core on a saturated node.
type Priority struct {
	// Urgency is 0 for work that can wait, and 1 or more for work that is falling behind.
	Urgency float64
	// IsThrottled limits the work to its guaranteed share, even if a processor is
	// idle. It does not apply to work that is falling behind.
	IsThrottled bool
}

func (p Priority) getShare() float64 {
	share := minShare * math.Pow(maxShare/minShare, min(p.Urgency, 1))
	if p.IsThrottled {
		return share
	}
	return max(share, ordinaryShare)
}

// Pacer divides background work into short slices, between which other goroutines
// run. It is not safe for concurrent use.
type Pacer struct {
	// yield reports false, without waiting, if a processor is idle.
	yield                        func() bool
	getPriority                  func() Priority
	sliceStartTime, sliceEndTime time.Time
}

// NewPacer returns a pacer whose first slice starts now.
func NewPacer(idle *IdleWaiter, getPriority func() Priority) *Pacer {
	var processors ProcessorGauge
	yield := func() bool {
		if activeCount, processorCount := processors.Read(); activeCount < processorCount {
			return false
		}
		idle.Wait()
		return true
	}
	pacer := &Pacer{yield: yield, getPriority: getPriority}
	pacer.startSlice(minSliceDuration)
	return pacer
}

func (p *Pacer) startSlice(duration time.Duration) {
	p.sliceStartTime = time.Now()
	p.sliceEndTime = p.sliceStartTime.Add(min(max(duration, minSliceDuration), maxSliceDuration))
}

// YieldIfDue yields if the current slice has ended. Call it about every 100 µs of
// work, and never with a mutex that other work needs.
func (p *Pacer) YieldIfDue() {
	startTime := time.Now()
	if startTime.Before(p.sliceEndTime) {
		return
	}
	priority := p.getPriority()
	pauseToSliceRatio := 1/priority.getShare() - 1
	if priority.IsThrottled && priority.Urgency < 1 {
		// One step of the work can be several times as long as a slice.
		workDuration := min(startTime.Sub(p.sliceStartTime), maxSliceDuration)
		time.Sleep(time.Duration(float64(workDuration) * pauseToSliceRatio))
		p.startSlice(throttledSliceDuration)
		return
	}
	p.yieldWhileBusy(startTime.Add(time.Duration(float64(minSliceDuration) * pauseToSliceRatio)))
	p.startSlice(time.Duration(float64(time.Since(startTime)) / pauseToSliceRatio))
}

func (p *Pacer) yieldWhileBusy(deadline time.Time) {
	for startTime := time.Now(); startTime.Before(deadline); startTime = time.Now() {
		if !p.yield() || time.Since(startTime) < idleYieldDuration {
			return
		}
	}
}
