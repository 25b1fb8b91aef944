package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/balancer"
)

// MaxCellCount is the largest number of data cells in a region.
const MaxCellCount = 16384

func changesCells(operation *cellindexv1.Operation) bool {
	return isRunning(operation) && len(operation.Cells) > 0
}

func (l *leader) startCellAddition(ctx context.Context, operation *cellindexv1.Operation, cellCount int) error {
	existingCount := len(l.routingMap.DataCells())
	if limit := MaxCellCount - existingCount; cellCount < 1 || cellCount > limit {
		return grpcstatus.Errorf(codes.InvalidArgument, "cell count is %d, expected 1 to %d", cellCount, limit)
	}
	var totalBytes uint64
	for _, cell := range l.cells {
		totalBytes += cell.Status.DiskBytes
	}
	layout := l.newPlanner().dataLayout
	var pending []*cellindexv1.RoutingCell
	for id := l.state.NextCellId; len(pending) < cellCount; id++ {
		nodes, err := layout.PlaceCell(routing.CellID(id), int64(totalBytes)/int64(existingCount+cellCount))
		if err != nil {
			return newRefusal(err.Error(), nil)
		}
		pending = append(pending, &cellindexv1.RoutingCell{Id: id, Nodes: nodes})
		operation.Cells = append(operation.Cells, routing.CellID(id).String())
	}
	return l.commitCellOperation(ctx, operation, pending)
}

func (l *leader) startCellRemoval(ctx context.Context, operation *cellindexv1.Operation, names []string) error {
	for _, name := range names {
		cell, err := l.findDataCell(name)
		if err != nil {
			return err
		}
		if !cell.Status.Serving {
			return newRefusal(fmt.Sprintf("%s is not serving, so its buckets cannot be moved", cell.ID), nil)
		}
		operation.Cells = unite(operation.Cells, []string{cell.Status.Id})
	}
	if removedCount, limit := len(operation.Cells), len(l.routingMap.DataCells())-1; removedCount < 1 || removedCount > limit {
		return newRefusal(fmt.Sprintf("request names %d cells, expected 1 to %d, since one cell must remain", removedCount, limit), nil)
	}
	return l.commitCellOperation(ctx, operation, nil)
}

func (l *leader) commitCellOperation(ctx context.Context, operation *cellindexv1.Operation, pending []*cellindexv1.RoutingCell) error {
	if index := slices.IndexFunc(l.state.Operations, changesCells); index >= 0 {
		return newRefusal(l.state.Operations[index].Id+" must finish first", nil)
	}
	operation.TotalCount = uint32(len(operation.Cells))
	if !isRunning(operation) {
		return nil
	}
	return l.update(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		addOperation(state, operation)
		state.PendingCells = pending
		state.NextCellId += uint32(len(pending))
	})
}

// advanceCellOperations starts the moves that fill new cells or empty leaving ones.
func advanceCellOperations(ctx context.Context, l *leader) error {
	index := slices.IndexFunc(l.state.Operations, changesCells)
	if index < 0 {
		return nil
	}
	operation := l.state.Operations[index]
	var cells, leavingCells []routing.CellID
	for _, name := range operation.Cells {
		id, err := routing.ParseCellID(name)
		if err != nil {
			return err
		}
		cells = append(cells, id)
	}
	planMove, isDone := (*balancer.SpanPlanner).PlanFill, (*balancer.SpanPlanner).IsFilled
	if operation.Kind == cellindexv1.Operation_REMOVE_CELLS {
		planMove, isDone, leavingCells = (*balancer.SpanPlanner).PlanEvacuation, (*balancer.SpanPlanner).IsEmpty, cells
	}

	planner := balancer.NewSpanPlanner(l.routingMap, leavingCells, func(id routing.CellID) bool { return l.canMoveSpans(l.findCell(id)) })
	slotCount, doneCount := l.countFreeMoveSlots(), 0
	for _, id := range cells {
		if isDone(planner, id) && l.canMoveSpans(l.findCell(id)) {
			doneCount++
		} else if slotCount <= 0 {
			continue
		} else if move, found := planMove(planner, id); found {
			slotCount--
			err := l.startMove(ctx, &cellindexv1.Move{Span: move.Span.Proto(), Destination: move.Destination.String(), Reason: operation.Id})
			if errors.Is(err, errNotLeading) {
				return err
			} else if err != nil {
				l.obstacles[id.String()] = []string{grpcstatus.Convert(err).Message()}
			}
		}
	}
	return l.update(ctx, func(state *peerpb.ControlState, change *routing.Change) {
		state.Operations[index].DoneCount = uint32(doneCount)
		if doneCount == len(cells) {
			state.Operations[index].State, change.RemovedCells = cellindexv1.Operation_SUCCEEDED, leavingCells
		}
	})
}
