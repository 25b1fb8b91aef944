package move

import (
	"cmp"
	"context"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// maxExchangeCallCount bounds the cells that one SendBucketState asks.
const maxExchangeCallCount = 8

// exchangeHedgeDelay is far above the duration of an exchange in a healthy region.
const exchangeHedgeDelay = 500 * time.Millisecond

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
//
// The first attempt waits for a slow commit. If it is late, others look for another leader and another owner.
func (s *Service) SendBucketState(
	ctx context.Context, position routing.Position, state *peerpb.BucketState,
) (*peerpb.BucketStateResult, error) {
	routingMap := s.config.GetMap()
	if routingMap == nil {
		return nil, errNoRoutingMap
	}
	route := routingMap.Lookup(position)
	cells := []routing.CellID{route.Cell}
	if route.MoveDestination != routing.ControlCell {
		cells = append(cells, route.MoveDestination)
	}
	type reply struct {
		result *peerpb.BucketStateResult
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, pendingCount := make(chan reply, 3), 0
	startSearch := func(cells []routing.CellID, attemptTimeout time.Duration) {
		pendingCount++
		go func() {
			result, err := s.searchOwner(ctx, position, state, cells, attemptTimeout)
			replies <- reply{result, err}
		}()
	}
	startSearch(cells, leaderCallTimeout)
	hedge := time.NewTimer(exchangeHedgeDelay)
	defer hedge.Stop()
	var firstErr error
	for pendingCount > 0 {
		select {
		case received := <-replies:
			if pendingCount--; received.err == nil {
				return received.result, nil
			}
			firstErr = cmp.Or(firstErr, received.err)
		case <-hedge.C:
			if startSearch(cells, callAttemptTimeout); len(cells) > 1 {
				startSearch(cells[1:], callAttemptTimeout)
			}
		}
	}
	return nil, firstErr
}

// searchOwner asks cells in turn, and those to which they redirect.
func (s *Service) searchOwner(
	ctx context.Context, position routing.Position, state *peerpb.BucketState,
	cells []routing.CellID, attemptTimeout time.Duration,
) (result *peerpb.BucketStateResult, err error) {
	var candidates []*cellindexv1.Redirect
	for _, id := range cells {
		candidates = append(candidates, &cellindexv1.Redirect{Cell: uint32(id)})
	}
	for i := 0; i < min(len(candidates), maxExchangeCallCount); i++ {
		request := &peerpb.ExchangeBucketStateRequest{
			Cell: candidates[i].Cell, RoutingKey: position.Key[:], ObjectKey: position.ObjectKey, State: state,
			HandoffProof: candidates[i].Proof,
		}
		result, err = callLeaderWithTimeout(ctx, s.config, routing.CellID(request.Cell), attemptTimeout,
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
