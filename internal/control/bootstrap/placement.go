package bootstrap

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/capacity"
	"github.com/vokara/cellindex/internal/control/placement"
)

// placeCells returns the control cell and cellCount data cells, each with its
// preferred leader first.
func placeCells(nodes []*peerpb.NodeReport, cellCount, replicaCount int) ([]routing.Cell, error) {
	var located []routing.Node
	for _, node := range nodes {
		located = append(located, node.ToRoutingNode())
	}
	if err := placement.CheckLocations(located); err != nil {
		return nil, err
	}
	dataNodes, controlOnlyNodes := describeNodes(nodes)
	dataCells, err := placement.PlaceRegion(dataNodes, cellCount, replicaCount)
	if err != nil {
		return nil, fmt.Errorf("place cells of %d replicas on %d data nodes, which must span at least 3 racks: %w",
			replicaCount, len(dataNodes), err)
	}
	controlCell := placement.CellPlacement{ID: routing.ControlCell}
	// Data nodes take the voters for which the control-only nodes are too few, or share a failure domain.
	for _, acceptsDataNodes := range []bool{false, true} {
		for i := range dataNodes {
			dataNodes[i].Accepting = acceptsDataNodes
		}
		placed := append([]placement.CellPlacement{controlCell}, dataCells...)
		layout := placement.NewLayout(slices.Concat(controlOnlyNodes, dataNodes), placed, replicaCount)
		for err = nil; err == nil && len(controlCell.Nodes) < replicaCount; controlCell = layout.Cells()[0] {
			_, err = layout.Replace(routing.ControlCell, "")
		}
	}
	if err != nil {
		return nil, err
	}
	cells := []routing.Cell{{ID: routing.ControlCell, Nodes: controlCell.Nodes}}
	for _, placed := range dataCells {
		cells = append(cells, routing.Cell{ID: placed.ID, Nodes: placed.Nodes})
	}
	return cells, placement.CheckRestart(slices.Concat(controlOnlyNodes, dataNodes), cells)
}

func describeNodes(nodes []*peerpb.NodeReport) (dataNodes, controlOnlyNodes []placement.Node) {
	reports := map[string]*peerpb.NodeReport{}
	for _, node := range nodes {
		reports[node.Name] = node
	}
	replicaLimits, coreCounts := capacity.GetReplicaLimits(reports), capacity.GetCoreCounts(reports)
	for _, report := range nodes {
		node := placement.Node{
			Name:            report.Name,
			Rack:            report.Rack,
			Zone:            report.Zone,
			IsControlOnly:   report.ControlOnly,
			Accepting:       true,
			MaxReplicaCount: replicaLimits[report.Name],
			CoreCount:       coreCounts[report.Name],
		}
		if report.ControlOnly {
			controlOnlyNodes = append(controlOnlyNodes, node)
		} else {
			dataNodes = append(dataNodes, node)
		}
	}
	return dataNodes, controlOnlyNodes
}
