package capacity

import (
	"cmp"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/control/status"
)

// See journal/split-relief.md.
const (
	// forecastPeriod is about the duration of a split.
	forecastPeriod = 20 * time.Second
	// trendLifetime ends a trend whose cell repeats its report.
	trendLifetime = 5 * time.Second
	// overloadFactor estimates the calls that an overloaded leader and its clients refuse, which no cell counts.
	overloadFactor = 2
	maxDemand      = 4
)

// Demand says how much of its leader a cell is about to need. It follows the latest reports without
// averaging, so a caller must see it persist.
type Demand struct {
	// Level is 1 for a leader that is busy: its node is saturated, or delays its calls.
	Level float64
	// HiddenFactor is the ratio of the offered to the reported work, at least 1.
	HiddenFactor float64
}

// workTrend follows the reports of one cell.
type workTrend struct {
	work       float64
	changeTime time.Time
	// slopes are the last two changes per second.
	slopes [2]float64
}

func (t *workTrend) addSample(work float64, now time.Time) {
	elapsed := now.Sub(t.changeTime)
	if elapsed > 0 && (work != t.work || elapsed > trendLifetime) {
		*t = workTrend{work, now, [2]float64{t.slopes[1], (work - t.work) / elapsed.Seconds()}}
	}
}

// estimateGrowth returns the factor by which the work grows within forecastPeriod. A single step is no growth.
func (t *workTrend) estimateGrowth() float64 {
	slope := min(t.slopes[0], t.slopes[1])
	if slope <= 0 {
		return 1
	}
	return 1 + slope*forecastPeriod.Seconds()/t.work
}

// GetDemand returns the demand of a cell.
func (m *Model) GetDemand(id routing.CellID) Demand {
	return cmp.Or(m.demands[id], Demand{HiddenFactor: 1})
}

func (m *Model) updateDemands(cells []*status.CellView, reports status.Reports) {
	getExcessDelay := func(cell *status.CellView) time.Duration {
		return time.Duration(reports[cell.Status.Leader].GetExcessDelayNanoseconds())
	}
	var excessDelays []time.Duration
	for _, cell := range cells {
		excessDelays = append(excessDelays, getExcessDelay(cell))
	}
	// Slow disks or an overload everywhere delay every leader.
	slowDelay := max(minSlowDelay, slowDelayFactor*findMedian(excessDelays))
	m.demands = make(map[routing.CellID]Demand, len(cells))
	for _, cell := range cells {
		demand, delay := Demand{HiddenFactor: 1}, getExcessDelay(cell)
		if m.IsSaturated(cell.Status.Leader) {
			demand.Level = 1
		}
		// On a shared machine, utilization and delays say nothing about one cell.
		if m.HasSeveralMachines() {
			utilization := reports[cell.Status.Leader].GetMachine().GetUtilization()
			if demand.Level = max(demand.Level, min(1, utilization/saturatedUtilization)); delay > slowDelay {
				demand.Level = 1
			}
			if delay > max(slowDelay, scheduling.OverloadedDelay) {
				demand.HiddenFactor = overloadFactor
			}
			trend := m.cells[cell.ID].trend
			demand.Level = min(maxDemand, demand.Level*max(demand.HiddenFactor, trend.estimateGrowth()))
		}
		m.demands[cell.ID] = demand
	}
}

// ScaleWorkLimit returns limit for the leader node without the work that one bucket has in each of cells.
// A bucket in most cells would otherwise raise its own limit.
func (m *Model) ScaleWorkLimit(
	limit float64, node string, cells []*status.CellView, getBucketWork func(*status.CellView) float64,
) float64 {
	var works, otherWorks []float64
	for _, cell := range cells {
		work := m.cells[cell.ID].latest.Total()
		works, otherWorks = append(works, work), append(otherWorks, max(0, work-getBucketWork(cell)))
	}
	if median := findMedian(works); median > 0 {
		return min(limit, max(limit*findMedian(otherWorks)/median, m.GetCoreCount(node)*minWorkLimitPerCore))
	}
	return limit
}
