package scheduling

import (
	"math"
	"time"
)

const (
	// The share of a core grows geometrically with the urgency, from minShare to maxShare.
	minShare = 0.2
	maxShare = 0.8
	// idleUrgency leaves 99% of a saturated core to other work.
	idleUrgency = -3

	minSliceDuration = 250 * time.Microsecond
	maxSliceDuration = 10 * time.Millisecond
	// A shorter yield shows that nothing else was ready to run.
	idleYieldDuration = 30 * time.Microsecond
)

// Pacer runs background work in the time that other goroutines leave unused. On
// a saturated node the work keeps between a fifth and four fifths of a core. A
// Pacer is not safe for concurrent use.
type Pacer struct {
	// yield reports false, without waiting, if there is no work to yield to.
	yield        func() bool
	getUrgency   func() float64
	sliceEndTime time.Time
}

// NewPacer returns a pacer whose first slice starts now. The urgency is 0 for work
// that can wait, and 1 or more for work that has fallen behind.
func NewPacer(idle *IdleWaiter, getUrgency func() float64) *Pacer {
	var processors ProcessorGauge
	yield := func() bool {
		if activeCount, processorCount := processors.Read(); activeCount < processorCount {
			return false
		}
		idle.Wait()
		return true
	}
	return &Pacer{yield: yield, getUrgency: getUrgency, sliceEndTime: time.Now().Add(minSliceDuration)}
}

// NewIdlePacer returns a pacer for optional work, which yields to a busy idle.Loop even if a processor
// is idle. An idle processor is not an idle core: a virtual machine may share its cores with others.
func NewIdlePacer(idle *IdleWaiter) *Pacer {
	pacer := NewPacer(idle, func() float64 { return idleUrgency })
	yieldProcessor := pacer.yield
	pacer.yield = func() bool { return idle.yieldToLoop() || yieldProcessor() }
	return pacer
}

// YieldIfDue yields if the current slice has ended. Call it about every 100 µs of
// work, and never with a mutex that other work needs.
func (p *Pacer) YieldIfDue() {
	startTime := time.Now()
	if startTime.Before(p.sliceEndTime) {
		return
	}
	share := minShare * math.Pow(maxShare/minShare, min(p.getUrgency(), 1))
	yieldToSliceRatio := 1/share - 1
	p.yieldWhileBusy(startTime.Add(time.Duration(float64(minSliceDuration) * yieldToSliceRatio)))
	sliceDuration := time.Duration(float64(time.Since(startTime)) / yieldToSliceRatio)
	p.sliceEndTime = time.Now().Add(min(max(sliceDuration, minSliceDuration), maxSliceDuration))
}

func (p *Pacer) yieldWhileBusy(deadline time.Time) {
	for startTime := time.Now(); startTime.Before(deadline); startTime = time.Now() {
		if !p.yield() || time.Since(startTime) < idleYieldDuration {
			return
		}
	}
}
