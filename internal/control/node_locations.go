package control

import (
	"context"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// recordLocations publishes the racks and zones with which nodes have restarted. Status reports the refused ones.
func (r *region) recordLocations(ctx context.Context) error {
	changedNodes := status.PlanLocations(r.routingMap, r.state, r.reports).ChangedNodes
	for _, node := range changedNodes {
		r.Logger.Info("changing the location of a node", "name", node.Name, "rack", node.Rack, "zone", node.Zone)
	}
	if len(changedNodes) == 0 {
		return nil
	}
	return r.updateState(ctx, func(_ *peerpb.ControlState, change *routing.Change) { change.SetNodes = changedNodes })
}
