package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// announcementTimeout keeps a node that cannot store maps from blocking moves.
	announcementTimeout = 10 * time.Second
	maxEndedMoveCount   = 64
)

// mover starts the moves of spans between cells, and records their outcomes.
type mover struct{ *region }

func isMoveRunning(move *cellindexv1.Move) bool {
	return move.State != cellindexv1.Move_SUCCEEDED && move.State != cellindexv1.Move_CANCELED
}

// isMoving reports whether move is running and overlaps span.
func isMoving(move *cellindexv1.Move, span routing.Span) bool {
	moved, err := routing.ParseSpan(move.Span)
	return err == nil && isMoveRunning(move) && moved.Overlaps(span)
}

// findMove returns nil for an unknown ID.
func findMove(moves []*cellindexv1.Move, id string) *cellindexv1.Move {
	for _, move := range moves {
		if move.Id == id {
			return move
		}
	}
	return nil
}

// findRunningMove returns a running move that overlaps span, or nil.
func findRunningMove(moves []*cellindexv1.Move, span routing.Span) *cellindexv1.Move {
	for _, move := range moves {
		if isMoving(move, span) {
			return move
		}
	}
	return nil
}

// advanceMoves orders announced moves, and copies their outcomes into the map. The
// two cells complete a move by themselves, so nothing here is urgent.
func (m *mover) advanceMoves(ctx context.Context) error {
	moves := adoptReportedMoves(m.state.CloneVT().Moves, m.cells)
	routes := make([][]routing.Route, len(moves))
	var calls errgroup.Group
	for i, move := range moves {
		if !isMoveRunning(move) || m.isAnnouncing(move) {
			continue
		}
		if move.State == cellindexv1.Move_ANNOUNCING && move.CancelReason == "" {
			backupErr := m.observeForBackup().CheckBackupListsCell(move.Destination, m.backedUpMap.Load())
			if err := cmp.Or(m.mapQuorumErr, backupErr); err != nil {
				move.WaitReason = err.Error()
				continue
			}
		}
		calls.Go(func() (err error) {
			routes[i], err = m.reconcileMove(ctx, move)
			return err
		})
	}
	return errors.Join(calls.Wait(), m.updateState(ctx, func(state *peerpb.ControlState, change *routing.Change) {
		state.Moves, change.SetRoutes = forgetOldMoves(moves, m.state.Moves), slices.Concat(routes...)
	}))
}

// isAnnouncing reports whether a reachable node may still lack the map that names the destination.
func (m *mover) isAnnouncing(move *cellindexv1.Move) bool {
	if move.State != cellindexv1.Move_ANNOUNCING || time.Since(move.StartTime.AsTime()).Abs() > announcementTimeout {
		return false
	}
	for _, report := range m.reports {
		if routing.ParseVersion(report.RoutingMapVersion).Compare(m.routingMap.Version()) < 0 {
			return true
		}
	}
	return false
}

// reconcileMove updates move from its source. If that ends it, it returns the new routes.
func (m *mover) reconcileMove(ctx context.Context, move *cellindexv1.Move) ([]routing.Route, error) {
	order, err := parseMoveOrder(move)
	if source := m.findCell(order.Source); err != nil || source == nil || !source.Status.Serving {
		return nil, err
	}
	sendRequest := func(ctx context.Context, source peerpb.TransferServiceClient) (*peerpb.TransferStatus, error) {
		return source.ReconcileMove(ctx, &peerpb.ReconcileMoveRequest{
			Move: order.Proto(), CancelReason: move.CancelReason, RelievesLoad: move.RelievesLoad,
		})
	}
	transfer, err := callDataCell(ctx, m.region, order.Source, sendRequest)
	if err != nil {
		return nil, err
	}
	move.WaitReason = transfer.WaitReason
	switch transfer.State {
	case peerpb.TransferStatus_FINISHED:
		move.State, move.CancelReason = cellindexv1.Move_SUCCEEDED, ""
		move.CopiedRecordCount = max(move.CopiedRecordCount, move.RecordCount)
	case peerpb.TransferStatus_CANCELED:
		move.State, move.CancelReason = cellindexv1.Move_CANCELED, transfer.CancelReason
	default:
		move.State, move.CopiedRecordCount = cellindexv1.Move_COPYING, cmp.Or(
			transfer.CopiedKeyCount, move.CopiedRecordCount,
		)
		if transfer.Phase != ownership.Copying {
			move.State = cellindexv1.Move_CUTTING_OVER
		}
		return nil, nil
	}
	move.EndTime = timestamppb.Now()
	m.Logger.Info("move has ended", "move", order, "state", move.State, "cancel_reason", move.CancelReason)
	return m.listMoveRoutes(order, move.State), nil
}

// listMoveRoutes returns the routes of the span of order for a move in state.
func (m *mover) listMoveRoutes(order ownership.Move, state cellindexv1.Move_State) (routes []routing.Route) {
	for route := range m.routingMap.RoutesIn(order.Span) {
		switch {
		case route.Epoch >= order.Epoch:
			continue
		case state == cellindexv1.Move_SUCCEEDED:
			route = routing.Route{Span: route.Span, Cell: order.Destination, Epoch: order.Epoch}
		case state == cellindexv1.Move_CANCELED:
			route.MoveDestination = 0
		default:
			route.MoveDestination = order.Destination
		}
		routes = append(routes, route)
	}
	return routes
}

// forgetOldMoves drops the moves that ended first, beyond maxEndedMoveCount. It needs no clock, because it puts
// those that have ended since previous at the end.
func forgetOldMoves(moves, previous []*cellindexv1.Move) []*cellindexv1.Move {
	hasJustEnded := func(move *cellindexv1.Move) bool {
		if isMoveRunning(move) {
			return false
		}
		earlier := findMove(previous, move.Id)
		return earlier == nil || isMoveRunning(earlier)
	}
	last := slices.DeleteFunc(slices.Clone(moves), func(move *cellindexv1.Move) bool { return !hasJustEnded(move) })
	moves = append(slices.DeleteFunc(slices.Clone(moves), hasJustEnded), last...)
	ended := slices.DeleteFunc(slices.Clone(moves), isMoveRunning)
	forgotten := ended[:max(0, len(ended)-maxEndedMoveCount)]
	return slices.DeleteFunc(moves, func(move *cellindexv1.Move) bool { return slices.Contains(forgotten, move) })
}

func parseMoveOrder(move *cellindexv1.Move) (ownership.Move, error) {
	order := ownership.Move{ID: move.Id, Epoch: routing.Epoch(move.Epoch), BytesPerSecond: move.BytesPerSecond}
	var spanErr, sourceErr, destinationErr error
	order.Span, spanErr = routing.ParseSpan(move.Span)
	order.Source, sourceErr = routing.ParseCellID(move.Source)
	order.Destination, destinationErr = routing.ParseCellID(move.Destination)
	return order, errors.Join(spanErr, sourceErr, destinationErr)
}

func (m *mover) countRunningMoves() (moveCount int) {
	for _, move := range m.state.Moves {
		if isMoveRunning(move) {
			moveCount++
		}
	}
	return moveCount
}

// isMoveAdvancing is false for a move that waits for one of its own cells, and so holds no slot. A cause
// that stops every announced move frees none, because all that began meanwhile would then run at once.
func (r *region) isMoveAdvancing(move *cellindexv1.Move) bool {
	if !isMoveRunning(move) {
		return false
	}
	id, _ := routing.ParseCellID(move.Source)
	source := r.findCell(id)
	isWaiting := source == nil || !source.Status.Serving ||
		(move.State != cellindexv1.Move_ANNOUNCING && move.WaitReason != "")
	return !isWaiting || time.Since(move.StartTime.AsTime()).Abs() < stalledCopyTimeout
}

func (r *region) countAdvancingMoves(moves []*cellindexv1.Move) (moveCount int) {
	for _, move := range moves {
		if r.isMoveAdvancing(move) {
			moveCount++
		}
	}
	return moveCount
}

// countFreeMoveSlots returns how many more moves may start. Moves get what the
// replacements leave, and never delay one.
func (m *mover) countFreeMoveSlots() int {
	if m.isPaused() {
		return 0
	}
	budget := m.newCopyBudget()
	return budget.limit - budget.runningCount - m.countAdvancingMoves(m.state.Moves)
}
