package move

import (
	"context"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// maxExchangeCallCount bounds the cells that one SendBucketState asks.
const maxExchangeCallCount = 8

// ExchangeBucketState implements peerpb.TransferServiceServer.
func (s *Service) ExchangeBucketState(
	ctx context.Context, request *peerpb.ExchangeBucketStateRequest,
) (*peerpb.BucketStateResult, error) {
	position, err := parsePosition(request.RoutingKey, request.ObjectKey)
	if err != nil {
		return nil, err
	}
	return handleAsLeader(ctx, s, request.Cell, func(ctx context.Context, t *term) (*peerpb.BucketStateResult, error) {
		state, _ := t.leader.Ownership()
		move, found := state.FindIncoming(position)
		if found && ownership.CheckProof(move, request.HandoffProof) == nil {
			if err := t.leader.Transitions.Activate(move, request.HandoffProof).Wait(ctx); err != nil {
				return nil, err
			}
		}
		return t.leader.Partitions.ExchangeBucketState(ctx, position, request.State)
	})
}

// SendBucketState calls ExchangeBucketState on the owner of position. Like a client, it follows
// redirects, and so needs neither the control cell nor a current routing map.
func (s *Service) SendBucketState(
	ctx context.Context, position routing.Position, state *peerpb.BucketState,
) (result *peerpb.BucketStateResult, err error) {
	routingMap := s.config.GetMap()
	if routingMap == nil {
		return nil, errNoRoutingMap
	}
	route := routingMap.Lookup(position)
	candidates := []*cellindexv1.Redirect{{Cell: uint32(route.Cell)}}
	if route.MoveDestination != routing.ControlCell {
		candidates = append(candidates, &cellindexv1.Redirect{Cell: uint32(route.MoveDestination)})
	}
	for i := 0; i < min(len(candidates), maxExchangeCallCount); i++ {
		request := &peerpb.ExchangeBucketStateRequest{
			Cell: candidates[i].Cell, RoutingKey: position.Key[:], ObjectKey: position.ObjectKey, State: state,
			HandoffProof: candidates[i].Proof,
		}
		result, err = callLeader(ctx, s.config, routing.CellID(request.Cell),
			func(ctx context.Context, owner peerpb.TransferServiceClient) (*peerpb.BucketStateResult, error) {
				return owner.ExchangeBucketState(ctx, request)
			},
		)
		if err == nil {
			break
		}
		if redirect := cellindexv1.AsError(err).GetRedirect(); redirect != nil {
			candidates = slices.Insert(candidates, i+1, redirect)
		}
	}
	return result, err
}
