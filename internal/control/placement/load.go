package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// The peak load of a node is its predicted utilization after the loss of the rack from
// which it could inherit the most leaderships.
const (
	// A node above maxPeakLoad is overloaded.
	maxPeakLoad = 1.0
	// Up to acceptablePeakLoad, replica counts decide between nodes. The gap to
	// maxPeakLoad keeps the two kinds of moves from undoing each other.
	acceptablePeakLoad = 0.8
	// A replica leaves an overloaded node if it causes minLoadShare of the peak load, and
	// the destination stays below maxDestinationShare of that load.
	minLoadShare        = 0.1
	maxDestinationShare = 0.75
)

// Work is the CPU demand of a cell, in reference cores.
type Work struct {
	// Leader is what the leader does in addition to Voter, which every voter does.
	Leader, Voter float64
}

// Total returns the work of the leader's node.
func (w Work) Total() float64 { return w.Leader + w.Voter }

// getPeakLoad assumes that the node also leads a further cell with addedWork.
func (n *nodeState) getPeakLoad(addedWork Work) float64 {
	if !n.isPeakWorkCurrent && n.Cost > 0 {
		n.peakWork, n.isPeakWorkCurrent = n.sumPeakWork(), true
	}
	return n.Cost * (n.peakWork + addedWork.Total())
}

func (n *nodeState) sumPeakWork() float64 {
	var present, maxInherited float64
	inheritedByRack := map[int]float64{}
	for _, cell := range n.cells {
		present += cell.Work.Voter
		index := slices.IndexFunc(cell.members, func(member *nodeState) bool { return member.Name == cell.Leader })
		if index < 0 || cell.members[index] == n {
			present += cell.Work.Leader
			continue
		}
		rackID := cell.members[index].rackID
		inheritedByRack[rackID] += cell.Work.Leader
		maxInherited = max(maxInherited, inheritedByRack[rackID])
	}
	return present + maxInherited
}

// ListOverloadedNodes returns the nodes that would saturate after the loss of a rack, worst first.
func (l *Layout) ListOverloadedNodes() (names []string) {
	compareLoads := func(a, b *nodeState) int { return cmp.Compare(b.getPeakLoad(Work{}), a.getPeakLoad(Work{})) }
	for _, node := range slices.SortedStableFunc(slices.Values(l.nodes), compareLoads) {
		if node.getPeakLoad(Work{}) > maxPeakLoad {
			names = append(names, node.Name)
		}
	}
	return names
}

// ReduceLoad moves the busiest replica of a node for which a clearly less loaded node exists.
func (l *Layout) ReduceLoad(node string) (move ReplicaMove, found bool) {
	source := l.nodesByName[node]
	sourceLoad := source.getPeakLoad(Work{})
	compareWork := func(a, b *cellState) int { return cmp.Compare(b.Work.Total(), a.Work.Total()) }
	for _, cell := range slices.SortedStableFunc(slices.Values(source.cells), compareWork) {
		if cell.Pinned || source.Cost*cell.Work.Total() < minLoadShare*sourceLoad {
			continue
		}
		target := l.chooseNode(cell, source, nodeCriteria{math.MaxInt, maxDestinationShare * sourceLoad, 0})
		if target != nil && target.penalty <= source.penalty {
			moveReplica(cell, source, target)
			return ReplicaMove{cell.ID, source.Name, target.Name}, true
		}
	}
	return ReplicaMove{}, false
}

// PlaceBusyCell is PlaceCell on the nodes that have the most headroom for work.
func (l *Layout) PlaceBusyCell(id routing.CellID, sizeBytes int64, work Work) ([]string, error) {
	return l.placeCell(
		CellPlacement{ID: id, SizeBytes: sizeBytes, Work: work},
		nodeCriteria{math.MaxInt, math.Inf(1), 0},
	)
}

// PinCell keeps ReduceLoad and FindRebalance from moving the replicas of a cell, if it exists.
func (l *Layout) PinCell(id routing.CellID) {
	if cell := l.cellsByID[id]; cell != nil {
		cell.Pinned = true
	}
}
