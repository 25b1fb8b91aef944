package placement

import (
	"math"
	"slices"
)

// maxPartnerShare is the share of the nodes in other domains with which a large node may have
// a cell in common. Repairs and hot cells need the others to stay within the overlap limit.
const maxPartnerShare = 0.75

// assignWeights sets each node's relative share of the replicas of cellCount cells. It is
// the square root of the node's cores, which leaves large nodes the headroom for hot cells.
func (l *Layout) assignWeights(cellCount int) {
	isUnused := func(node *nodeState) bool { return !node.Accepting && len(node.cells) == 0 }
	hosts := slices.DeleteFunc(slices.Clone(l.nodes), isUnused)
	lowestCoreCount, domains := math.Inf(1), map[int]bool{}
	outerLevel := l.topology.FindOuterDataLevel()
	for _, node := range hosts {
		lowestCoreCount, domains[node.domainIDs[outerLevel]] = min(lowestCoreCount, node.CoreCount), true
	}
	partnerCount := float64(len(hosts)) * (1 - 1/float64(len(domains)))
	meanPartnerShare := float64(cellCount*l.replicaCount*(l.replicaCount-1)) / float64(len(hosts)) / partnerCount
	maxWeight := math.Inf(1)
	if l.minoritySize == 1 {
		maxWeight = maxPartnerShare / meanPartnerShare
	}
	for _, node := range l.nodes {
		node.weight = max(1, min(math.Sqrt(node.CoreCount/lowestCoreCount), maxWeight))
		if node.weight > 1 {
			node.fillOffset = (l.random.Float64() - 0.5) / node.weight
		}
	}
}

// getFill returns the node's replicas per unit of weight, with addedCount more of them.
func (n *nodeState) getFill(addedCount int) float64 {
	return float64(len(n.cells)+addedCount) / n.weight
}
