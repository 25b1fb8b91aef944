package control

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/balancer"
)

const (
	// tailSampleInterval bounds the time for which samples delay the rounds.
	tailSampleInterval = 5 * time.Second
	maxTailSampleDelay = 10 * time.Minute
)

// cutAscendingTail sends the further keys of an ascending partition to another cell, shortly before it would exceed
// the limit of records. A split in the middle would then copy half of it.
func (b *partitionBalancer) cutAscendingTail(ctx context.Context) error {
	if !b.state.Automation.GetSplitsBuckets() || time.Since(b.lastTailSampleTime) < tailSampleInterval ||
		!b.canStartMove() {
		return nil
	}
	source, bucket, found := b.findNearlyFullPartition()
	if !found {
		return nil
	}
	partition := b.routingMap.FindPartition(bucket.Start)
	b.lastTailSampleTime = time.Now()
	b.tailSamples.recordAction(partition.Span)
	destinations := b.chooseSplitDestinations(source,
		balancer.Excess{Bucket: bucket, Resource: balancer.Records, CellCount: 2})
	if len(destinations) == 0 {
		return nil
	}
	boundary, err := b.findBoundary(ctx, partition, true)
	if err != nil || boundary == "" {
		return err
	}
	operation := newBalancerOperation(cellindexv1.Operation_SPLIT_BUCKET, bucket,
		"ascending keys approach a cell's limit of records")
	operation.Boundary, operation.Destination = boundary, destinations[0].String()
	return b.partitioner.startOperation(ctx, operation)
}

// findNearlyFullPartition returns the busiest one that may be sampled now.
func (b *partitionBalancer) findNearlyFullPartition() (source balancer.CellLoad, busiest balancer.Bucket, found bool) {
	canSample := func(span routing.Span) bool {
		return !b.tailSamples.isDelayed(span) && b.partitioner.findConflict(span) == nil &&
			findRunningMove(b.state.Moves, span) == nil
	}
	for _, cell := range b.describeSettledCells() {
		for _, bucket := range cell.Buckets {
			if bucket.Usage[balancer.CallsPerSecond] <= busiest.Usage[balancer.CallsPerSecond] ||
				!cell.IsNearlyFilledBy(bucket) {
				continue
			}
			partition := b.routingMap.FindPartition(bucket.Start)
			if partition.Cell == cell.ID && canSample(partition.Span) {
				source, busiest, found = cell, bucket, true
			}
		}
	}
	return source, busiest, found
}
