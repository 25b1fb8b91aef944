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
		if excess := l.getJoinPenalty(sharedCount); excess > 0 {
			l.penalized = append(l.penalized, other.members...)
			for _, node := range other.members {
				node.penalty += excess
			}
		}
	})
}

// getJoinPenalty returns the excess overlap of two cells that share one node more than sharedCount.
func (l *Layout) getJoinPenalty(sharedCount int) int {
	return max(0, sharedCount+1-l.minoritySize)
}

// ReplicaMove moves the replica of a cell between two nodes.
type ReplicaMove struct {
	Cell     routing.CellID
	From, To string
}

// MarkRecentCopy keeps FindRebalance from copying a replica again, except to break up a majority.
func (l *Layout) MarkRecentCopy(id routing.CellID, node string) {
	if cell := l.cellsByID[id]; cell != nil {
		cell.recentMembers = append(cell.recentMembers, l.nodesByName[node])
	}
}

// FindRebalance moves one replica between accepting nodes, and reports whether
// any move is an improvement. A move breaks up a majority in one domain, reduces excess overlap,
// or evens out the fill of the nodes without adding overlap, so repeated calls come to an end.
func (l *Layout) FindRebalance() (move ReplicaMove, found bool) {
	if move, found = l.BreakUpMajority(); found {
		return move, true
	}
	sources := slices.DeleteFunc(slices.Clone(l.nodes), func(node *nodeState) bool { return !node.Accepting })
	slices.SortStableFunc(sources, func(a, b *nodeState) int { return cmp.Compare(b.getFill(0), a.getFill(0)) })
	emptiestNodes := l.listEmptiestNodes(sources)
	for _, source := range sources {
		for _, hosted := range source.listCellsByWork() {
			if target := l.findBetterNode(hosted, source, emptiestNodes); target != nil {
				moveReplica(hosted, source, target)
				return ReplicaMove{hosted.ID, source.Name, target.Name}, true
			}
		}
	}
	return ReplicaMove{}, false
}

// listEmptiestNodes returns, for each outermost domain, the one of nodes with the lowest fill. The lowest is first.
func (l *Layout) listEmptiestNodes(nodes []*nodeState) []*nodeState {
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b *nodeState) int {
		return cmp.Compare(a.getFill(1), b.getFill(1))
	})
	level, isListed := l.topology.FindOuterDataLevel(), make([]bool, len(l.domainIDs))
	return slices.DeleteFunc(nodes, func(node *nodeState) bool {
		isDuplicate := isListed[node.domainIDs[level]]
		isListed[node.domainIDs[level]] = true
		return isDuplicate
	})
}

// hasEmptierDomain spares the search of all nodes for the replicas of a small zone, which no other zone may take.
func (l *Layout) hasEmptierDomain(cell *cellState, source *nodeState, emptiestNodes []*nodeState) bool {
	for _, node := range emptiestNodes {
		if !l.isDomainFull(cell, source, node, cell.protectedLevels[0]) {
			return source.getFill(0) > node.getFill(1)
		}
	}
	return false
}

func (l *Layout) findBetterNode(cell *cellState, source *nodeState, emptiestNodes []*nodeState) *nodeState {
	if cell.Pinned || slices.Contains(cell.recentMembers, source) {
		return nil
	}
	if l.hasEmptierDomain(cell, source, emptiestNodes) {
		// A large node's share of the replicas must not fill a disk of the usual size.
		spareBytes := min(source.FreeBytes, int64(len(source.cells))*cell.SizeBytes)
		target := l.chooseNode(cell, source, nodeCriteria{fillLimit: source.getFill(0), minFreeBytes: spareBytes})
		if target != nil && target.penalty <= source.penalty {
			return target
		}
	}
	l.scoreNodes(cell, source)
	if source.penalty > 0 {
		target := l.chooseNode(cell, source, nodeCriteria{fillLimit: source.getFill(2)})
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
