package control

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/balancer"
	"github.com/vokara/cellindex/internal/control/capacity"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// overloadPeriod gives the cheaper remedies time. It restarts after each copy or move of a cell.
	overloadPeriod = 5 * time.Second
	// A cell that stays overloaded waits up to maxSourceDelay between moves, which also
	// lets its periodic count of records reflect the last one.
	minSourceDelay = 15 * time.Second
	maxSourceDelay = 2 * time.Minute
	// bucketCooldown keeps a bucket whose load varies from moving back and forth.
	bucketCooldown = time.Hour
	// The balancer starts moves up to one per nodesPerMove nodes, and at least minMoveLimit, of any origin.
	nodesPerMove = 16
	minMoveLimit = 2
	// balancerBytesPerSecond limits what a move adds to a cell that is already busy.
	balancerBytesPerSecond = 20 << 20
)

// bucketBalancer moves buckets out of cells that stay above their limits.
type bucketBalancer struct {
	*region
	mover           *mover
	resizer         *resizer
	replacer        *replacer
	overloadedCells conditionTimer[routing.CellID]
	sourceCells     backoff[routing.CellID]
}

func newBucketBalancer(region *region, mover *mover, resizer *resizer, replacer *replacer) *bucketBalancer {
	sourceCells := newBackoff[routing.CellID](minSourceDelay, maxSourceDelay)
	return &bucketBalancer{region: region, mover: mover, resizer: resizer, replacer: replacer, sourceCells: sourceCells}
}

func (b *bucketBalancer) balanceBuckets(ctx context.Context) (err error) {
	for _, id := range b.overloadedCells.filterSustained(b.listOverloadedCells(), overloadPeriod) {
		if b.sourceCells.isDelayed(id) {
			continue
		}
		if !b.canStartMove() {
			break
		}
		b.sourceCells.recordAction(id)
		err = errors.Join(err, b.reduceUsage(ctx, b.findCell(id)))
	}
	return err
}

// canStartMove counts a split or a merge as one move, however many it has, and nothing that only waits.
func (b *bucketBalancer) canStartMove() bool {
	runningCount := b.countAdvancingMoves(b.state.Moves) + len(b.state.PendingCells)
	for _, operation := range b.state.Operations {
		if b.advancesPartitions(operation) {
			runningCount += 1 - b.countAdvancingMoves(b.listRunningMoves(operation))
		}
	}
	return runningCount < max(minMoveLimit, len(b.reports)/nodesPerMove) && b.mover.countFreeMoveSlots() > 0
}

// listOverloadedCells returns the cell that is furthest above its limits first.
func (b *bucketBalancer) listOverloadedCells() (overloaded []routing.CellID) {
	cells := slices.DeleteFunc(b.describeIdleCells(), func(cell balancer.CellLoad) bool {
		return !b.omitUnconfirmedWork(cell).IsOverloaded()
	})
	slices.SortStableFunc(cells, func(x, y balancer.CellLoad) int {
		return cmp.Compare(y.SumFractions(), x.SumFractions())
	})
	for _, cell := range cells {
		overloaded = append(overloaded, cell.ID)
	}
	return overloaded
}

// omitUnconfirmedWork returns cell without its estimated work, unless its leader is saturated and stays on
// its nodes. A move takes far more CPU than the copy of a replica, too much to rest on an estimate alone.
func (b *bucketBalancer) omitUnconfirmedWork(cell balancer.CellLoad) balancer.CellLoad {
	isRelocating := slices.Contains(b.replacer.relocatingCells, cell.ID)
	if isRelocating || !b.hasSaturatedLeader(cell.ID) {
		cell.Usage[balancer.Cores] = 0
	}
	return cell
}

// describeIdleCells returns the cells that may take part in a new move.
func (b *bucketBalancer) describeIdleCells() (cells []balancer.CellLoad) {
	isChanging := b.findRepartitionedCells()
	for _, observed := range b.listDataCells() {
		if b.canMoveSpans(observed) && !isChanging[observed.Status.Id] && observed.Leader.Cell.GetContents() != nil {
			cells = append(cells, describeUsage(b.region, observed))
		}
	}
	return cells
}

func (b *bucketBalancer) reduceUsage(ctx context.Context, observed *status.CellView) error {
	source := describeUsage(b.region, observed)
	source.Buckets = slices.DeleteFunc(listBuckets(observed.Leader.Cell), b.hasMovedRecently)
	if bucket, isHot := source.FindHotBucket(); isHot {
		err := b.resizer.startDedicatedCell(ctx, observed, bucket)
		if err == nil || errors.Is(err, errNotLeading) {
			return err
		}
		b.Logger.Info("a hot bucket gets no cell of its own", "cell", source.ID, "cause", err)
	}
	candidates := slices.DeleteFunc(b.describeIdleCells(), func(cell balancer.CellLoad) bool {
		return cell.ID != source.ID && b.findCell(cell.ID).CountLackingVoters() > 0
	})
	move, found := balancer.PlanBucketMove(source, candidates)
	if !found {
		return nil
	}
	return b.mover.startMove(ctx, &cellindexv1.Move{
		Span:           b.routingMap.FindPartition(move.Bucket.Start).Span.Proto(),
		Account:        move.Bucket.Account,
		Bucket:         move.Bucket.Name,
		Destination:    move.Destination.String(),
		BytesPerSecond: balancerBytesPerSecond,
		Reason:         balancerReasonPrefix + move.Reason,
		RelievesLoad:   b.hasSaturatedLeader(source.ID),
	})
}

func (r *region) hasSaturatedLeader(id routing.CellID) bool {
	cell := r.findCell(id)
	return cell != nil && r.costs.IsSaturated(cell.Status.Leader)
}

func describeUsage(r *region, cell *status.CellView) balancer.CellLoad {
	report := cell.Leader.GetCell()
	described := balancer.CellLoad{
		ID:          cell.ID,
		BucketCount: report.GetContents().GetBucketCount(),
		Usage: balancer.Usage{
			balancer.Cores:          capacity.EstimateCellWork(report.GetLoad()).Total(),
			balancer.CallsPerSecond: cell.Status.CallsPerSecond,
			balancer.Records:        float64(report.GetContents().GetRecordCount()),
		},
		Limits: balancer.Usage{
			balancer.Cores:          r.costs.GetWorkLimit(cell.Status.Leader),
			balancer.CallsPerSecond: math.Inf(1),
			balancer.Records:        float64(r.state.Automation.MaxCellRecordCount),
		},
	}
	if limit := getCallRateLimit(r.state); limit > 0 {
		described.Limits[balancer.CallsPerSecond] = float64(limit)
	}
	for _, voter := range cell.Status.Voters {
		described.Limits[balancer.Cores] = max(described.Limits[balancer.Cores], r.costs.GetWorkLimit(voter))
	}
	return described
}

// listBuckets returns the busiest and the largest buckets of a cell.
func listBuckets(report *peerpb.CellReport) (buckets []balancer.Bucket) {
	loads := slices.Clone(report.Load.GetBusiestBuckets())
	for _, size := range report.Contents.LargestBuckets {
		loads = append(loads, &peerpb.BucketLoad{Bucket: size})
	}
	for _, load := range loads {
		bucket, isValid := describeBucket(load.Bucket, load)
		hasSameStart := func(other balancer.Bucket) bool { return other.Start == bucket.Start }
		if isValid && !slices.ContainsFunc(buckets, hasSameStart) {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

func describeBucket(size *peerpb.BucketSize, load *peerpb.BucketLoad) (_ balancer.Bucket, isValid bool) {
	start, isValid := parseStart(size)
	usage := balancer.Usage{
		balancer.Cores:          capacity.EstimateBucketWork(load).Total(),
		balancer.CallsPerSecond: load.ReadsPerSecond + load.WritesPerSecond,
		balancer.Records:        float64(size.GetRecordCount()),
	}
	return balancer.Bucket{Start: start, Account: size.GetAccount(), Name: size.GetName(), Usage: usage}, isValid
}

// parseStart returns the first position of the bucket or partition that size describes.
func parseStart(size *peerpb.BucketSize) (start routing.Position, isValid bool) {
	key, err := routing.ParseKey(size.GetRoutingKey())
	return routing.Position{Key: key, ObjectKey: size.GetStartKey()}, err == nil
}

// hasMovedRecently includes canceled attempts, which the balancer must not repeat.
func (b *bucketBalancer) hasMovedRecently(bucket balancer.Bucket) bool {
	partition := b.routingMap.FindPartition(bucket.Start).Span
	return slices.ContainsFunc(b.state.Moves, func(move *cellindexv1.Move) bool {
		return move.Span.EqualVT(partition.Proto()) && time.Since(move.StartTime.AsTime()).Abs() < bucketCooldown
	}) || slices.ContainsFunc(b.state.Operations, func(operation *cellindexv1.Operation) bool {
		return operation.Kind == cellindexv1.Operation_ADD_CELLS && b.getBoundary(operation) == bucket.Start &&
			time.Since(operation.StartTime.AsTime()).Abs() < bucketCooldown
	})
}
