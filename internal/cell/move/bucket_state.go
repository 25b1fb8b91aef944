package move

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// maxExchangeCallCount bounds the cells that one SendBucketState asks.
const maxExchangeCallCount = 8

// exchangeHedgeDelay is far above the duration of an exchange in a healthy region.
const exchangeHedgeDelay = 500 * time.Millisecond

// maxExchangeDuration leaves the end of an attempt to its caller's context.
const maxExchangeDuration = time.Hour

// ExchangeBucketState implements peerpb.TransferServiceServer. A follower forwards the request, because the link
// between two leaders can be the only broken one.
func (s *Service) ExchangeBucketState(
	ctx context.Context, request *peerpb.ExchangeBucketStateRequest,
) (*peerpb.BucketStateResult, error) {
	position, err := parsePosition(request.RoutingKey, request.ObjectKey)
	if err != nil {
		return nil, err
	}
	if s.config.FindLeader != nil && !request.IsForwarded {
		if leader := s.config.FindLeader(routing.CellID(request.Cell)); leader != nil {
			request.IsForwarded = true
			nodes := []routing.Node{{Name: leader.Node, Address: leader.Address}}
			return s.sendExchange(ctx, peer.Target{Cell: routing.CellID(request.Cell), Nodes: nodes,
				AttemptTimeout: maxExchangeDuration, MaxAttemptCount: 1}, request)
		}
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
//
// The first search waits for a slow commit until ctx ends. While it is late, searches with short attempts look for
// another leader and another owner.
func (s *Service) SendBucketState(
	ctx context.Context, position routing.Position, state *peerpb.BucketState,
) (*peerpb.BucketStateResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedgeResults := make(chan *peerpb.BucketStateResult, 2)
	for _, skippedCount := range [...]int{0, 1} {
		go func() {
			for concurrent.Sleep(ctx, exchangeHedgeDelay) {
				result, err := s.searchOwner(ctx, position, state, skippedCount, callAttemptTimeout)
				if err == nil {
					hedgeResults <- result
					cancel()
				}
			}
		}()
	}
	result, err := s.searchOwner(ctx, position, state, 0, maxExchangeDuration)
	if err != nil && len(hedgeResults) > 0 {
		return <-hedgeResults, nil
	}
	return result, err
}

// searchOwner asks the mapped cell and the destination of its move, without the first skippedCount of them, and
// the cells to which they redirect.
func (s *Service) searchOwner(
	ctx context.Context, position routing.Position, state *peerpb.BucketState,
	skippedCount int, attemptTimeout time.Duration,
) (*peerpb.BucketStateResult, error) {
	routingMap := s.config.GetMap()
	if routingMap == nil {
		return nil, errNoRoutingMap
	}
	route := routingMap.Lookup(position)
	candidates := []*cellindexv1.Redirect{{Cell: uint32(route.Cell)}}
	if route.MoveDestination != routing.ControlCell {
		candidates = append(candidates, &cellindexv1.Redirect{Cell: uint32(route.MoveDestination)})
	}
	candidates, lastErr := candidates[skippedCount:], errNoOtherOwner
	for i := 0; i < min(len(candidates), maxExchangeCallCount); i++ {
		target := peer.TargetIn(routingMap, routing.CellID(candidates[i].Cell))
		target.AttemptTimeout, target.MaxAttemptCount = attemptTimeout, len(target.Nodes)
		result, err := s.sendExchange(ctx, target, &peerpb.ExchangeBucketStateRequest{
			Cell: candidates[i].Cell, RoutingKey: position.Key[:], ObjectKey: position.ObjectKey, State: state,
			HandoffProof: candidates[i].Proof,
		})
		if lastErr = err; err == nil {
			return result, nil
		}
		if redirect := cellindexv1.AsError(err).GetRedirect(); redirect != nil {
			candidates = slices.Insert(candidates, i+1, redirect)
		}
	}
	return nil, lastErr
}

var errNoOtherOwner = errors.New("the partition has no move")

func (s *Service) sendExchange(
	ctx context.Context, target peer.Target, request *peerpb.ExchangeBucketStateRequest,
) (*peerpb.BucketStateResult, error) {
	return peer.CallLeader(ctx, s.config.Caller, target,
		func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.BucketStateResult, error) {
			return peerpb.NewTransferServiceClient(connection).ExchangeBucketState(ctx, request)
		})
}
