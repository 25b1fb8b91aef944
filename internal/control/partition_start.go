package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

// maxPartitionOperationCount bounds the running splits and merges, each of which is stored in the routing map.
const maxPartitionOperationCount = 256

// startOperation checks and commits a split or a merge. It chooses the boundary of a split that has none.
func (p *partitioner) startOperation(ctx context.Context, operation *cellindexv1.Operation) error {
	err := cmp.Or(index.ValidateBucketName(operation.Account, operation.Bucket),
		routing.CheckBoundary(operation.Boundary))
	if err != nil {
		return grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	check := p.checkSplit
	if operation.Kind == cellindexv1.Operation_MERGE_BUCKET {
		check = p.checkMerge
	}
	if err := check(ctx, operation); err != nil {
		return err
	}
	if err := p.checkNoConflict(operation); err != nil {
		return err
	}
	if operation.TotalCount = partitionStepCount; !isRunning(operation) {
		return nil
	}
	p.Logger.Info("changing the partitions of a bucket", "operation", operation.Id, "account", operation.Account,
		"bucket", operation.Bucket, "boundary", operation.Boundary, "reason", operation.Reason)
	return p.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) { addOperation(state, operation) })
}

func (p *partitioner) checkSplit(ctx context.Context, operation *cellindexv1.Operation) error {
	boundary := p.getBoundary(operation)
	candidates := []routing.Route{p.routingMap.FindPartition(boundary)}
	if operation.Boundary == "" {
		candidates = p.routingMap.ListPartitions(boundary.Key)
	}
	sizes, err := p.measurePartitions(ctx, candidates...)
	if err != nil {
		return err
	}
	size := slices.MaxFunc(sizes, func(a, b *peerpb.SpanSize) int { return cmp.Compare(a.RecordCount, b.RecordCount) })
	if size.BucketCount == 0 {
		return p.explainEmptyPartition(ctx, operation)
	}
	partition := candidates[slices.Index(sizes, size)]
	if operation.Boundary == "" {
		if operation.Boundary, err = p.findBoundary(ctx, partition, false); err != nil {
			return err
		}
	}
	if next, _ := p.findNextStep(operation); next == noStep {
		return nil
	}
	if len(operation.Parts) > 0 {
		return nil // The balancer has chosen their destinations, and each move checks the space for its own size.
	}
	_, err = p.mover.chooseDestination(operation.Destination, partition.Cell, size.DiskBytes/2)
	return err
}

// explainEmptyPartition refuses a split whose partition has no record of the bucket. The routing map
// can still have the upper partition of a merge, so only the first partition shows that the bucket is absent.
func (p *partitioner) explainEmptyPartition(ctx context.Context, operation *cellindexv1.Operation) error {
	sizes, err := p.measurePartitions(ctx, p.routingMap.FindPartition(p.getBoundary(operation).Key.Start()))
	switch {
	case err != nil:
		return err
	case sizes[0].BucketCount == 0:
		return newNoSuchBucketError(operation.Account, operation.Bucket)
	}
	return cmp.Or(p.checkNoConflict(operation),
		newRefusal("the partitions of the bucket have just changed: repeat the command", nil))
}

// findBoundary divides the data of partition. With atTail, it returns "" unless writes ascend at its end.
func (r *region) findBoundary(ctx context.Context, partition routing.Route, atTail bool) (string, error) {
	response, err := callDataCell(ctx, r, partition.Cell,
		func(ctx context.Context, owner peerpb.TransferServiceClient) (*peerpb.FindBoundaryResponse, error) {
			return owner.FindBoundary(ctx, &peerpb.FindBoundaryRequest{
				Cell: uint32(partition.Cell), Partition: partition.Span.Proto(), AtTail: atTail,
			})
		},
	)
	return response.GetBoundary(), err
}

func (p *partitioner) checkMerge(ctx context.Context, operation *cellindexv1.Operation) error {
	if operation.Boundary == "" || operation.Destination != "" {
		return grpcstatus.Error(codes.InvalidArgument, "a merge requires a boundary, and takes no destination")
	}
	lower, upper := p.findSides(p.getBoundary(operation))
	if lower == upper {
		// The routing map can lack the boundary that a running split has committed.
		if err := p.checkNoConflict(operation); err != nil {
			return err
		}
		return grpcstatus.Errorf(codes.NotFound, "bucket %q of account %q has no boundary %q",
			operation.Bucket, operation.Account, operation.Boundary)
	}
	sizes, err := p.measurePartitions(ctx, lower, upper)
	if err != nil || lower.Cell == upper.Cell {
		return err
	}
	moved, kept, size := upper, lower, sizes[1]
	if sizes[0].RecordCount < size.RecordCount {
		moved, kept, size = lower, upper, sizes[0]
	}
	return p.mover.checkDestination(p.findCell(kept.Cell), moved.Cell, size.DiskBytes)
}

// checkNoConflict refuses an operation that could undo a running one.
func (p *partitioner) checkNoConflict(operation *cellindexv1.Operation) error {
	if other := p.findConflict(p.getChangedSpan(operation)); other != nil {
		return newRefusal(other.Id+" must finish first", nil)
	}
	if runningCount := len(p.listRunningOperations()); runningCount >= maxPartitionOperationCount {
		return newRefusal(fmt.Sprintf("the region runs its limit of %d splits and merges", runningCount), nil)
	}
	return nil
}

// findConflict returns a running operation that changes a part of span, or nil.
func (p *partitioner) findConflict(span routing.Span) *cellindexv1.Operation {
	for _, operation := range p.state.Operations {
		if changesPartitions(operation) && p.getChangedSpan(operation).Overlaps(span) {
			return operation
		}
	}
	return nil
}

func (p *partitioner) listRunningOperations() []*cellindexv1.Operation {
	return slices.DeleteFunc(slices.Clone(p.state.Operations), func(operation *cellindexv1.Operation) bool {
		return !changesPartitions(operation)
	})
}

// getChangedSpan returns the partitions that a split or a merge changes.
func (r *region) getChangedSpan(operation *cellindexv1.Operation) routing.Span {
	boundaries := r.listBoundaries(operation)
	lower, _ := r.findSides(boundaries[0])
	_, upper := r.findSides(boundaries[len(boundaries)-1])
	return routing.NewSpan(lower.Span.Start(), upper.Span.End())
}
