package capacity

import (
	"cmp"
	"math"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// riseTime is short to end an overload. fallTime is long so that its cause does not return.
	riseTime = 5 * time.Second
	fallTime = 30 * time.Second
	// costTolerance is the factor by which a machine's cost must change before decisions see it.
	costTolerance = 1.2
	// A machine's utilization corrects its cost by at most these factors. The lower one is
	// close to 1, since a saturated machine looks efficient only because its utilization cannot rise.
	minCorrection, maxCorrection = 0.8, 5.0
	// The bounds of Model.overhead exclude the utilization that does not grow with the calls.
	minOverhead, maxOverhead = 0.5, 2.0
	// maxCoresPerCell is the most that one leader can use.
	maxCoresPerCell = 4
)

// Model predicts the utilization of a node as its cost times the work of its replicas.
// The zero Model knows no work, and takes all nodes to be equal.
//
// cost = overhead × correction / (cores × speed). The overhead is common to the region,
// and covers what no cell accounts for, such as the network stack. The correction makes
// the prediction match the machine's utilization, the more so the busier it is: an idle
// machine's utilization says nothing about what it can do.
type Model struct {
	saturationDetector
	medianWork float64
	cells      map[routing.CellID]placement.Work
	nodes      map[string]nodeCost
	overhead   float64
	updatedAt  time.Time
	// defaultCost applies to the nodes that are absent from nodes.
	defaultCost float64
}

// nodeCost excludes the overhead. effective follows average in steps of costTolerance.
type nodeCost struct{ average, effective float64 }

// measuredMachine has the report of one of its nodes, and the work of all of them.
type measuredMachine struct {
	*peerpb.MachineReport
	nodes Machine
	work  float64
}

func (m measuredMachine) getReferenceCores() float64 { return m.CoreCount * m.CoreSpeed }

// GetCellWork returns the moving average of a cell's work.
func (m *Model) GetCellWork(id routing.CellID) placement.Work { return m.cells[id] }

// GetMedianCellWork returns the total work of a typical cell.
func (m *Model) GetMedianCellWork() float64 { return m.medianWork }

// GetNodeCost returns the utilization that one reference core of work adds to a node.
func (m *Model) GetNodeCost(name string) float64 {
	return cmp.Or(m.overhead*m.nodes[name].effective, m.defaultCost, 1)
}

// HasSeveralMachines reports whether moving a replica can gain any capacity.
func (m *Model) HasSeveralMachines() bool { return len(m.nodes) > 0 }

// Update adds an observation of the data cells.
func (m *Model) Update(cells []*status.CellView, reports status.Reports, now time.Time) {
	// The first interval is long enough to replace every average.
	elapsed := now.Sub(m.updatedAt)
	m.updatedAt = now
	m.addObservation(cells, reports, elapsed)
	m.updateCells(cells, elapsed)
	machines := m.measureMachines(cells, reports)
	switch len(machines) {
	case 0:
	case 1:
		// Whatever else runs on a shared machine slows all of its nodes alike.
		m.nodes, m.defaultCost = nil, 1/min(machines[0].CoreCount, maxCoresPerCell)
	default:
		m.updateNodes(machines, chooseUtilizationLimit(reports), elapsed)
	}
}

func (m *Model) updateCells(cells []*status.CellView, elapsed time.Duration) {
	var totals []float64
	previous := m.cells
	m.cells = make(map[routing.CellID]placement.Work, len(cells))
	for _, cell := range cells {
		work := previous[cell.ID]
		// A new leader reports no load at first.
		if load := cell.Leader.GetCell().GetLoad(); load != nil {
			sample := EstimateCellWork(load, len(cell.Status.Voters))
			work.Leader = addSample(work.Leader, sample.Leader, elapsed)
			work.Voter = addSample(work.Voter, sample.Voter, elapsed)
		}
		m.cells[cell.ID], totals = work, append(totals, work.Total())
	}
	m.medianWork = findMedian(totals)
}

func (m *Model) measureMachines(cells []*status.CellView, reports status.Reports) (machines []measuredMachine) {
	workByNode := map[string]float64{}
	for _, cell := range cells {
		work := m.cells[cell.ID]
		workByNode[cell.Status.Leader] += work.Leader
		for _, voter := range cell.Status.Voters {
			workByNode[voter] += work.Voter
		}
	}
	for _, nodes := range GroupByMachine(reports) {
		machine := measuredMachine{MachineReport: nodes[0].Machine, nodes: nodes}
		for _, node := range nodes {
			machine.work += workByNode[node.Name]
		}
		if machine.MachineReport != nil && machine.getReferenceCores() > 0 {
			machines = append(machines, machine)
		}
	}
	return machines
}

func (m *Model) updateNodes(machines []measuredMachine, utilizationLimit float64, elapsed time.Duration) {
	var usedCores, totalCores, totalWork float64
	for _, machine := range machines {
		usedCores += machine.Utilization * machine.getReferenceCores()
		totalCores += machine.getReferenceCores()
		totalWork += machine.work
	}
	overhead := clampRatio(usedCores, totalWork, minOverhead, maxOverhead)
	m.overhead = addSample(cmp.Or(m.overhead, overhead), overhead, elapsed)

	previous := m.nodes
	m.nodes = make(map[string]nodeCost, len(previous))
	for _, machine := range machines {
		actual, predicted := machine.Utilization, overhead*machine.work/machine.getReferenceCores()
		saturation := 0.0
		if actual > utilizationLimit || m.IsSaturated(machine.nodes[0].Name) {
			saturation = max(0, actual-saturatedUtilization) / (1 - saturatedUtilization)
		}
		lowest, highest := max(1-actual, minCorrection), math.Pow(maxCorrection, saturation)
		coresPerNode := machine.getReferenceCores() / float64(len(machine.nodes))
		sample := clampRatio(actual, predicted, lowest, highest) / coresPerNode
		for _, node := range machine.nodes {
			m.nodes[node.Name] = previous[node.Name].addSample(sample, elapsed)
		}
	}
	m.defaultCost = m.overhead * float64(len(m.nodes)) / totalCores
}

func (c nodeCost) addSample(sample float64, elapsed time.Duration) nodeCost {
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

func clampRatio(dividend, divisor, lowest, highest float64) float64 {
	return min(max(dividend/max(divisor, 1e-9), lowest), highest)
}
