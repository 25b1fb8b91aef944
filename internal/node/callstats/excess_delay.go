package callstats

import (
	"math"
	"time"

	"github.com/vokara/cellindex/internal/base/latency"
)

const (
	// delayQuantile ignores the calls that wait for a move, a long scan or one sick cell.
	delayQuantile = 0.75
	// Fewer calls per second than minCallRate count in proportion, because a few slow calls show no load.
	minCallRate = 100
	// A baseline needs minBaselineCallCount calls, and doubles in baselineDoublingTime unless calls are as fast again.
	minBaselineCallCount = 16
	baselineDoublingTime = 10 * time.Minute
	// baselineMargin covers the width of a bucket of the histograms, and ordinary variation.
	baselineMargin = 1.5
)

// ExcessDelayMeter measures the time that the calls of a node lose to load: their wait for admission, and the excess
// of their execution over its baseline. The baseline excludes the round trips and syncs that an idle node needs too.
// It is not safe for concurrent use.
type ExcessDelayMeter struct {
	node                *NodeStats
	queue, read, commit phaseMeter
	measureTime         time.Time
	overloadedCount     uint64
}

// NewExcessDelayMeter returns a meter that adds no work to a call.
func (n *NodeStats) NewExcessDelayMeter() *ExcessDelayMeter {
	return &ExcessDelayMeter{node: n, measureTime: time.Now()}
}

// MeasureExcessDelay covers the calls that have ended since its previous call.
func (m *ExcessDelayMeter) MeasureExcessDelay() time.Duration {
	elapsed := time.Since(m.measureTime)
	m.measureTime = m.measureTime.Add(elapsed)
	m.queue.takeSample(m.node, func(cell *CellStats) *latency.Histogram { return &cell.Queue }, elapsed)
	m.read.takeSample(m.node, func(cell *CellStats) *latency.Histogram { return &cell.Read }, elapsed)
	m.commit.takeSample(m.node, func(cell *CellStats) *latency.Histogram { return &cell.Commit }, elapsed)
	return time.Duration(m.queue.weight*m.queue.delay + max(m.read.getExcess(), m.commit.getExcess()))
}

// MeasureFailedFraction relates the overloads that clients have reported since its previous call to the
// calls of the last MeasureExcessDelay.
func (m *ExcessDelayMeter) MeasureFailedFraction() float64 {
	previousCount := m.overloadedCount
	m.overloadedCount = 0
	for _, cell := range m.node.Cells() {
		m.overloadedCount += cell.Clients.overloadedCount.Load()
	}
	failedCount := float64(m.overloadedCount - min(previousCount, m.overloadedCount))
	return failedCount / max(failedCount+m.queue.callCount, 1)
}

// phaseMeter follows one histogram of all cells. Its durations are in nanoseconds.
type phaseMeter struct {
	previousTotals latency.Counts
	// baseline is 0 until a sample has had enough calls.
	delay, baseline float64
	// weight is in [0, 1].
	weight    float64
	callCount float64
}

func (p *phaseMeter) takeSample(
	node *NodeStats, selectPhase func(*CellStats) *latency.Histogram, elapsed time.Duration,
) {
	var totals, recent latency.Counts
	for _, cell := range node.Cells() {
		for bucket, count := range selectPhase(cell).Load() {
			totals[bucket] += count
		}
	}
	for bucket, count := range totals {
		recent[bucket] = count - p.previousTotals[bucket]
	}
	callCount := float64(recent.CountBelow(latency.BucketCount))
	p.previousTotals, p.delay = totals, float64(recent.EstimateQuantile(delayQuantile))
	p.callCount, p.weight = callCount, callCount/max(minCallRate*elapsed.Seconds(), callCount, 1)
	p.baseline *= math.Exp2(min(elapsed.Seconds()/baselineDoublingTime.Seconds(), 1))
	if callCount >= minBaselineCallCount && (p.baseline == 0 || p.delay < p.baseline) {
		p.baseline = p.delay
	}
}

func (p *phaseMeter) getExcess() float64 {
	if p.baseline == 0 {
		return 0
	}
	return p.weight * max(p.delay-baselineMargin*p.baseline, 0)
}
