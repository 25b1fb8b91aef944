package bootstrap

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// choosePlacement returns the placement of an interrupted call, or a new one. That of
// placeCells depends on the cores and memory of the nodes, which may have changed since.
func choosePlacement(request *cellindexv1.InitializeRegionRequest, nodes []*peerpb.NodeReport) ([]routing.Cell, error) {
	for _, node := range nodes {
		var cells []routing.Cell
		for _, stored := range node.InitialPlacement.GetCells() {
			cells = append(cells, routing.Cell{ID: routing.CellID(stored.Id), Nodes: stored.Nodes})
		}
		if cells != nil {
			return cells, nil
		}
	}
	return placeCells(nodes, int(request.CellCount), int(request.ReplicaCount))
}

// encodePlacement numbers the cells consecutively, as placeCells does. A restore then gives them its own IDs.
func encodePlacement(routingMap *routing.Map) *peerpb.InitialPlacement {
	placement := &peerpb.InitialPlacement{}
	for i, cell := range routingMap.Cells() {
		placement.Cells = append(placement.Cells, &cellindexv1.RoutingCell{Id: uint32(i), Nodes: cell.Nodes})
	}
	return placement
}
