package control

import (
	"context"
	"errors"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// Invariant: the routing map lists for each cell every node that is a member, or that an order in flight
// can make one. The guard therefore knows all cells on a node, also those that are down.

// recordTargets adds the destinations of orders to the routing map. It must succeed before they are sent.
func (r *region) recordTargets(ctx context.Context, orders []order) error {
	return r.updateState(ctx, func(_ *peerpb.ControlState, change *routing.Change) {
		for _, next := range orders {
			target := next.request.GetReplaceMember().GetTarget().GetNode()
			if target == "" {
				continue
			}
			r.orderedTargets[next.cell.ID] = target
			if recorded, _ := r.routingMap.Cell(next.cell.ID); !slices.Contains(recorded.Nodes, target) {
				recorded.Nodes = append(slices.Clip(recorded.Nodes), target)
				change.SetCells = append(change.SetCells, recorded)
			}
		}
	})
}

// recordMemberships copies each serving cell's members into the routing map. Learners are included, so that
// clients know a node before it can lead. A node leaves only after the cell has invalidated the orders in flight.
func (r *region) recordMemberships(ctx context.Context) error {
	var changed, shrunk []routing.Cell
	var fences []order
	for _, cell := range r.cells {
		recorded, found := r.routingMap.Cell(cell.ID)
		observed := routing.Cell{ID: cell.ID, Nodes: r.listMembersAndTarget(cell)}
		switch {
		case !found || !cell.Status.Serving || slices.Equal(recorded.Nodes, observed.Nodes):
		case len(subtract(recorded.Nodes, slices.Sorted(slices.Values(observed.Nodes)))) == 0:
			changed = append(changed, observed)
		default:
			shrunk, fences = append(shrunk, observed), append(fences, newFenceOrder(cell))
		}
	}
	var fenceErr error
	for index, err := range r.sendEachOrder(ctx, fences) {
		if err == nil {
			changed = append(changed, shrunk[index])
		} else if !isOutdatedOrder(err) {
			fenceErr = err
		}
	}
	return errors.Join(fenceErr,
		r.updateState(ctx, func(_ *peerpb.ControlState, change *routing.Change) { change.SetCells = changed }))
}

// listMembersAndTarget returns the distinct nodes of cell's members and of its ordered target that are in the map.
func (r *region) listMembersAndTarget(cell *status.CellView) (nodes []string) {
	addNode := func(name string) {
		if _, found := r.routingMap.Node(name); found && !slices.Contains(nodes, name) {
			nodes = append(nodes, name)
		}
	}
	for _, member := range cell.Status.Replicas {
		addNode(member.Node)
	}
	addNode(r.orderedTargets[cell.ID])
	return nodes
}
