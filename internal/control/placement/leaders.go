package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// A transfer leaves a cell on cold caches, so it must gain much. Its destination must
// stay leaderLoadTolerance below the load of its source, which must be sourceToleranceFactor
// times that share above the mean.
const (
	leaderLoadTolerance   = 0.15
	sourceToleranceFactor = 2.5
)

// maxLeaderPasses bounds the search, which rounding errors in tiny weights could prolong.
const maxLeaderPasses = 32

// Work is the CPU demand of a cell, in reference cores.
type Work struct {
	// Leader is what the leader does in addition to Voter, which every voter does.
	Leader, Voter float64
}

// Total returns the work of the leader's node.
func (w Work) Total() float64 { return w.Leader + w.Voter }

// CellLeadership describes who leads a cell and who could.
type CellLeadership struct {
	ID     routing.CellID
	Leader string
	// Candidates are the nodes that may become the leader.
	Candidates []string
	Voters     []string
	Work       Work
	// HasSlowCalls means that the leader's node lacks headroom. It then sheds leaders at any load above the mean.
	HasSlowCalls bool
}

// LeaderTransfer moves the leadership of a cell between two nodes.
type LeaderTransfer struct {
	Cell     routing.CellID
	From, To string
}

// PlanLeaderTransfers returns transfers, at most one per cell, that even out the
// load of the nodes, which is their work times their cost. Those from the node with the
// highest load are first. It ignores cells without a leader.
func PlanLeaderTransfers(cells []CellLeadership, getCost func(node string) float64) []LeaderTransfer {
	return planTransfers(cells, getCost, leaderLoadTolerance)
}

func planTransfers(
	cells []CellLeadership, getCost func(node string) float64, tolerance float64,
) (transfers []LeaderTransfer) {
	planner := leaderPlanner{
		cells:      slices.Clone(cells),
		ledCells:   make(map[string][]*CellLeadership),
		workByNode: make(map[string]float64),
		getCost:    getCost,
		tolerance:  tolerance,
	}
	for i := range planner.cells {
		planner.assignLeader(&planner.cells[i], cells[i].Leader)
		for _, voter := range cells[i].Voters {
			planner.workByNode[voter] += cells[i].Work.Voter
		}
	}
	var meanLoad float64
	initialLoads := make(map[string]float64, len(planner.workByNode))
	for _, node := range slices.Sorted(maps.Keys(planner.workByNode)) {
		initialLoads[node] = planner.predictLoad(node, 0)
		meanLoad += initialLoads[node] / float64(len(planner.workByNode))
	}
	planner.meanLoad = meanLoad
	for pass, improved := 0, true; improved && pass < maxLeaderPasses; pass++ {
		improved = false
		for i := range planner.cells {
			improved = planner.reduceLeaderLoad(&planner.cells[i]) || improved
		}
	}
	for i, planned := range planner.cells {
		if planned.Leader != cells[i].Leader {
			transfers = append(transfers, LeaderTransfer{Cell: planned.ID, From: cells[i].Leader, To: planned.Leader})
		}
	}
	slices.SortStableFunc(transfers, func(a, b LeaderTransfer) int {
		return cmp.Compare(initialLoads[b.From], initialLoads[a.From])
	})
	return transfers
}

type leaderPlanner struct {
	meanLoad   float64
	cells      []CellLeadership
	ledCells   map[string][]*CellLeadership
	workByNode map[string]float64
	getCost    func(node string) float64
	tolerance  float64
}

func (p *leaderPlanner) predictLoad(node string, addedWork float64) float64 {
	return (p.workByNode[node] + addedWork) * p.getCost(node)
}

// reduceLeaderLoad transfers cell if that leaves every node involved below the present
// load of its leader, if need be by also transferring a cell of the new leader.
func (p *leaderPlanner) reduceLeaderLoad(cell *CellLeadership) bool {
	loadLimit := p.predictLoad(cell.Leader, 0) * (1 - p.tolerance)
	minSourceLoad := p.meanLoad
	if !cell.HasSlowCalls {
		minSourceLoad *= 1 + sourceToleranceFactor*p.tolerance
	}
	if cell.Leader == "" || cell.Work.Leader <= 0 || p.predictLoad(cell.Leader, 0) < minSourceLoad {
		return false
	}
	if target := p.findTarget(cell, loadLimit); target != "" {
		p.transferLeader(cell, target)
		return true
	}
	for _, voter := range cell.Candidates {
		for _, displaced := range p.ledCells[voter] {
			if voter == cell.Leader || p.predictLoad(voter, cell.Work.Leader-displaced.Work.Leader) >= loadLimit {
				continue
			}
			if target := p.findTarget(displaced, loadLimit); target != "" {
				p.transferLeader(displaced, target)
				p.transferLeader(cell, voter)
				return true
			}
		}
	}
	return false
}

// findTarget returns the least loaded follower that could lead cell below loadLimit, or "".
func (p *leaderPlanner) findTarget(cell *CellLeadership, loadLimit float64) (target string) {
	for _, voter := range cell.Candidates {
		if load := p.predictLoad(voter, cell.Work.Leader); voter != cell.Leader && load < loadLimit {
			target, loadLimit = voter, load
		}
	}
	return target
}

func (p *leaderPlanner) transferLeader(cell *CellLeadership, target string) {
	p.workByNode[cell.Leader] -= cell.Work.Leader
	p.ledCells[cell.Leader] = slices.DeleteFunc(
		p.ledCells[cell.Leader], func(led *CellLeadership) bool { return led == cell },
	)
	p.assignLeader(cell, target)
}

func (p *leaderPlanner) assignLeader(cell *CellLeadership, node string) {
	cell.Leader = node
	p.workByNode[node] += cell.Work.Leader
	p.ledCells[node] = append(p.ledCells[node], cell)
}
