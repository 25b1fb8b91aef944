package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A hot replica moves only to a node that then has at most maxTargetLoadShare of its
	// source's load. That excludes equal nodes, unless the source has two hot cells.
	maxTargetLoadShare = 0.6
	// Each eviction that a target needs counts as evictionLoadShare more load, which
	// also keeps the choice stable once the evictions have started.
	evictionLoadShare = 0.1
	// maxReliefAttempts bounds the search for a target whose evictions are possible.
	maxReliefAttempts = 16
)

// getLoad returns the work per core, with the whole work of each cell on all of its replicas.
func (n *nodeState) getLoad(addedWork float64) float64 { return (n.work + addedWork) / n.CoreCount }

// getHotLoad is like getLoad, but counts only the cells that are hot on the node.
func (n *nodeState) getHotLoad(addedWork float64) float64 {
	return (n.hotWork + n.filterHotWork(addedWork)) / n.CoreCount
}

func (n *nodeState) filterHotWork(work float64) float64 {
	if work > n.WorkLimit {
		return work
	}
	return 0
}

// reliefOption is a possible move of a hot replica.
type reliefOption struct {
	source, target *nodeState
	// addedPenalty is the overlap that evictions from target must remove first.
	addedPenalty int
	score        float64
}

// RelieveCell moves a replica of a hot cell from one of sources to a node with far more
// headroom, and reports whether there is one. It returns the moves that can start now.
//
// Cells on that node which would overlap the hot cell are evicted first. The result
// is therefore their moves, then no move while they run, and then that of the hot replica.
func (l *Layout) RelieveCell(id routing.CellID, sources []string) (moves []ReplicaMove, found bool) {
	cell := l.cellsByID[id]
	options := l.listReliefOptions(cell, sources)
	for _, option := range options[:min(len(options), maxReliefAttempts)] {
		if moves, found = l.evictOverlappingCells(cell, option); !found {
			continue
		}
		move := startMove(cell, option.source, option.target)
		if len(moves) == 0 && !option.target.hasLeavingReplica {
			moves = append(moves, move)
		}
		return moves, true
	}
	return nil, false
}

// listReliefOptions returns the best option first.
func (l *Layout) listReliefOptions(cell *cellState, sources []string) (options []reliefOption) {
	for _, source := range cell.members {
		if cell.Work <= source.WorkLimit || !slices.Contains(sources, source.Name) {
			continue
		}
		l.scoreNodes(cell, source)
		counts := l.countReplicasByDomain(cell, source)
		for _, target := range l.nodes {
			load, addedPenalty := target.getLoad(cell.Work), max(0, target.penalty-source.penalty)
			isEligible := l.checkEligibility(target, cell, counts) == eligible && !target.IsSaturated
			if isEligible && load <= maxTargetLoadShare*source.getLoad(0) {
				score := load * (1 + evictionLoadShare*float64(addedPenalty))
				options = append(options, reliefOption{source, target, addedPenalty, score})
			}
		}
	}
	// The leader's replica goes last, so that the leadership moves once, and to a new node.
	rankSource := func(option reliefOption) int {
		if option.source.Name == cell.Leader {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(options, func(a, b reliefOption) int {
		return cmp.Or(rankSource(a)-rankSource(b), cmp.Compare(a.score, b.score))
	})
	return options
}

// evictOverlappingCells leaves the layout unchanged unless it can remove option.addedPenalty.
func (l *Layout) evictOverlappingCells(cell *cellState, option reliefOption) (moves []ReplicaMove, found bool) {
	host, remainingPenalty := option.target, option.addedPenalty
	penalties := map[*cellState]int{}
	visitOverlaps(cell, option.source, func(other *cellState, sharedCount int) {
		penalties[other] = l.getJoinPenalty(sharedCount)
	})
	for _, other := range host.listCellsByWork() {
		if remainingPenalty <= 0 || penalties[other] == 0 || other.Pinned {
			continue
		}
		target := l.chooseNode(other, host, nodeCriteria{fillLimit: math.Inf(1)})
		if target != nil && target.penalty <= host.penalty {
			moveReplica(other, host, target)
			moves = append(moves, ReplicaMove{other.ID, host.Name, target.Name})
			remainingPenalty -= penalties[other]
		}
	}
	for _, move := range moves {
		if evicted := l.cellsByID[move.Cell]; remainingPenalty > 0 {
			moveReplica(evicted, l.nodesByName[move.To], host)
		} else {
			evicted.Pinned, host.hasLeavingReplica = true, true
		}
	}
	return moves, remainingPenalty <= 0
}

// startMove is moveReplica for a copy that takes time, during which the cell can have no other.
func startMove(cell *cellState, source, target *nodeState) ReplicaMove {
	moveReplica(cell, source, target)
	cell.Pinned, source.hasLeavingReplica = true, true
	return ReplicaMove{cell.ID, source.Name, target.Name}
}

// listCellsByWork returns the cell with the least work first.
func (n *nodeState) listCellsByWork() []*cellState {
	compareWork := func(a, b *cellState) int { return cmp.Compare(a.Work, b.Work) }
	return slices.SortedStableFunc(slices.Values(n.cells), compareWork)
}
