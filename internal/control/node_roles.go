package control

import (
	"context"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// recordNodeRoles publishes the control-only nodes, for which a restarting node does not wait.
func (r *region) recordNodeRoles(ctx context.Context) error {
	observed := &peerpb.NodeSet{Names: r.listControlOnlyNodes()}
	return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) { state.ControlOnlyNodes = observed })
}

// listControlOnlyNodes returns sorted names. A silent node keeps its recorded role.
func (r *region) listControlOnlyNodes() (names []string) {
	recorded := peerpb.ListControlOnlyNodes(r.state, r.routingMap)
	for _, node := range r.routingMap.Nodes() {
		report := r.reports[node.Name]
		if report.GetControlOnly() || (report == nil && slices.Contains(recorded, node.Name)) {
			names = union(names, []string{node.Name})
		}
	}
	return names
}
