package control

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	operatorReason = "requested by an operator"
	// Operators may run one move per node, and at least minRunningMoveLimit.
	minRunningMoveLimit = 32
)

// MoveService implements cellindexv1.MoveServiceServer.
type MoveService struct {
	cellindexv1.UnimplementedMoveServiceServer
	Controller *Controller
}

// MoveBucket implements cellindexv1.MoveServiceServer.
func (s MoveService) MoveBucket(
	ctx context.Context, request *cellindexv1.MoveBucketRequest,
) (*cellindexv1.Move, error) {
	if request.Account == "" || request.Bucket == "" {
		return nil, grpcstatus.Errorf(codes.InvalidArgument, "account is %q and bucket is %q, expected both to be set",
			request.Account, request.Bucket)
	}
	if request.BytesPerSecond < 0 {
		return nil, grpcstatus.Errorf(codes.InvalidArgument, "bytes_per_second is %d, expected at least 0",
			request.BytesPerSecond)
	}
	return runCommand(ctx, s.Controller, func(ctx context.Context, l *leader) (*cellindexv1.Move, error) {
		key := l.routingMap.Hasher().Key(request.Account, request.Bucket)
		span := l.routingMap.FindPartition(routing.Position{Key: key, ObjectKey: request.GetKey()}).Span
		if span.IsPartial() && request.Key == nil {
			return nil, newRefusal("the bucket is split; select one of its partitions by an object key", nil)
		}
		requested, _ := routing.ParseCellID(request.Destination)
		running := findRunningMove(l.state.Moves, span)
		if running != nil && (request.Destination == "" || requested.String() == running.Destination) {
			return running, nil
		}
		if err := l.mover.checkRunningMoveLimit(); err != nil {
			return nil, err
		}
		move := &cellindexv1.Move{
			Span: span.Proto(), Account: request.Account, Bucket: request.Bucket,
			Destination: request.Destination, BytesPerSecond: request.BytesPerSecond, Reason: operatorReason,
		}
		return move, l.mover.startMove(ctx, move)
	})
}

func (m *mover) checkRunningMoveLimit() error {
	if count := m.countRunningMoves(); count >= max(minRunningMoveLimit, m.routingMap.NodeCount()) {
		return newRefusal(fmt.Sprintf("the region runs its limit of %d moves", count), nil)
	}
	return nil
}

// GetMove implements cellindexv1.MoveServiceServer.
func (s MoveService) GetMove(_ context.Context, request *cellindexv1.GetMoveRequest) (*cellindexv1.Move, error) {
	published, err := s.Controller.loadSnapshot()
	if err != nil {
		return nil, err
	}
	return requireMove(published.state, request.Id)
}

// ListMoves implements cellindexv1.MoveServiceServer.
func (s MoveService) ListMoves(context.Context, *cellindexv1.ListMovesRequest) (*cellindexv1.ListMovesResponse, error) {
	published, err := s.Controller.loadSnapshot()
	return &cellindexv1.ListMovesResponse{Moves: published.state.GetMoves()}, err
}

// CancelMove implements cellindexv1.MoveServiceServer.
func (s MoveService) CancelMove(
	ctx context.Context, request *cellindexv1.CancelMoveRequest,
) (*cellindexv1.Move, error) {
	return runCommand(ctx, s.Controller, func(ctx context.Context, l *leader) (*cellindexv1.Move, error) {
		err := l.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
			if move := findMove(state.Moves, request.Id); move != nil && isMoveRunning(move) {
				move.CancelReason = cmp.Or(move.CancelReason, operatorReason)
			}
		})
		if err != nil {
			return nil, err
		}
		return requireMove(l.state, request.Id)
	})
}

func requireMove(state *peerpb.ControlState, id string) (*cellindexv1.Move, error) {
	if move := findMove(state.Moves, id); move != nil {
		return move, nil
	}
	return nil, grpcstatus.Errorf(codes.NotFound, "no running or recent move has the ID %q", id)
}
