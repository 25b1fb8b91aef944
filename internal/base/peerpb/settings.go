package peerpb

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// MinReplicaCount is the lowest valid ControlState.ReplicaCount.
const MinReplicaCount = 3

// ReadSettings decodes the control backup of a routing map for readers that can work
// without it. The result is empty if the backup is absent or malformed.
func ReadSettings(controlBackup []byte) *ControlState {
	state := &ControlState{}
	if err := state.UnmarshalVT(controlBackup); err != nil {
		return &ControlState{}
	}
	return state
}

// ListControlOnlyNodes returns those that state records. Until it records any, it returns the
// members of the control cell, which can include data nodes.
func ListControlOnlyNodes(state *ControlState, routingMap *routing.Map) []string {
	if state.ControlOnlyNodes != nil {
		return state.ControlOnlyNodes.Names
	}
	controlCell, _ := routingMap.Cell(routing.ControlCell)
	return controlCell.Nodes
}

// ListDrainedNodes returns the nodes that hold no replica and receive none, so that an operator may stop them.
func ListDrainedNodes(state *ControlState, routingMap *routing.Map) (drainedNodes []routing.Node) {
	cells := routingMap.Cells()
	for _, name := range state.ExcludedNodes {
		hostsCell := func(cell routing.Cell) bool { return slices.Contains(cell.Nodes, name) }
		if node, isFound := routingMap.Node(name); isFound && !slices.ContainsFunc(cells, hostsCell) {
			drainedNodes = append(drainedNodes, node)
		}
	}
	return drainedNodes
}
