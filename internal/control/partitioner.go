package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// partitioner splits and merges the partitions of buckets.
//
// An operation stores only its boundaries. Each round derives the next step from the routing map, which follows the
// cells' own records, so the operation continues after any crash or recovery. A split is an entry for each
// boundary and then a move for each part, and a merge is the same in reverse order.
type partitioner struct {
	*region
	mover *mover
	// blockReasons are keyed by the ID of an operation.
	blockReasons blockReasons
}

// partitionStepCount counts the entries as one step, and the moves as another.
const partitionStepCount = 2

// partitionWaitPeriod spans the rounds between two failures of a step that takes longer than a round.
const partitionWaitPeriod = 10 * time.Second

func isSplitOrMerge(operation *cellindexv1.Operation) bool {
	return operation.Kind == cellindexv1.Operation_SPLIT_BUCKET || operation.Kind == cellindexv1.Operation_MERGE_BUCKET
}

func changesPartitions(operation *cellindexv1.Operation) bool {
	return isRunning(operation) && isSplitOrMerge(operation)
}

func (r *region) getBoundary(operation *cellindexv1.Operation) routing.Position {
	key := r.routingMap.Hasher().Key(operation.Account, operation.Bucket)
	return routing.Position{Key: key, ObjectKey: operation.Boundary}
}

// findSides returns the partitions on both sides of boundary. They are equal unless the routing map has it.
func (r *region) findSides(boundary routing.Position) (lower, upper routing.Route) {
	upper = r.routingMap.FindPartition(boundary)
	if boundary.ObjectKey == "" || upper.Span.Start() != boundary {
		return upper, upper
	}
	return r.routingMap.LookupBefore(boundary), upper
}

// advancesPartitions is changesPartitions without the operations that only wait, which must delay no other work.
func (r *region) advancesPartitions(operation *cellindexv1.Operation) bool {
	return changesPartitions(operation) && time.Since(r.partitionWaitTimes[operation.Id]) >= partitionWaitPeriod
}

// findRepartitionedCells returns the names of the cells that an advancing split or merge involves.
func (r *region) findRepartitionedCells() map[string]bool {
	isInvolved := map[string]bool{}
	for _, operation := range r.state.Operations {
		if r.advancesPartitions(operation) {
			lower, upper := r.findSides(r.getBoundary(operation))
			isInvolved[lower.Cell.String()], isInvolved[upper.Cell.String()] = true, true
			isInvolved[operation.Destination], isInvolved[operation.Source] = true, true
			for _, part := range operation.Parts {
				isInvolved[part.Destination] = true
			}
		}
	}
	return isInvolved
}

// advanceOperations takes the next step of each split and merge.
func (p *partitioner) advanceOperations(ctx context.Context) error {
	p.blockReasons = blockReasons{}
	maps.DeleteFunc(p.partitionWaitTimes, func(_ string, at time.Time) bool {
		return time.Since(at) > partitionWaitPeriod
	})
	running := p.listRunningOperations()
	if len(running) == 0 || p.isPaused() {
		return nil
	}
	// A slow cell must not delay the other operations by its timeout.
	entryErrors := make([]error, len(running))
	orderEntry := func(ctx context.Context, i int, operation *cellindexv1.Operation) error {
		entryErrors[i] = p.orderEntry(ctx, operation)
		return nil
	}
	if err := concurrent.ForEach(ctx, maxConcurrentOrders, running, orderEntry); err != nil {
		return err
	}
	for i, operation := range running {
		stepErr := entryErrors[i]
		if stepErr == nil {
			stepErr = p.orderMove(ctx, operation)
		}
		if errors.Is(stepErr, errNotLeading) {
			return stepErr
		}
		if err := p.recordProgress(ctx, operation, stepErr); err != nil {
			return err
		}
	}
	return nil
}

// partitionStep is what an operation has to do next.
type partitionStep int

const (
	entryStep partitionStep = iota
	moveStep
	noStep
)

func (p *partitioner) findNextStep(operation *cellindexv1.Operation) (next partitionStep, doneCount uint32) {
	if len(operation.Parts) > 0 {
		return p.findNextPartStep(operation)
	}
	lower, upper := p.findSides(p.getBoundary(operation))
	isSplit := operation.Kind == cellindexv1.Operation_SPLIT_BUCKET
	switch hasBoundary, isSpread := lower != upper, lower.Cell != upper.Cell; {
	case isSplit && !hasBoundary:
		return entryStep, 0
	case isSplit && !isSpread:
		return moveStep, 1
	case !isSplit && isSpread:
		return moveStep, 0
	case !isSplit && hasBoundary:
		return entryStep, 1
	default:
		return noStep, partitionStepCount
	}
}

// permanentError cancels an operation. Any other error only delays it.
type permanentError struct{ reason string }

func (e permanentError) Error() string { return e.reason }

// orderEntry does not change the routing map. recordOwners does, once the cell reports the result.
func (p *partitioner) orderEntry(ctx context.Context, operation *cellindexv1.Operation) error {
	if next, _ := p.findNextStep(operation); next != entryStep {
		return nil
	}
	isMerge, boundaries := operation.Kind == cellindexv1.Operation_MERGE_BUCKET, p.listMissingBoundaries(operation)
	if isMerge {
		boundaries = p.listBoundaries(operation)
	}
	lower, upper := p.findSides(boundaries[0])
	request := &peerpb.ChangeBoundaryRequest{
		Cell: uint32(upper.Cell), RoutingKey: boundaries[0].Key[:],
		IsMerge: isMerge, RelievesLoad: len(operation.Parts) > 0,
		ExpectedDescriptor: p.expectedDescriptors[upper.Cell].CloneVT(),
	}
	// In descending order, each record is counted, and each garbage record transferred, at most once.
	for _, boundary := range slices.Backward(boundaries) {
		if upper.Span.Contains(boundary) {
			request.Boundaries = append(request.Boundaries, boundary.ObjectKey)
		}
	}
	if err := p.checkNotMoving(lower, upper); err != nil {
		return err
	}
	if !p.findCell(upper.Cell).Status.Serving {
		return fmt.Errorf("%s is not serving", upper.Cell)
	}
	response, err := callDataCell(ctx, p.region, upper.Cell,
		func(ctx context.Context, owner peerpb.TransferServiceClient) (*peerpb.ChangeBoundaryResponse, error) {
			return owner.ChangeBoundary(ctx, request)
		},
	)
	switch {
	case isOutdatedOrder(err):
		return nil
	case response.GetIsPermanent():
		return permanentError{response.Failure}
	case response.GetFailure() != "":
		return errors.New(response.Failure)
	default:
		return err
	}
}

func (p *partitioner) checkNotMoving(lower, upper routing.Route) error {
	span := routing.NewSpan(lower.Span.Start(), upper.Span.End())
	if running := findRunningMove(p.state.Moves, span); running != nil {
		return fmt.Errorf("%s to %s has copied %d of %d records%s", running.Id, running.Destination,
			running.CopiedRecordCount, max(running.RecordCount, running.CopiedRecordCount), describeWait(running))
	}
	return nil
}

func describeWait(move *cellindexv1.Move) string {
	if move.WaitReason == "" {
		return ""
	}
	return ", and waits: " + move.WaitReason
}

// orderMove moves the parts of operation, or else the side that has fewer records.
func (p *partitioner) orderMove(ctx context.Context, operation *cellindexv1.Operation) error {
	if next, _ := p.findNextStep(operation); next != moveStep {
		return nil
	}
	for _, move := range p.state.Moves {
		if move.Reason != operation.Id || move.State != cellindexv1.Move_CANCELED {
			continue
		}
		failure := fmt.Sprintf("%s was canceled: %s", move.Id, move.CancelReason)
		if len(p.listRunningMoves(operation)) > 0 {
			return errors.New(failure) // The other parts still relieve their source.
		}
		return permanentError{failure}
	}
	if len(p.routingMap.DataCells()) == 1 {
		return permanentError{"the region has no other data cell any more"}
	}
	if len(operation.Parts) > 0 {
		return p.orderPartMoves(ctx, operation)
	}
	kept, moved := p.findSides(p.getBoundary(operation))
	if err := cmp.Or(p.checkNotMoving(kept, moved), p.mover.checkRunningMoveLimit()); err != nil {
		return err
	}
	sizes, err := p.measurePartitions(ctx, kept, moved)
	if err != nil {
		return err
	}
	if sizes[0].RecordCount < sizes[1].RecordCount {
		kept, moved = moved, kept
	}
	destination := operation.Destination
	if operation.Kind == cellindexv1.Operation_MERGE_BUCKET {
		if p.findRemoval(kept.Cell) != nil {
			kept, moved = moved, kept
		}
		destination = kept.Cell.String()
	}
	return p.startMove(ctx, operation, moved, destination, min(sizes[0].DiskBytes, sizes[1].DiskBytes))
}

func (p *partitioner) startMove(
	ctx context.Context, operation *cellindexv1.Operation, moved routing.Route, destination string, diskBytes uint64,
) error {
	_, err := p.mover.chooseDestination(destination, moved.Cell, diskBytes)
	if err != nil && operation.Kind == cellindexv1.Operation_SPLIT_BUCKET {
		destination = "" // The requested cell has been lost, removed or filled since the start.
	}
	return p.mover.startMove(ctx, &cellindexv1.Move{
		Span: moved.Span.Proto(), Account: operation.Account, Bucket: operation.Bucket,
		Destination: destination, Reason: operation.Id, RelievesLoad: len(operation.Parts) > 0,
	})
}

func (r *region) listRunningMoves(operation *cellindexv1.Operation) []*cellindexv1.Move {
	return slices.DeleteFunc(slices.Clone(r.state.Moves), func(move *cellindexv1.Move) bool {
		return move.Reason != operation.Id || !isMoveRunning(move)
	})
}

func (p *partitioner) measurePartitions(ctx context.Context, routes ...routing.Route) ([]*peerpb.SpanSize, error) {
	for _, route := range routes {
		if !p.findCell(route.Cell).Status.Serving {
			return nil, newRefusal(fmt.Sprintf("%s is not serving", route.Cell), nil)
		}
	}
	sizes := make([]*peerpb.SpanSize, len(routes))
	measure := func(ctx context.Context, i int, route routing.Route) (err error) {
		sizes[i], err = p.measureSpan(ctx, route.Cell, route.Span)
		return err
	}
	return sizes, concurrent.ForEach(ctx, maxConcurrentOrders, routes, measure)
}

func (p *partitioner) recordProgress(ctx context.Context, operation *cellindexv1.Operation, stepErr error) error {
	next, doneCount := p.findNextStep(operation)
	failure, isPermanent := errors.AsType[permanentError](stepErr)
	if stepErr != nil {
		p.blockReasons[operation.Id] = []string{grpcstatus.Convert(stepErr).Message()}
		p.partitionWaitTimes[operation.Id] = time.Now()
	}
	if slices.ContainsFunc(p.listRunningMoves(operation), p.isMoveAdvancing) {
		delete(p.partitionWaitTimes, operation.Id)
	}
	return p.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		updated := findOperation(state.Operations, operation.Id)
		updated.DoneCount = doneCount
		if next == noStep {
			updated.State = cellindexv1.Operation_SUCCEEDED
		} else if isPermanent {
			updated.Failure = failure.reason
			cancelOperation(state, updated)
		}
	})
}
