package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/balancer"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// overloadPeriod keeps a burst from causing a move. It restarts after each
	// move of a cell, by when the cell's reports reflect that move.
	overloadPeriod = time.Minute
	// bucketCooldown keeps a bucket whose load varies from moving back and forth.
	bucketCooldown = time.Hour
	// The balancer starts no move while maxBalancerMoves moves of any origin run.
	maxBalancerMoves = 2
	// balancerBytesPerSecond limits what a move adds to a cell that is already busy.
	balancerBytesPerSecond = 20 << 20
)

// bucketBalancer moves buckets between cells.
type bucketBalancer struct {
	*region
	mover           *mover
	overloadedSince map[routing.CellID]time.Time
}

// balanceBuckets moves buckets out of cells that stay above their limits.
func (b *bucketBalancer) balanceBuckets(ctx context.Context) (err error) {
	limits := balancer.Usage{
		balancer.CallsPerSecond: float64(b.state.Automation.MaxCellCallsPerSecond),
		balancer.Records:        float64(b.state.Automation.MaxCellRecordCount),
	}
	var cells, overloaded []balancer.Cell
	previous := b.overloadedSince
	b.overloadedSince = map[routing.CellID]time.Time{}
	for _, observed := range b.cells[1:] {
		if !b.canMoveSpans(observed) || observed.Leader.Cell.GetContents() == nil {
			continue
		}
		cell := describeUsage(observed)
		cells = append(cells, cell)
		if cell.Usage.Exceeds(limits) {
			b.overloadedSince[cell.ID] = cmp.Or(previous[cell.ID], time.Now())
			overloaded = append(overloaded, cell)
		}
	}
	for _, source := range overloaded {
		if time.Since(b.overloadedSince[source.ID]) < overloadPeriod || b.mover.countRunningMoves() >= maxBalancerMoves || b.mover.countFreeMoveSlots() <= 0 {
			continue
		}
		source.Buckets = slices.DeleteFunc(listBuckets(b.findCell(source.ID).Leader.Cell), b.hasMovedRecently)
		if move, found := balancer.PlanBucketMove(source, cells, limits); found {
			cells = slices.DeleteFunc(cells, func(cell balancer.Cell) bool { return cell.ID == move.Destination })
			delete(b.overloadedSince, source.ID)
			err = errors.Join(err, b.mover.startMove(ctx, &cellindexv1.Move{
				Span:           routing.SingleKeySpan(move.Bucket.Key).Proto(),
				Account:        move.Bucket.Account,
				Bucket:         move.Bucket.Name,
				Destination:    move.Destination.String(),
				BytesPerSecond: balancerBytesPerSecond,
				Reason:         "balancer: " + move.Reason,
			}))
		}
	}
	return err
}

func describeUsage(cell *status.Cell) balancer.Cell {
	return balancer.Cell{ID: cell.ID, Usage: balancer.Usage{
		balancer.CallsPerSecond: cell.Status.CallsPerSecond,
		balancer.Records:        float64(cell.Leader.Cell.Contents.RecordCount),
	}}
}

// listBuckets returns the busiest and the largest buckets of a cell.
func listBuckets(report *peerpb.CellReport) (buckets []balancer.Bucket) {
	add := func(size *peerpb.BucketSize, callsPerSecond float64) {
		key, err := routing.ParseKey(size.GetRoutingKey())
		if err == nil && !slices.ContainsFunc(buckets, func(bucket balancer.Bucket) bool { return bucket.Key == key }) {
			usage := balancer.Usage{balancer.CallsPerSecond: callsPerSecond, balancer.Records: float64(size.RecordCount)}
			buckets = append(buckets, balancer.Bucket{Key: key, Account: size.Account, Name: size.Name, Usage: usage})
		}
	}
	for _, load := range report.Load.GetBusiestBuckets() {
		add(load.Bucket, load.ReadsPerSecond+load.WritesPerSecond)
	}
	for _, size := range report.Contents.LargestBuckets {
		add(size, 0)
	}
	return buckets
}

func (b *bucketBalancer) hasMovedRecently(bucket balancer.Bucket) bool {
	return slices.ContainsFunc(b.state.Moves, func(move *cellindexv1.Move) bool {
		return move.Account == bucket.Account && move.Bucket == bucket.Name && time.Since(move.StartTime.AsTime()) < bucketCooldown
	})
}
