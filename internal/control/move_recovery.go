package control

import (
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/status"
)

// recoverMoves returns a canceled placeholder for each move that routingMap
// announces. Its source then either reports the real move, which replaces the
// placeholder, or says whether the span has left.
func recoverMoves(routingMap *routing.Map) (moves []*cellindexv1.Move) {
	for route := range routingMap.Routes() {
		if route.MoveDestination == 0 {
			continue
		}
		move := newRecoveredMove(ownership.Move{
			ID:          newMoveID(),
			Span:        route.Span,
			Source:      route.Cell,
			Destination: route.MoveDestination,
			Epoch:       route.Epoch + 1,
		})
		move.CancelReason = "the control cell was lost before the move started"
		moves = append(moves, move)
	}
	return moves
}

// adoptReportedMoves adds the moves that an earlier control cell has ordered. Each
// replaces the running moves that overlap it, which its source can never start.
func adoptReportedMoves(moves []*cellindexv1.Move, cells []*status.CellView) []*cellindexv1.Move {
	for _, cell := range cells {
		for _, outgoing := range cell.Leader.GetCell().GetOutgoingMoves() {
			order, err := ownership.ParseMove(outgoing.Move)
			if err != nil || !cell.Status.Serving || findMove(moves, order.ID) != nil {
				continue
			}
			moves = slices.DeleteFunc(moves, func(move *cellindexv1.Move) bool { return isMoving(move, order.Span) })
			moves = append(moves, newRecoveredMove(order))
		}
	}
	return moves
}

func newRecoveredMove(order ownership.Move) *cellindexv1.Move {
	return &cellindexv1.Move{
		Id:             order.ID,
		State:          cellindexv1.Move_COPYING,
		Span:           order.Span.Proto(),
		Source:         order.Source.String(),
		Destination:    order.Destination.String(),
		Epoch:          uint64(order.Epoch),
		BytesPerSecond: order.BytesPerSecond,
		Reason:         "ordered by an earlier control cell",
		StartTime:      timestamppb.Now(),
	}
}
