package control

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	grpcstatus "google.golang.org/grpc/status"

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
	for _, node := range cell.ListPossibleNodes() {
		operation := r[node]
		if operation == nil {
			continue
		}
		if permit := findPermit(permits, operation.Id); permit == nil {
			permits = append(permits, &peerpb.Permit{OperationId: operation.Id, Nodes: []string{node}})
		} else {
			permit.Nodes = append(permit.Nodes, node)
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
//
// These grants expect no descriptor, because a cell checks each against its current members, and
// a wave could otherwise not begin while any of its cells replaces a replica.
func (g *guard) acquirePermits(ctx context.Context, operation *cellindexv1.Operation) error {
	var grants, releases []order
	requested := newReservations(operation)
	for _, cell := range g.cells {
		for _, permit := range requested.listPermits(cell) {
			grants = append(grants, newGrantOrder(cell, permit))
		}
	}
	descriptors, refusals := make([]*peerpb.CellDescriptor, len(grants)), make([]error, len(grants))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentOrders)
	for index, grant := range grants {
		calls.Go(func() error {
			descriptors[index], refusals[index] = g.changeCell(ctx, grant)
			return refusals[index]
		})
	}
	refusal := calls.Wait()
	// A later leader can have granted the same permits, so only descriptors that predate it may be expected.
	if err := g.confirmLeadership(ctx); err != nil {
		return err
	}
	for index, grant := range grants {
		if refusals[index] == nil {
			g.expectedDescriptors[grant.cell.ID] = newDescriptorVersion(descriptors[index])
			releases = append(releases, newReleaseOrder(grant.cell, operation.Id))
		}
	}
	if refusal == nil {
		return nil
	}
	if err := g.sendOrders(ctx, releases); err != nil {
		g.Logger.Warn("a refused operation's permits remain until the next round",
			"operation", operation.Id, "error", err)
	}
	return newRefusal("a cell did not grant its permit: "+grpcstatus.Convert(refusal).Message(), nil)
}

// reconcilePermits makes each cell's permits match the running operations, so
// that a grant that arrives after its release does not last.
func (g *guard) reconcilePermits(ctx context.Context) error {
	return g.sendOrders(ctx, g.listPermitOrders())
}

func (g *guard) listPermitOrders() (orders []order) {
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
	return orders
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
	for attemptCount := 1; ; attemptCount++ {
		results := g.sendEachOrder(ctx, g.listPermitOrders())
		if attemptCount == maxCheckAttemptCount || !slices.ContainsFunc(results, isOutdatedOrder) {
			err = cmp.Or(results...)
			break
		}
		if err = g.refreshObservation(ctx); err != nil {
			break
		}
	}
	if err != nil {
		g.Logger.Warn("released permits remain until the next round", "error", err)
	}
	return nil
}
