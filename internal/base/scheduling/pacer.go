package scheduling

import "time"

const (
	minSliceDuration = 250 * time.Microsecond
	maxSliceDuration = 10 * time.Millisecond
	// A step beyond maxStepDuration has waited: for a processor, a disk, a peer or another Pacer.
	// It counts as waitingStepCost.
	maxStepDuration = 500 * time.Microsecond
	waitingStepCost = 50 * time.Microsecond
)

// Pacer charges the computation of one goroutine to a Budget. It also divides that into short slices, between
// which other goroutines run. A Pacer is not safe for concurrent use.
type Pacer struct {
	budget     *Budget
	class      WorkClass
	getUrgency func() float64
	// yield returns at once if there is no work to yield to.
	yield func()

	stepStartTime time.Time
	// The slice ends once sliceWork reaches sliceDuration.
	sliceWork, sliceDuration time.Duration
}

// NewPacer returns a pacer whose first slice starts now.
func (b *Budget) NewPacer(class WorkClass) *Pacer {
	return b.NewUrgentPacer(class, func() float64 { return 0 })
}

// NewUrgentPacer is NewPacer for work that can fall behind. Its guaranteed share grows with
// the urgency, from that of class at 0 to four fifths of a core at 1 or more.
func (b *Budget) NewUrgentPacer(class WorkClass, getUrgency func() float64) *Pacer {
	var processors ProcessorGauge
	yield := func() {
		// An idle processor is not an idle core: a virtual machine may share its cores with others.
		if class == OptionalWork && b.idle.yieldToLoop() {
			return
		}
		if activeCount, processorCount := processors.Read(); activeCount >= processorCount {
			b.idle.Wait()
		}
	}
	return &Pacer{
		budget: b, class: class, getUrgency: getUrgency, yield: yield,
		stepStartTime: time.Now(), sliceDuration: minSliceDuration,
	}
}

// YieldIfDue yields if the current slice has ended. Call it about every 100 µs of
// work, and never with a mutex that other work needs.
func (p *Pacer) YieldIfDue() {
	step := time.Since(p.stepStartTime)
	p.stepStartTime = p.stepStartTime.Add(step)
	if step > maxStepDuration {
		step = waitingStepCost
	}
	if p.sliceWork += step; p.sliceWork >= p.sliceDuration {
		p.endSlice(p.stepStartTime)
	}
}

func (p *Pacer) endSlice(now time.Time) {
	delay, share := p.budget.chargeWork(p.class, p.getUrgency(), now, p.sliceWork)
	if delay > 0 {
		time.Sleep(delay)
	} else {
		p.yield()
	}
	p.stepStartTime, p.sliceWork = time.Now(), 0
	// The next slice is to the unplanned wait as share is to the rest, so a long run queue does not lower the share.
	unplannedWait, share := p.stepStartTime.Sub(now)-delay, min(share, urgentShare)
	p.sliceDuration = time.Duration(float64(unplannedWait) * share / (1 - share))
	p.sliceDuration = min(max(p.sliceDuration, minSliceDuration), maxSliceDuration)
}
