package control

import (
	"context"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// recordNodeRoles publishes the control-only nodes, for which a restarting node does not wait.
// A silent node keeps its recorded role.
func (r *region) recordNodeRoles(ctx context.Context) error {
	recorded, observed := peerpb.ListControlOnlyNodes(r.state, r.routingMap), &peerpb.NodeSet{}
	for _, node := range r.routingMap.Nodes() {
		report := r.reports[node.Name]
		if report.GetControlOnly() || (report == nil && slices.Contains(recorded, node.Name)) {
			observed.Names = union(observed.Names, []string{node.Name})
		}
	}
	return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) { state.ControlOnlyNodes = observed })
}
