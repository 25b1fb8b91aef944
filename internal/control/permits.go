package control

import (
	"context"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// reservations maps each node that may be stopped at any time to the operation
// that permits it.
type reservations map[string]*cellindexv1.Operation

func newReservations(operations ...*cellindexv1.Operation) reservations {
	reserved := reservations{}
	for _, operation := range operations {
		if isRunning(operation) && permitsStop(operation.Kind) {
			for _, node := range operation.Nodes {
				reserved[node] = operation
			}
		}
	}
	return reserved
}

func permitsStop(kind cellindexv1.Operation_Kind) bool {
	return kind == cellindexv1.Operation_MAINTENANCE || kind == cellindexv1.Operation_REMOVE
}

// listPermits returns the permits that cell must hold.
func (r reservations) listPermits(cell *status.CellView) (permits []*peerpb.Permit) {
	for _, member := range cell.Status.Replicas {
		operation := r[member.Node]
		if operation == nil {
			continue
		}
		if permit := findPermit(permits, operation.Id); permit == nil {
			permits = append(permits, &peerpb.Permit{OperationId: operation.Id, Nodes: []string{member.Node}})
		} else if !slices.Contains(permit.Nodes, member.Node) {
			permit.Nodes = append(permit.Nodes, member.Node)
		}
	}
	return permits
}

func findPermit(permits []*peerpb.Permit, operationID string) *peerpb.Permit {
	for _, permit := range permits {
		if permit.OperationId == operationID {
			return permit
		}
	}
	return nil
}

// acquirePermits has every affected cell commit a permit for operation. It runs before operation is
// committed: if it fails or this leader crashes, the permits belong to no operation, and
// reconcilePermits releases them.
func (g *guard) acquirePermits(ctx context.Context, operation *cellindexv1.Operation) error {
	var grants, releases []order
	requested := newReservations(operation)
	for _, cell := range g.cells {
		for _, permit := range requested.listPermits(cell) {
			grants = append(grants, newGrantOrder(cell, permit))
			releases = append(releases, newReleaseOrder(cell, operation.Id))
		}
	}
	err := g.sendOrders(ctx, grants)
	if err != nil {
		if releaseErr := g.sendOrders(ctx, releases); releaseErr != nil {
			g.Logger.Warn("a refused operation's permits remain until the next round",
				"operation", operation.Id, "error", releaseErr)
		}
	}
	return err
}

// reconcilePermits makes each cell's permits match the running operations, so
// that a grant that arrives after its release does not last.
func (g *guard) reconcilePermits(ctx context.Context) error {
	var orders []order
	reserved := g.listReservations()
	for _, cell := range g.cells {
		if !cell.Status.Serving {
			continue
		}
		expected, actual := reserved.listPermits(cell), cell.Descriptor.Permits
		for _, permit := range actual {
			if findPermit(expected, permit.OperationId) == nil {
				orders = append(orders, newReleaseOrder(cell, permit.OperationId))
			}
		}
		for _, permit := range expected {
			if !slices.ContainsFunc(actual, permit.EqualVT) {
				orders = append(orders, newGrantOrder(cell, permit))
			}
		}
	}
	return g.sendOrders(ctx, orders)
}

// commitRelease commits an edit that ends reservations, and releases their permits
// so that the next command can follow at once.
func (g *guard) commitRelease(ctx context.Context, edit func(*peerpb.ControlState)) error {
	err := g.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		previousNodes := listAnonymouslyReservedNodes(state)
		edit(state)
		addAnonymousClaim(state, subtract(previousNodes, listAnonymouslyReservedNodes(state)))
	})
	if err != nil {
		return err
	}
	if err := g.reconcilePermits(ctx); err != nil {
		g.Logger.Warn("released permits remain until the next round", "error", err)
	}
	return nil
}
