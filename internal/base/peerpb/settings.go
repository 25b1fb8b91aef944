package peerpb

import "github.com/vokara/cellindex/internal/base/routing"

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
