package control

import (
	"cmp"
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
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

// MaxCellCount is the largest number of data cells in a region.
const MaxCellCount = 16384

// resizer adds and removes cells.
type resizer struct {
	*region
	mover        *mover
	blockReasons blockReasons
	// failedDiskNodes are the sorted nodes that the pending cells avoid.
	failedDiskNodes []string
	// failedCreation is this leader's last attempt to create a cell, if that has failed.
	failedCreation creationAttempt
}

// resizeCells takes the next steps of the running addition or removal.
func (r *resizer) resizeCells(ctx context.Context) error {
	r.blockReasons = blockReasons{}
	return runSteps(ctx, r.createPendingCells, r.advanceCellOperations, r.removeUnusedCells, r.deleteRemovedCells)
}

func changesCells(operation *cellindexv1.Operation) bool {
	return isRunning(operation) && len(operation.Cells) > 0
}

func (r *resizer) startCellAddition(ctx context.Context, operation *cellindexv1.Operation, cellCount int) error {
	existingCount := len(r.routingMap.DataCells())
	if limit := MaxCellCount - existingCount; cellCount < 1 || cellCount > limit {
		return grpcstatus.Errorf(codes.InvalidArgument, "cell count is %d, expected 1 to %d", cellCount, limit)
	}
	var totalBytes uint64
	for _, cell := range r.cells {
		totalBytes += cell.Status.DiskBytes
	}
	layout := r.newPlanner().dataLayout
	if err := layout.CheckCapacity(cellCount); err != nil {
		return newRefusal(err.Error(), nil)
	}
	var pending []*cellindexv1.RoutingCell
	for id := r.state.NextCellId; len(pending) < cellCount; id++ {
		nodes, err := layout.PlaceCell(routing.CellID(id), int64(totalBytes)/int64(existingCount+cellCount))
		if err != nil {
			return newRefusal(err.Error(), nil)
		}
		pending = append(pending, &cellindexv1.RoutingCell{Id: id, Nodes: nodes})
	}
	return r.commitCellAddition(ctx, operation, pending...)
}

func (r *resizer) commitCellAddition(
	ctx context.Context, operation *cellindexv1.Operation, pending ...*cellindexv1.RoutingCell,
) error {
	for _, cell := range pending {
		operation.Cells = append(operation.Cells, routing.CellID(cell.Id).String())
	}
	return r.commitCellOperation(ctx, operation, func(state *peerpb.ControlState) {
		state.PendingCells = append(state.PendingCells, pending...)
		state.NextCellId += uint32(len(pending))
	})
}

func (r *resizer) startCellRemoval(
	ctx context.Context, operation *cellindexv1.Operation, request *cellindexv1.StartOperationRequest,
) error {
	for _, name := range request.Cells {
		cell, err := r.findDataCell(name)
		if err != nil {
			return err
		}
		if !cell.Status.Serving {
			return newRefusal(fmt.Sprintf("%s is not serving, so its buckets cannot be moved", cell.ID), nil)
		}
		operation.Cells = union(operation.Cells, []string{cell.Status.Id})
	}
	removedCount, limit := len(operation.Cells), len(r.routingMap.DataCells())-1
	if removedCount < 1 || removedCount > limit {
		return newRefusal(
			fmt.Sprintf("request names %d cells, expected 1 to %d, since one cell must remain", removedCount, limit),
			nil,
		)
	}
	cells := r.newPlanner().dataLayout.Cells()
	operation.ExposureBefore = placement.MeasureExposure(r.routingMap, cells)
	isLeaving := func(cell placement.CellPlacement) bool { return containsSorted(operation.Cells, cell.ID.String()) }
	operation.ExposureAfter = placement.MeasureExposure(r.routingMap, slices.DeleteFunc(cells, isLeaving))
	withdrawal := describeCellWithdrawal(r.region, operation.Cells)
	if err := withdrawal.checkConfirmation(operation, request.ConfirmedCount); err != nil {
		return err
	}
	return r.commitCellOperation(ctx, operation, func(state *peerpb.ControlState) {
		withdrawal.addToState(state, operation)
	})
}

func (r *resizer) commitCellOperation(
	ctx context.Context, operation *cellindexv1.Operation, edit func(*peerpb.ControlState),
) error {
	// The balancer's operations run in parallel. An operator's runs alone, and replaces them.
	index := slices.IndexFunc(r.state.Operations, changesCells)
	if index >= 0 && r.state.Operations[index].Bucket == "" {
		return newRefusal(r.state.Operations[index].Id+" must finish first", nil)
	}
	operation.TotalCount = uint32(len(operation.Cells))
	if !isRunning(operation) {
		return nil
	}
	return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		for _, other := range state.Operations {
			if changesCells(other) && operation.Bucket == "" {
				cancelOperation(state, other)
			}
		}
		addOperation(state, operation)
		edit(state)
	})
}

// advanceCellOperations starts the moves that fill new cells or empty leaving ones.
func (r *resizer) advanceCellOperations(ctx context.Context) error {
	var steps []step
	for _, operation := range r.state.Operations {
		if changesCells(operation) {
			steps = append(steps, func(ctx context.Context) error { return r.advanceCellOperation(ctx, operation) })
		}
	}
	return runSteps(ctx, steps...)
}

func (r *resizer) advanceCellOperation(ctx context.Context, operation *cellindexv1.Operation) error {
	var cells, leavingCells []routing.CellID
	for _, name := range operation.Cells {
		id, err := routing.ParseCellID(name)
		if err != nil {
			return err
		}
		cells = append(cells, id)
	}
	if operation.Bucket != "" {
		return r.fillDedicatedCell(ctx, operation, cells[0])
	}
	planMove, isDone := (*balancer.SpanPlanner).PlanFill, (*balancer.SpanPlanner).IsFilled
	if operation.Kind == cellindexv1.Operation_REMOVE_CELLS {
		planMove, isDone, leavingCells = (*balancer.SpanPlanner).PlanEvacuation, (*balancer.SpanPlanner).IsEmpty, cells
	}

	planner := balancer.NewSpanPlanner(r.routingMap, leavingCells, func(id routing.CellID) bool {
		// A move to a cell that lacks a voter would wait, although another cell could take the span.
		cell, isCandidate := r.findCell(id), leavingCells != nil && !slices.Contains(leavingCells, id)
		return r.canMoveSpans(cell) && (!isCandidate || cell.CountLackingVoters() == 0)
	})
	slotCount, doneCount := r.mover.countFreeMoveSlots(), 0
	for _, id := range cells {
		if isDone(planner, id) && r.canMoveSpans(r.findCell(id)) {
			if report := r.findCell(id).Leader.GetCell(); leavingCells != nil && report.GetOwnershipBackupPending() {
				r.blockReasons[id.String()] = []string{fmt.Sprintf("the backup of %v lacks the end of its log: %s",
					id, cmp.Or(report.GetBackup().GetProblem(), "its upload is pending"))}
				continue
			}
			doneCount++
		} else if slotCount <= 0 {
			continue
		} else if move, found := planMove(planner, id); found {
			slotCount--
			err := r.mover.startMove(
				ctx,
				&cellindexv1.Move{
					Span:        move.Span.Proto(),
					Destination: move.Destination.String(),
					Reason:      operation.Id,
				},
			)
			if errors.Is(err, errNotLeading) {
				return err
			} else if err != nil {
				r.blockReasons[id.String()] = []string{grpcstatus.Convert(err).Message()}
			}
		} else if r.findCell(id) != nil {
			r.blockReasons[id.String()] = r.explainBlockedCell(r.findCell(id))
		}
	}
	return r.updateState(ctx, func(state *peerpb.ControlState, change *routing.Change) {
		updated := findOperation(state.Operations, operation.Id)
		updated.DoneCount = uint32(doneCount)
		if doneCount == len(cells) {
			updated.State, change.RemovedCells = cellindexv1.Operation_SUCCEEDED, leavingCells
		}
	})
}

// explainBlockedCell returns what a cell for which no move can start waits for, except for a move that advances.
func (r *resizer) explainBlockedCell(cell *status.CellView) (reasons []string) {
	switch {
	case !cell.Status.Serving:
		return []string{cell.Status.Id + " is not serving"}
	case r.disputingCells[cell.ID]:
		return []string{cell.Status.Id + " takes part in a dispute about a span"}
	case r.canMoveSpans(cell):
		return []string{cell.Status.Id + " waits for another cell that is healthy and takes part in no move"}
	}
	for _, move := range r.state.Moves {
		if isMovingSpanOf(move, cell) && move.WaitReason != "" {
			reasons = append(reasons, move.Id+" waits: "+move.WaitReason)
		}
	}
	for _, incoming := range cell.Leader.GetCell().GetIncomingMoves() {
		if source := r.findCell(routing.CellID(incoming.Source)); source != nil && !source.Status.Serving {
			reasons = append(reasons, fmt.Sprintf("%s waits for %v, which is not serving", incoming.Id, source.ID))
		}
	}
	return reasons
}
