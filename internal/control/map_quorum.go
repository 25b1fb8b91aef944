package control

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// checkMapQuorum fails if a recovery could run on nodes that all lack routingMap. It would
// then miss the cells and moves that the map announces. A node in unknownNodes does not
// count, because it may have stored the fence of such a recovery before the map.
func checkMapQuorum(routingMap *routing.Map, reports status.Reports, unknownNodes []string) error {
	controlCell, _ := routingMap.Cell(routing.ControlCell)
	missingCount, missingOtherCount := 0, 0
	for _, node := range routingMap.Nodes() {
		report := reports[node.Name]
		if routing.ParseVersion(report.GetRoutingMapVersion()) == routingMap.Version() &&
			!report.GetRoutingMapUnsaved() && !slices.Contains(unknownNodes, node.Name) {
			continue
		}
		missingCount++
		if !slices.Contains(controlCell.Nodes, node.Name) {
			missingOtherCount++
		}
	}
	nodeCount := routingMap.NodeCount()
	canRecoverCell := 2*missingCount > nodeCount
	canRecoverControl := 2*missingOtherCount > nodeCount-len(controlCell.Nodes) && missingCount >= MinReplicaCount
	if canRecoverCell || canRecoverControl {
		return fmt.Errorf("%d of %d nodes have not stored routing map %s, so a recovery could miss the change: "+
			"start, reconnect or remove them", missingCount, nodeCount, routingMap.Version())
	}
	return nil
}
