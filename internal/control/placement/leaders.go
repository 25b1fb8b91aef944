package placement

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// leaderLoadTolerance is the share by which a transfer must reduce the higher
// load of its two nodes, so that noise in the weights causes no transfers.
const leaderLoadTolerance = 0.1

// maxLeaderPasses bounds the search, which rounding errors in tiny weights could prolong.
const maxLeaderPasses = 32

// CellLeadership describes who leads a cell and who could.
type CellLeadership struct {
	ID     routing.CellID
	Leader string
	// HealthyVoters are the nodes that may become the leader.
	HealthyVoters []string
	// Weight is the load that the cell puts on its leader alone, in any unit.
	Weight float64
	// VoterWeight is the further load on each of Voters, whichever of them leads.
	VoterWeight float64
	Voters      []string
}

// LeaderTransfer moves the leadership of a cell between two nodes.
type LeaderTransfer struct {
	Cell     routing.CellID
	From, To string
}

// PlanLeaderTransfers returns transfers, at most one per cell, that even out the
// leader load of the nodes. It ignores cells without a leader.
func PlanLeaderTransfers(cells []CellLeadership) []LeaderTransfer {
	return planTransfers(cells, leaderLoadTolerance)
}

func planTransfers(cells []CellLeadership, tolerance float64) (transfers []LeaderTransfer) {
	planner := leaderPlanner{
		cells:     slices.Clone(cells),
		ledCells:  make(map[string][]*CellLeadership),
		loads:     make(map[string]float64),
		tolerance: tolerance,
	}
	for i := range planner.cells {
		planner.assign(&planner.cells[i], cells[i].Leader)
		for _, voter := range cells[i].Voters {
			planner.loads[voter] += cells[i].VoterWeight
		}
	}
	for pass, improved := 0, true; improved && pass < maxLeaderPasses; pass++ {
		improved = false
		for i := range planner.cells {
			improved = planner.improve(&planner.cells[i]) || improved
		}
	}
	for i, planned := range planner.cells {
		if planned.Leader != cells[i].Leader {
			transfers = append(transfers, LeaderTransfer{Cell: planned.ID, From: cells[i].Leader, To: planned.Leader})
		}
	}
	return transfers
}

type leaderPlanner struct {
	cells     []CellLeadership
	ledCells  map[string][]*CellLeadership
	loads     map[string]float64
	tolerance float64
}

// improve transfers cell if that leaves every node involved below the present
// load of its leader, if need be by also transferring a cell of the new leader.
func (p *leaderPlanner) improve(cell *CellLeadership) bool {
	loadLimit := p.loads[cell.Leader] * (1 - p.tolerance)
	if cell.Leader == "" || cell.Weight <= 0 {
		return false
	}
	if target := p.findTarget(cell, loadLimit); target != "" {
		p.transfer(cell, target)
		return true
	}
	for _, voter := range cell.HealthyVoters {
		for _, displaced := range p.ledCells[voter] {
			if voter == cell.Leader || p.loads[voter]+cell.Weight-displaced.Weight >= loadLimit {
				continue
			}
			if target := p.findTarget(displaced, loadLimit); target != "" {
				p.transfer(displaced, target)
				p.transfer(cell, voter)
				return true
			}
		}
	}
	return false
}

// findTarget returns the least loaded follower that could lead cell below loadLimit, or "".
func (p *leaderPlanner) findTarget(cell *CellLeadership, loadLimit float64) (target string) {
	for _, voter := range cell.HealthyVoters {
		if load := p.loads[voter] + cell.Weight; voter != cell.Leader && load < loadLimit {
			target, loadLimit = voter, load
		}
	}
	return target
}

func (p *leaderPlanner) transfer(cell *CellLeadership, target string) {
	p.loads[cell.Leader] -= cell.Weight
	p.ledCells[cell.Leader] = slices.DeleteFunc(p.ledCells[cell.Leader], func(led *CellLeadership) bool { return led == cell })
	p.assign(cell, target)
}

func (p *leaderPlanner) assign(cell *CellLeadership, node string) {
	cell.Leader = node
	p.loads[node] += cell.Weight
	p.ledCells[node] = append(p.ledCells[node], cell)
}
