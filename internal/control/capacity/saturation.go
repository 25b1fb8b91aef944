package capacity

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// Below saturatedUtilization, utilization says little about a machine's headroom: where
	// packets share interrupts, it hardly depends on the rate of calls.
	saturatedUtilization = 0.9
	// Above a median of busyRegionUtilization, only call delays distinguish the nodes.
	busyRegionUtilization = 0.85
	// A call delay shows saturation from slowDelayFactor times the region's median, and minSlowDelay.
	slowDelayFactor = 3
	minSlowDelay    = 20 * time.Millisecond
	// A node is saturated while minSaturatedShare of its samples show it, averaged with
	// the time constant saturationTime. That takes 7 s at least.
	minSaturatedShare = 0.75
	saturationTime    = 5 * time.Second
	// Above maxRecoveredShare, a node that has shed load could not take it back.
	maxRecoveredShare = 0.1
)

// saturationDetector holds, by node, the moving share of the samples that showed saturation.
type saturationDetector struct{ shares map[string]float64 }

// IsSaturated reports whether measurements, and not only predictions, show that a node lacks CPU.
func (d *saturationDetector) IsSaturated(node string) bool {
	return d.shares[node] >= minSaturatedShare
}

func (d *saturationDetector) addObservation(cells []*status.CellView, reports status.Reports, elapsed time.Duration) {
	delays := MeasureCallDelays(cells)
	slowDelay := max(minSlowDelay, slowDelayFactor*findMedian(slices.Collect(maps.Values(delays))))
	utilizationLimit := chooseUtilizationLimit(reports)
	previous, decay := d.shares, math.Exp(-float64(min(elapsed, saturationTime))/float64(saturationTime))
	d.shares = make(map[string]float64, len(reports))
	for name, report := range reports {
		d.shares[name] = previous[name] * decay
		if report.Machine.GetUtilization() > utilizationLimit || delays[name] > slowDelay {
			d.shares[name] += 1 - decay
		}
	}
}

// chooseUtilizationLimit returns the utilization above which a node counts as saturated. None does
// if most data nodes are nearly that busy, because their differences are then noise.
func chooseUtilizationLimit(reports status.Reports) float64 {
	var utilizations []float64
	for _, report := range reports {
		if !report.ControlOnly {
			utilizations = append(utilizations, report.Machine.GetUtilization())
		}
	}
	if findMedian(utilizations) > busyRegionUtilization {
		return 1
	}
	return saturatedUtilization
}

// MeasureCallDelays returns, by node, the median of what the leaders measure for its replicas.
func MeasureCallDelays(cells []*status.CellView) map[string]time.Duration {
	samples := map[string][]time.Duration{}
	for _, cell := range cells {
		for _, member := range cell.Status.Replicas {
			if delay := cell.FindProgress(member.Id).GetCallDelayNanoseconds(); delay > 0 {
				samples[member.Node] = append(samples[member.Node], time.Duration(delay))
			}
		}
	}
	delays := make(map[string]time.Duration, len(samples))
	for node, nodeSamples := range samples {
		delays[node] = findMedian(nodeSamples)
	}
	return delays
}

// findMedian sorts values, and returns the lower median or 0.
func findMedian[Value float64 | time.Duration](values []Value) Value {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
