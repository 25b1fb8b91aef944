package control

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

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
type order struct {
	cell    *status.CellView
	request *peerpb.ChangeCellRequest
}

// sendOrders sends orders concurrently and returns the first failure. A reconciler
// need not retry, because the next round derives the same order again.
func (r *region) sendOrders(ctx context.Context, orders []order) error {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentOrders)
	for _, next := range orders {
		request := next.request
		request.RegionId, request.CellId = r.routingMap.RegionID(), uint32(next.cell.ID)
		request.ControlEpoch = r.controlEpoch()
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, orderTimeout)
			defer cancel()
			_, err := peer.CallLeader(ctx, r.caller, r.findTarget(next.cell),
				func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.CellDescriptor, error) {
					return peerpb.NewNodeServiceClient(connection).ChangeCell(ctx, request)
				},
			)
			return err
		})
	}
	return calls.Wait()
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
			fence := &peerpb.ChangeCellRequest_FenceControlEpoch_{
				FenceControlEpoch: &peerpb.ChangeCellRequest_FenceControlEpoch{},
			}
			orders = append(orders, order{cell, &peerpb.ChangeCellRequest{Change: fence}})
		}
	}
	return r.sendOrders(ctx, orders)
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
