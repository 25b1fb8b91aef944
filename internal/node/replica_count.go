package node

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// predictReplicaCount returns the number of replicas that the node will host, or 0 if that is unknown.
func (n *Node) predictReplicaCount() int {
	current := n.maps.Current()
	if current == nil {
		return int(n.initialReplicaCount.Load())
	}
	return predictReplicaCountFromMap(current, n.self.Name)
}

// predictReplicaCountFromMap assumes that the balancer fills a node to at least the mean.
func predictReplicaCountFromMap(routingMap *routing.Map, nodeName string) int {
	ownCount, totalCount := 0, 0
	for _, cell := range routingMap.DataCells() {
		totalCount += len(cell.Nodes)
		if slices.Contains(cell.Nodes, nodeName) {
			ownCount++
		}
	}
	return max(ownCount, totalCount/max(routingMap.NodeCount(), 1), 1)
}
