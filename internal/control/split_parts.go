package control

import (
	"cmp"
	"context"
	"errors"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// listBoundaries returns the ascending positions that a split or a merge changes. It has at least one.
func (r *region) listBoundaries(operation *cellindexv1.Operation) []routing.Position {
	first := r.getBoundary(operation)
	boundaries := []routing.Position{first}
	for _, part := range operation.Parts {
		if part.EndKey > first.ObjectKey {
			boundaries = append(boundaries, routing.Position{Key: first.Key, ObjectKey: part.EndKey})
		}
	}
	return boundaries
}

func (r *region) listMissingBoundaries(operation *cellindexv1.Operation) []routing.Position {
	return slices.DeleteFunc(r.listBoundaries(operation), func(boundary routing.Position) bool {
		lower, upper := r.findSides(boundary)
		return lower != upper
	})
}

func (r *region) findPartRoute(operation *cellindexv1.Operation, part *cellindexv1.SplitPart) routing.Route {
	return r.routingMap.FindPartition(routing.Position{Key: r.getBoundary(operation).Key, ObjectKey: part.StartKey})
}

// listRemainingParts returns the parts that have not left the source.
func (r *region) listRemainingParts(operation *cellindexv1.Operation) []*cellindexv1.SplitPart {
	return slices.DeleteFunc(slices.Clone(operation.Parts), func(part *cellindexv1.SplitPart) bool {
		return r.findPartRoute(operation, part).Cell.String() != operation.Source
	})
}

func (p *partitioner) findNextPartStep(operation *cellindexv1.Operation) (next partitionStep, doneCount uint32) {
	switch {
	case len(p.listMissingBoundaries(operation)) > 0:
		return entryStep, 0
	case len(p.listRemainingParts(operation)) > 0:
		return moveStep, 1
	default:
		return noStep, partitionStepCount
	}
}

// orderPartMoves starts the moves of all remaining parts at once.
func (p *partitioner) orderPartMoves(ctx context.Context, operation *cellindexv1.Operation) (firstErr error) {
	for _, part := range p.listRemainingParts(operation) {
		route := p.findPartRoute(operation, part)
		err := cmp.Or(p.checkNotMoving(route, route), p.mover.checkRunningMoveLimit())
		if err == nil {
			err = p.startPartMove(ctx, operation, route, part.Destination)
		}
		if errors.Is(err, errNotLeading) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

func (p *partitioner) startPartMove(
	ctx context.Context, operation *cellindexv1.Operation, route routing.Route, destination string,
) error {
	sizes, err := p.measurePartitions(ctx, route)
	if err != nil {
		return err
	}
	return p.startMove(ctx, operation, route, destination, sizes[0].DiskBytes)
}
