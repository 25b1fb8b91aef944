package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const (
	// orderTimeout outlasts an election.
	orderTimeout        = 3 * time.Second
	maxConcurrentOrders = 256
)

// order is a change that one cell is asked to commit.
//
// An order can arrive at any later time, as from a leader that was paused. It therefore names the descriptor
// from which it was derived, and the cell refuses it after any other change. Every order of a later leader is one.
type order struct {
	cell    *status.CellView
	request *peerpb.ChangeCellRequest
}

// sendOrders returns the first failure of sendEachOrder. A reconciler need not
// retry, because the next round derives the same order again.
func (r *region) sendOrders(ctx context.Context, orders []order) error {
	return cmp.Or(slices.DeleteFunc(r.sendEachOrder(ctx, orders), isOutdatedOrder)...)
}

// isOutdatedOrder reports whether err only says that the cell has changed since the observation.
func isOutdatedOrder(err error) bool { return grpcstatus.Code(err) == codes.OutOfRange }

// sendEachOrder returns the result of each order. Cells receive theirs concurrently, and each in sequence.
func (r *region) sendEachOrder(ctx context.Context, orders []order) []error {
	results, indexesByCell := make([]error, len(orders)), map[routing.CellID][]int{}
	for index, next := range orders {
		indexesByCell[next.cell.ID] = append(indexesByCell[next.cell.ID], index)
	}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentOrders)
	for _, indexes := range indexesByCell {
		calls.Go(func() error {
			for _, index := range indexes {
				results[index] = r.sendOrder(ctx, orders[index])
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return results
}

func (r *region) sendOrder(ctx context.Context, next order) error {
	expected := r.expectedDescriptors[next.cell.ID]
	next.request.ExpectedDescriptor = expected.CloneVT()
	result, err := r.changeCell(ctx, next)
	if result.GetVersion() > expected.Version && next.request.GetTransferLeadership() == nil {
		expected.Version++ // That version differs from the expected one only by this order.
	}
	return err
}

// changeCell sends next with the ExpectedDescriptor that it has.
func (r *region) changeCell(ctx context.Context, next order) (*peerpb.CellDescriptor, error) {
	request := next.request
	request.RegionId, request.CellId = r.routingMap.RegionID(), uint32(next.cell.ID)
	request.ControlEpoch = r.controlEpoch()
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	return peer.CallLeader(ctx, r.caller, r.findTarget(next.cell),
		func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.CellDescriptor, error) {
			return peerpb.NewNodeServiceClient(connection).ChangeCell(ctx, request)
		},
	)
}

// findTarget uses the cell's observed members, which the map may not list yet.
func (r *region) findTarget(cell *status.CellView) peer.Target {
	target := peer.Target{Cell: cell.ID, AttemptTimeout: orderTimeout}
	for _, name := range cell.Status.Voters {
		if node, found := r.routingMap.Node(name); found && r.reports[name] != nil {
			target.Nodes = append(target.Nodes, node)
		}
	}
	return target
}

// fenceCells makes every cell refuse orders from the control cell that this one replaced.
func (r *region) fenceCells(ctx context.Context) error {
	var orders []order
	for _, cell := range r.cells {
		if r.controlEpoch() > max(cell.Descriptor.GetControlEpoch(), 1) && cell.Status.Serving {
			orders = append(orders, newFenceOrder(cell))
		}
	}
	return r.sendOrders(ctx, orders)
}

// newFenceOrder changes no member. Like any order, it invalidates those that are in flight.
func newFenceOrder(cell *status.CellView) order {
	return order{cell, &peerpb.ChangeCellRequest{Change: &peerpb.ChangeCellRequest_FenceControlEpoch_{
		FenceControlEpoch: &peerpb.ChangeCellRequest_FenceControlEpoch{},
	}}}
}

func newReplaceOrder(cell *status.CellView, oldReplicaID uint64, target routing.Node) order {
	return order{cell, &peerpb.ChangeCellRequest{Change: &peerpb.ChangeCellRequest_ReplaceMember_{
		ReplaceMember: &peerpb.ChangeCellRequest_ReplaceMember{
			OldReplicaId: oldReplicaID,
			Target:       &peerpb.Member{Node: target.Name, Rack: target.Rack, Address: target.Address},
		},
	}}}
}

func newCancelReplacementOrder(cell *status.CellView) order {
	return order{cell, &peerpb.ChangeCellRequest{Change: &peerpb.ChangeCellRequest_CancelReplacement_{
		CancelReplacement: &peerpb.ChangeCellRequest_CancelReplacement{},
	}}}
}

func newGrantOrder(cell *status.CellView, permit *peerpb.Permit) order {
	return order{cell, &peerpb.ChangeCellRequest{Change: &peerpb.ChangeCellRequest_GrantPermit{GrantPermit: permit}}}
}

func newReleaseOrder(cell *status.CellView, operationID string) order {
	return order{cell, &peerpb.ChangeCellRequest{Change: &peerpb.ChangeCellRequest_ReleasePermit_{
		ReleasePermit: &peerpb.ChangeCellRequest_ReleasePermit{OperationId: operationID},
	}}}
}

func newTransferOrder(cell *status.CellView, node string) order {
	voters := cell.Descriptor.ListVoters()
	index := slices.IndexFunc(voters, func(voter *peerpb.Member) bool { return voter.Node == node })
	replicaID := voters[index].ReplicaId
	return order{cell, &peerpb.ChangeCellRequest{Change: &peerpb.ChangeCellRequest_TransferLeadership_{
		TransferLeadership: &peerpb.ChangeCellRequest_TransferLeadership{ReplicaId: replicaID},
	}}}
}
