package bootstrap

import (
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control"
	"github.com/vokara/cellindex/internal/control/placement"
)

// placeCells returns the control cell and cellCount data cells, each with its
// preferred leader first.
func placeCells(nodes []*peerpb.NodeReport, cellCount, replicaCount int) ([]routing.Cell, error) {
	var dataNodes, controlOnlyNodes []placement.Node
	for _, node := range nodes {
		if candidate := (placement.Node{Name: node.Name, Rack: node.Rack, Accepting: true}); node.ControlOnly {
			controlOnlyNodes = append(controlOnlyNodes, candidate)
		} else {
			dataNodes = append(dataNodes, candidate)
		}
	}
	dataCells, err := placement.PlaceRegion(dataNodes, cellCount, replicaCount)
	if err != nil {
		return nil, fmt.Errorf("place cells of %d replicas on %d data nodes, which must span at least 3 racks: %w", replicaCount, len(dataNodes), err)
	}
	controlNodes, err := placement.NewLayout(controlOnlyNodes, nil, control.ReplicaCount).PlaceCell(routing.ControlCell, 0)
	if err != nil {
		// The control-only nodes are too few, or share a rack.
		controlNodes, err = placement.NewLayout(append(controlOnlyNodes, dataNodes...), dataCells, control.ReplicaCount).PlaceCell(routing.ControlCell, 0)
	}
	cells := []routing.Cell{{ID: routing.ControlCell, Nodes: controlNodes}}
	for _, placed := range dataCells {
		cells = append(cells, routing.Cell{ID: placed.ID, Nodes: placed.Nodes})
	}
	return cells, err
}
