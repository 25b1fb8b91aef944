package gossip

import (
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// nodeRoles names the nodes on which no data cell may depend for its restart.
type nodeRoles struct {
	isControlOnly map[string]bool
	// isDrained has the nodes that hold no replica and receive none, so that an operator may stop them.
	isDrained map[string]bool
}

func findNodeRoles(routingMap *routing.Map) nodeRoles {
	roles := nodeRoles{isControlOnly: map[string]bool{}, isDrained: map[string]bool{}}
	if routingMap == nil {
		return roles
	}
	settings := peerpb.ReadSettings(routingMap.ControlBackup())
	for _, name := range peerpb.ListControlOnlyNodes(settings, routingMap) {
		roles.isControlOnly[name] = true
	}
	for _, node := range peerpb.ListDrainedNodes(settings, routingMap) {
		roles.isDrained[node.Name] = true
	}
	for _, cell := range routingMap.DataCells() {
		for _, name := range cell.Nodes {
			delete(roles.isControlOnly, name)
		}
	}
	return roles
}
