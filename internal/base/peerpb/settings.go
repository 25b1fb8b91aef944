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
func ListDrainedNodes(state *ControlState, routingMap *routing.Map) []routing.Node {
	if len(state.ExcludedNodes) == 0 {
		return nil
	}
	isDrained := FindNodeRoles(state, routingMap).IsDrained
	return slices.DeleteFunc(routingMap.Nodes(), func(node routing.Node) bool { return !isDrained[node.Name] })
}

// FindNodeRoles returns the roles that state records. A control-only node that still hosts a data cell has none.
func FindNodeRoles(state *ControlState, routingMap *routing.Map) routing.NodeRoles {
	roles := routing.NodeRoles{IsControlOnly: map[string]bool{}, IsDrained: map[string]bool{}}
	for _, name := range ListControlOnlyNodes(state, routingMap) {
		roles.IsControlOnly[name] = true
	}
	for _, name := range state.ExcludedNodes {
		_, roles.IsDrained[name] = routingMap.Node(name)
	}
	for _, cell := range routingMap.Cells() {
		for _, name := range cell.Nodes {
			delete(roles.IsDrained, name)
			if cell.ID != routing.ControlCell {
				delete(roles.IsControlOnly, name)
			}
		}
	}
	return roles
}
