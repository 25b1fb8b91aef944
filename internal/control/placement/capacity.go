package placement

import (
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/vokara/cellindex/internal/base/routing"
)

// CheckCapacity fails unless the accepting nodes can host the present cells and
// addedCellCount more, also after the loss of any one rack.
func (l *Layout) CheckCapacity(addedCellCount int) error {
	// capacities is indexed by domain ID.
	capacity, capacities, zoneByRack := 0, make([]int, len(l.domainIDs)), map[int]int{}
	for _, node := range l.nodes {
		if node.Accepting {
			capacity += node.MaxReplicaCount
			for _, id := range node.domainIDs {
				capacities[id] += node.MaxReplicaCount
			}
			zoneByRack[node.domainIDs[routing.RackLevel]] = node.domainIDs[routing.ZoneLevel]
		}
	}
	zones := slices.Compact(slices.Sorted(maps.Values(zoneByRack)))
	maxCellCount, remedy := capacity/l.replicaCount, "add nodes first"
	for rack := range zoneByRack {
		maxCellCount = min(maxCellCount, (capacity-capacities[rack])/l.replicaCount)
	}
	if l.topology.FindOuterDataLevel() == routing.ZoneLevel {
		for rack, rackZone := range zoneByRack {
			// The replicas of a rack that is a whole zone wait for its return.
			lostCapacity := capacities[rack] % capacities[rackZone]
			fittingCount := sort.Search(maxCellCount, func(count int) bool {
				replicaCount := 0
				for _, zone := range zones {
					zoneCapacity := capacities[zone]
					if zone == rackZone {
						zoneCapacity -= lostCapacity
					}
					replicaCount += min(zoneCapacity, (count+1)*l.minoritySize)
				}
				return replicaCount < (count+1)*l.replicaCount
			})
			if fittingCount < maxCellCount {
				maxCellCount, remedy = fittingCount, "add or start nodes in the smallest zone first"
			}
		}
	}
	if cellCount := len(l.cells) + addedCellCount; cellCount > maxCellCount {
		return fmt.Errorf("the region would have %d cells, and the memory and cores of its nodes suffice for %d "+
			"after the loss of a rack; %s", cellCount, maxCellCount, remedy)
	}
	return nil
}
