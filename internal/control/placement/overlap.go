package placement

import (
	"cmp"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// FindMaxOverlap returns the largest number of nodes that two of cells share.
func FindMaxOverlap(cells []CellPlacement) (overlap int) {
	for _, cell := range NewLayout(nil, cells, 0).cells {
		visitOverlaps(cell, nil, func(_ *cellState, sharedCount int) { overlap = max(overlap, sharedCount) })
	}
	return overlap
}

// visitOverlaps calls visit for each other cell that shares a node with cell, not counting the node excluded.
func visitOverlaps(cell *cellState, excluded *nodeState, visit func(other *cellState, sharedCount int)) {
	for _, member := range cell.members {
		for _, other := range member.cells {
			if member != excluded && other != cell {
				other.sharedCount++
			}
		}
	}
	for _, member := range cell.members {
		for _, other := range member.cells {
			if other.sharedCount > 0 {
				visit(other, other.sharedCount)
				other.sharedCount = 0
			}
		}
	}
}

// scoreNodes sets each node's penalty for joining cell in place of source: the
// sum, over the cells on that node, of how far their overlap with cell would
// exceed a minority.
func (l *Layout) scoreNodes(cell *cellState, source *nodeState) {
	for _, node := range l.penalized {
		node.penalty = 0
	}
	l.penalized = l.penalized[:0]
	visitOverlaps(cell, source, func(other *cellState, sharedCount int) {
		if excess := sharedCount + 1 - l.getMinoritySize(); excess > 0 {
			l.penalized = append(l.penalized, other.members...)
			for _, node := range other.members {
				node.penalty += excess
			}
		}
	})
}

// ReplicaMove moves the replica of a cell between two nodes.
type ReplicaMove struct {
	Cell     routing.CellID
	From, To string
}

// FindRebalance moves one replica between accepting nodes, and reports whether
// any move is an improvement. A move restores the rack rule, reduces excess overlap,
// or evens out the replica counts without adding overlap, so repeated calls come to an end.
func (l *Layout) FindRebalance() (move ReplicaMove, found bool) {
	sources := slices.DeleteFunc(slices.Clone(l.nodes), func(node *nodeState) bool { return !node.Accepting })
	slices.SortStableFunc(sources, func(a, b *nodeState) int { return cmp.Compare(len(b.cells), len(a.cells)) })
	for _, source := range sources {
		lowestCount := len(sources[len(sources)-1].cells)
		for _, hosted := range source.cells {
			if target := l.findBetterNode(hosted, source, lowestCount); target != nil {
				moveReplica(hosted, source, target)
				return ReplicaMove{hosted.ID, source.Name, target.Name}, true
			}
		}
	}
	return ReplicaMove{}, false
}

func (l *Layout) findBetterNode(cell *cellState, source *nodeState, lowestCount int) *nodeState {
	if cell.Pinned {
		return nil
	}
	if l.countReplicasByRack(cell, source)[source.rackID] >= l.getMinoritySize() {
		return l.chooseNode(cell, source, anyLoad)
	}
	sourceCount := len(source.cells)
	if sourceCount > lowestCount+1 {
		target := l.chooseNode(cell, source, nodeCriteria{sourceCount - 1, acceptablePeakLoad, acceptablePeakLoad})
		if target != nil && target.penalty <= source.penalty {
			return target
		}
	}
	l.scoreNodes(cell, source)
	if source.penalty > 0 {
		target := l.chooseNode(cell, source, nodeCriteria{sourceCount + 1, acceptablePeakLoad, acceptablePeakLoad})
		if target != nil && target.penalty < source.penalty {
			return target
		}
	}
	return nil
}

// maxSearchSteps bounds reduceOverlap in a region that is too small for the overlap limit.
const maxSearchSteps = 20_000

// reduceOverlap is a local search. It also takes moves that gain nothing, which
// lead out of the dead ends of greedy placement, so it suits only cells without data.
func (l *Layout) reduceOverlap() {
	for stepCount, previousCount := 0, -1; stepCount > previousCount; {
		previousCount = stepCount
		for _, cell := range l.cells {
			for _, source := range slices.Clone(cell.members) {
				l.scoreNodes(cell, source)
				if source.penalty == 0 {
					continue
				}
				stepCount++
				if stepCount > maxSearchSteps {
					return
				}
				// Skipping moves at random keeps a cell from undoing each of its own.
				target := l.chooseNode(cell, source, anyLoad)
				if target != nil && target.penalty < source.penalty+l.random.IntN(2) {
					moveReplica(cell, source, target)
				}
			}
		}
	}
}
