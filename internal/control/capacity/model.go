package capacity

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// riseTime is short to end an overload. fallTime is long so that its cause does not return.
	riseTime = 5 * time.Second
	fallTime = 30 * time.Second
	// A cell is not hot once its latest work is cooledFactor below the limit, whatever its average.
	cooledFactor = 1.5
	// costTolerance is the factor by which a node's cost must change before decisions see it.
	costTolerance = 1.2
	// saturatedCostFactor applies to a saturated node without a hot cell. It stands for
	// load that no cell accounts for, such as another process.
	saturatedCostFactor = 3
)

// The bounds of Model.GetWorkLimit.
const (
	// minWorkLimitPerCore keeps the cells of a nearly idle region from being hot.
	minWorkLimitPerCore = 0.1
	// maxWorkLimit is 60% of the four cores that one leader can use.
	maxWorkLimit = 2.4
	// A cell may always have minWorkSkew times the work of the median cell, since
	// nothing can relieve a region that is overloaded everywhere.
	minWorkSkew = 3
)

// Model holds moving averages of the work of each cell and the cost of each node. The
// zero Model knows no work, and takes all nodes to be equal.
//
// It compares cells and nodes with the region's medians and predicts no utilization,
// because the same calls use five times more CPU on some machines than on others.
type Model struct {
	saturationDetector
	cells        map[routing.CellID]cellWork
	demands      map[routing.CellID]Demand
	costs        map[string]coreCost
	coreCounts   map[string]float64
	machineCount int
	// medianWorkPerCore counts the total work of each cell on all of its voters.
	medianCellWork, medianWorkPerCore float64
	updatedAt                         time.Time
}

type cellWork struct {
	latest, average placement.Work
	trend           workTrend
}

// coreCost.effective follows average in steps of costTolerance.
type coreCost struct{ average, effective float64 }

// GetCellWork returns the moving average of a cell's work.
func (m *Model) GetCellWork(id routing.CellID) placement.Work { return m.cells[id].average }

// GetNodeCost returns the load that one reference core of work adds to a node.
func (m *Model) GetNodeCost(name string) float64 {
	return cmp.Or(m.costs[name].effective, 1) / m.GetCoreCount(name)
}

// GetCoreCount returns a node's share of its machine's cores.
func (m *Model) GetCoreCount(name string) float64 { return cmp.Or(m.coreCounts[name], 1) }

// HasSeveralMachines reports whether moving a replica can gain any capacity.
func (m *Model) HasSeveralMachines() bool { return m.machineCount > 1 }

// GetWorkLimit returns the work above which a cell is hot on a node: that of all
// replicas together on a typical node with as many cores.
func (m *Model) GetWorkLimit(node string) float64 {
	nodeWork := m.GetCoreCount(node) * max(m.medianWorkPerCore, minWorkLimitPerCore)
	return max(min(nodeWork, maxWorkLimit), minWorkSkew*m.medianCellWork)
}

// ListHotCells returns the cells whose work exceeds the limit
// of a reachable voter, the one with the largest excess first.
func (m *Model) ListHotCells(cells []*status.CellView) []routing.CellID {
	excessWork := map[routing.CellID]float64{}
	for _, cell := range cells {
		for _, voter := range cell.Status.Voters {
			if excess := m.getExcessWork(cell.ID, voter); m.coreCounts[voter] > 0 && excess > excessWork[cell.ID] {
				excessWork[cell.ID] = excess
			}
		}
	}
	return slices.SortedFunc(maps.Keys(excessWork), func(a, b routing.CellID) int {
		return cmp.Or(cmp.Compare(excessWork[b], excessWork[a]), cmp.Compare(a, b))
	})
}

func (m *Model) getExcessWork(id routing.CellID, node string) float64 {
	return min(cooledFactor*m.cells[id].latest.Total(), m.cells[id].average.Total()) - m.GetWorkLimit(node)
}

// Update adds an observation of the data cells.
func (m *Model) Update(cells []*status.CellView, reports status.Reports, now time.Time) {
	// The first interval is long enough to replace every average.
	elapsed := now.Sub(m.updatedAt)
	m.updatedAt, m.coreCounts, m.machineCount = now, GetCoreCounts(reports), len(GroupByMachine(reports))
	m.addObservation(cells, reports, elapsed)
	m.updateCells(cells, elapsed)
	m.updateMedians(cells)
	m.updateCosts(cells, reports, elapsed)
	m.updateDemands(cells, reports)
}

func (m *Model) updateCells(cells []*status.CellView, elapsed time.Duration) {
	previous := m.cells
	m.cells = make(map[routing.CellID]cellWork, len(cells))
	for _, cell := range cells {
		work := previous[cell.ID]
		// A new leader reports no load at first.
		if load := cell.Leader.GetCell().GetLoad(); load != nil {
			work.latest = EstimateCellWork(load)
			work.trend.addSample(work.latest.Total(), m.updatedAt)
			work.average.Leader = addSample(work.average.Leader, work.latest.Leader, elapsed)
			work.average.Voter = addSample(work.average.Voter, work.latest.Voter, elapsed)
		}
		m.cells[cell.ID] = work
	}
}

func (m *Model) updateMedians(cells []*status.CellView) {
	var cellWorks, worksPerCore []float64
	workByNode := map[string]float64{}
	for _, cell := range cells {
		work := m.GetCellWork(cell.ID).Total()
		cellWorks = append(cellWorks, work)
		for _, voter := range cell.Status.Voters {
			workByNode[voter] += work
		}
	}
	for name, coreCount := range m.coreCounts {
		worksPerCore = append(worksPerCore, workByNode[name]/coreCount)
	}
	m.medianCellWork, m.medianWorkPerCore = findMedian(cellWorks), findMedian(worksPerCore)
}

func (m *Model) updateCosts(cells []*status.CellView, reports status.Reports, elapsed time.Duration) {
	previous := m.costs
	m.costs = make(map[string]coreCost, len(previous))
	if !m.HasSeveralMachines() {
		return // Whatever else runs on a shared machine slows all of its nodes alike.
	}
	hasHotCell := map[string]bool{}
	for _, cell := range cells {
		for _, voter := range cell.Status.Voters {
			hasHotCell[voter] = hasHotCell[voter] || m.getExcessWork(cell.ID, voter) > 0
		}
	}
	for name := range m.coreCounts {
		sample := 1 / cmp.Or(reports[name].Machine.GetCoreSpeed(), 1)
		if m.IsSaturated(name) && !hasHotCell[name] {
			sample *= saturatedCostFactor
		} else if m.shares[name] > maxRecoveredShare {
			sample = max(sample, previous[name].average)
		}
		m.costs[name] = previous[name].addSample(sample, elapsed)
	}
}

func (c coreCost) addSample(sample float64, elapsed time.Duration) coreCost {
	c.average = addSample(cmp.Or(c.average, sample), sample, elapsed)
	if c.average > c.effective*costTolerance || c.average < c.effective/costTolerance {
		c.effective = c.average
	}
	return c
}

// addSample advances an exponential moving average.
func addSample(average, sample float64, elapsed time.Duration) float64 {
	timeConstant := fallTime
	if sample > average {
		timeConstant = riseTime
	}
	return sample + (average-sample)*math.Exp(-float64(elapsed)/float64(timeConstant))
}
