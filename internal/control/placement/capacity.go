package placement

import (
	"fmt"
	"slices"
)

// CheckCapacity fails unless the accepting nodes can host the present cells and
// addedCellCount more, also after the loss of any one rack.
func (l *Layout) CheckCapacity(addedCellCount int) error {
	capacity, rackCapacities := 0, make([]int, l.rackCount+1)
	for _, node := range l.nodes {
		if node.Accepting {
			capacity += node.MaxReplicaCount
			rackCapacities[node.rackID] += node.MaxReplicaCount
		}
	}
	cellCount, maxCellCount := len(l.cells)+addedCellCount, (capacity-slices.Max(rackCapacities))/l.replicaCount
	if cellCount > maxCellCount {
		return fmt.Errorf("the region would have %d cells, and the memory and cores of its nodes suffice for %d "+
			"after the loss of a rack; add nodes first", cellCount, maxCellCount)
	}
	return nil
}
