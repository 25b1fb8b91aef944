package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/balancer"
	"github.com/vokara/cellindex/internal/control/capacity"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// excessPeriod spans two reports of a cell's load. It is below overloadPeriod, because
	// moving a bucket that must be split anyway would copy twice as much.
	excessPeriod = 2500 * time.Millisecond
	// minSplitDelay is short, because an attempt can fail through the overload that it should end.
	minSplitDelay = 2 * time.Second
	// mergePeriod is far longer than a stall, during which every partition seems cold.
	mergePeriod = 30 * time.Minute
	// maxOversizedBucketCount bounds a list that the routing map carries.
	maxOversizedBucketCount = 16
	// From waitingSplitAge, a split that waits is a problem.
	waitingSplitAge      = 30 * time.Second
	balancerReasonPrefix = "balancer: "
)

var (
	errSplitsOff = errors.New(
		"automatic splits are off; upgrade every client, and run 'cellindex automation splits on'")
	errNoBoundary = errors.New("no boundary divides it, as with one hot key or with ascending keys")
	errNoRoom     = errors.New("no other cell has room for a part of it; add nodes or cells")
)

// partitionBalancer splits what alone exceeds the limits of a cell, and merges small, cold partitions.
type partitionBalancer struct {
	*bucketBalancer
	partitioner *partitioner
	// The partitions of a successful split have new spans, and so no delay.
	oversizedSpans     conditionTimer[routing.Span]
	splitAttempts      backoff[routing.Span]
	splitFailures      map[routing.Span]error
	tailSamples        backoff[routing.Span]
	lastTailSampleTime time.Time
	coldBoundaries     conditionTimer[routing.Position]
	mergeAttempts      backoff[routing.Position]
}

func newPartitionBalancer(buckets *bucketBalancer, partitioner *partitioner) *partitionBalancer {
	return &partitionBalancer{
		bucketBalancer: buckets,
		partitioner:    partitioner,
		splitAttempts:  newBackoff[routing.Span](minSplitDelay, maxSourceDelay),
		tailSamples:    newBackoff[routing.Span](tailSampleInterval, maxTailSampleDelay),
		mergeAttempts:  newBackoff[routing.Position](mergePeriod, bucketCooldown),
	}
}

func (b *partitionBalancer) balancePartitions(ctx context.Context) error {
	return runSteps(ctx, b.splitOversizedBuckets, b.cutAscendingTail, b.mergeColdPartitions)
}

// describeSettledCells returns the serving cells whose counts describe the spans that they own now.
func (b *partitionBalancer) describeSettledCells() map[routing.CellID]balancer.CellLoad {
	cells := map[routing.CellID]balancer.CellLoad{}
	for _, observed := range b.listDataCells() {
		report := observed.Leader.GetCell()
		if observed.Status.Serving && report.GetContents().CoversRoutes(report.GetRoutes()) {
			cell := describeUsage(b.region, observed)
			cell.Buckets = listBuckets(report)
			cells[cell.ID] = cell
		}
	}
	return cells
}

// findExcess returns the partition of cell that no move could bring within its limits, unless one is changing it.
func (b *partitionBalancer) findExcess(cell balancer.CellLoad) (_ routing.Span, _ balancer.Excess, found bool) {
	cell.Buckets = slices.DeleteFunc(slices.Clone(cell.Buckets), func(bucket balancer.Bucket) bool {
		partition := b.routingMap.FindPartition(bucket.Start)
		return partition.Cell != cell.ID || b.partitioner.findConflict(partition.Span) != nil
	})
	demand := b.costs.GetDemand(cell.ID)
	if demand.Level >= 1 && len(cell.Buckets) > 0 {
		// The busiest bucket is the first.
		if busiest := cell.Buckets[0].Start; b.routingMap.FindPartition(busiest).Span.IsPartial() {
			cell.Limits[balancer.Cores] = b.costs.ScaleWorkLimit(
				cell.Limits[balancer.Cores], b.findCell(cell.ID).Status.Leader, b.listDataCells(),
				func(other *status.CellView) float64 { return sumBucketWork(other, busiest.Key) })
		}
		cell.Limits[balancer.Cores] /= demand.HiddenFactor
	}
	excess, found := cell.FindExcess(demand.Level)
	if !found {
		return routing.Span{}, excess, false
	}
	return b.routingMap.FindPartition(excess.Bucket.Start).Span, excess, true
}

func sumBucketWork(cell *status.CellView, key routing.Key) (work float64) {
	for _, load := range cell.Leader.GetCell().GetLoad().GetBusiestBuckets() {
		if start, isValid := parseStart(load.Bucket); isValid && start.Key == key {
			work += capacity.EstimateBucketWork(load).Total()
		}
	}
	return work
}

func (b *partitionBalancer) splitOversizedBuckets(ctx context.Context) error {
	cells, excesses := b.describeSettledCells(), map[routing.Span]balancer.Excess{}
	for _, cell := range cells {
		if span, excess, found := b.findExcess(cell); found {
			excesses[span] = excess
		}
	}
	spans := slices.SortedFunc(maps.Keys(excesses), routing.CompareStarts)
	spans = b.oversizedSpans.filterSustained(spans, excessPeriod)
	// The busiest partition gets the best destinations.
	slices.SortStableFunc(spans, func(x, y routing.Span) int {
		return cmp.Compare(excesses[y].Bucket.Usage[balancer.Cores], excesses[x].Bucket.Usage[balancer.Cores])
	})
	failures := map[routing.Span]error{}
	oversized := b.listWaitingSplits()
	for _, span := range spans {
		excess, failure := excesses[span], b.splitFailures[span]
		source := cells[b.routingMap.Lookup(span.Start()).Cell]
		if !b.state.Automation.GetSplitsBuckets() {
			failure = errSplitsOff
		} else if b.followsIneffectiveSplit(span, excess) {
			failure = errNoBoundary
		} else if !b.splitAttempts.isDelayed(span) && b.canStartMove() && !b.disputingCells[source.ID] &&
			findRunningMove(b.state.Moves, span) == nil {
			b.splitAttempts.recordAction(span)
			if failure = b.startSplit(ctx, source, excess); errors.Is(failure, errNotLeading) {
				return failure
			}
		}
		if failures[span] = failure; failure != nil && len(oversized) < maxOversizedBucketCount {
			oversized = append(oversized, &peerpb.OversizedBucket{
				Account: excess.Bucket.Account, Bucket: excess.Bucket.Name,
				Explanation: excess.Describe() + ", and " + grpcstatus.Convert(failure).Message(),
			})
		}
	}
	b.splitFailures = failures
	return b.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		state.OversizedBuckets = oversized
	})
}

// listWaitingSplits returns the buckets whose automatic split has not relieved their cell, and does not advance.
func (b *partitionBalancer) listWaitingSplits() (oversized []*peerpb.OversizedBucket) {
	for _, operation := range b.partitioner.listRunningOperations() {
		excess, isAutomatic := strings.CutPrefix(operation.Reason, balancerReasonPrefix)
		if isAutomatic && operation.Kind == cellindexv1.Operation_SPLIT_BUCKET && !b.advancesPartitions(operation) &&
			time.Since(operation.StartTime.AsTime()) > waitingSplitAge && len(oversized) < maxOversizedBucketCount {
			oversized = append(oversized, &peerpb.OversizedBucket{
				Account: operation.Account, Bucket: operation.Bucket,
				Explanation: fmt.Sprintf("%s, and %s waits; run 'cellindex operation list'", excess, operation.Id),
			})
		}
	}
	return oversized
}

func (b *partitionBalancer) startSplit(ctx context.Context, source balancer.CellLoad, excess balancer.Excess) error {
	destinations := b.chooseSplitDestinations(source, excess)
	if len(destinations) == 0 {
		return errNoRoom
	}
	partition := b.routingMap.FindPartition(excess.Bucket.Start)
	operation := newBalancerOperation(cellindexv1.Operation_SPLIT_BUCKET, excess.Bucket, excess.Describe())
	var err error
	if excess.Resource == balancer.Records {
		operation.Destination = destinations[0].String()
		operation.Boundary, err = b.findBoundary(ctx, partition, false)
	} else {
		err = b.chooseParts(ctx, operation, partition, destinations)
	}
	if err != nil {
		return err
	}
	return b.partitioner.startOperation(ctx, operation)
}

// chooseParts gives operation at most one part for each of destinations.
func (b *partitionBalancer) chooseParts(
	ctx context.Context, operation *cellindexv1.Operation, partition routing.Route, destinations []routing.CellID,
) error {
	response, err := callDataCell(ctx, b.region, partition.Cell,
		func(ctx context.Context, owner peerpb.TransferServiceClient) (*peerpb.DivideLoadResponse, error) {
			return owner.DivideLoad(ctx, &peerpb.DivideLoadRequest{
				Cell: uint32(partition.Cell), Partition: partition.Span.Proto(),
				CellCount: uint32(len(destinations) + 1),
			})
		},
	)
	if err != nil || len(response.Parts) == 0 {
		return cmp.Or(err, errNoBoundary)
	}
	for i, part := range response.Parts {
		operation.Parts = append(operation.Parts, &cellindexv1.SplitPart{
			StartKey: part.StartKey, EndKey: part.EndKey, Destination: destinations[i%len(destinations)].String(),
		})
	}
	operation.Source, operation.Boundary = partition.Cell.String(), operation.Parts[0].StartKey
	if operation.Boundary == partition.Span.StartKey {
		operation.Boundary = operation.Parts[0].EndKey
	}
	return nil
}

// chooseSplitDestinations returns fewer cells than excess asks for if no more have room for their shares.
func (b *partitionBalancer) chooseSplitDestinations(source balancer.CellLoad, excess balancer.Excess) []routing.CellID {
	candidates := slices.DeleteFunc(b.describeIdleCells(), func(cell balancer.CellLoad) bool {
		return cell.ID == source.ID || !b.canReceiveShare(b.findCell(cell.ID), excess)
	})
	for cellCount := min(excess.CellCount, 1+b.mover.countFreeMoveSlots()); cellCount > 1; cellCount-- {
		var chosen []routing.CellID
		for len(chosen) < cellCount-1 {
			destination, found := b.chooseNextDestination(source, excess, cellCount, candidates, chosen)
			if !found {
				break
			}
			chosen = append(chosen, destination)
		}
		if len(chosen) == cellCount-1 {
			return chosen
		}
	}
	return nil
}

// chooseNextDestination prefers, for load, the cells that share the fewest nodes with the bucket's partitions.
func (b *partitionBalancer) chooseNextDestination(
	source balancer.CellLoad, excess balancer.Excess, cellCount int,
	candidates []balancer.CellLoad, chosen []routing.CellID,
) (_ routing.CellID, found bool) {
	partitionCounts := map[string]int{}
	if excess.Resource != balancer.Records {
		owners := slices.Clone(chosen)
		for _, partition := range b.routingMap.ListPartitions(excess.Bucket.Start.Key) {
			owners = append(owners, partition.Cell)
		}
		for _, owner := range owners {
			for _, node := range b.routingMap.CellNodes(owner) {
				partitionCounts[node.Name]++
			}
		}
	}
	candidatesByOverlap := map[int][]balancer.CellLoad{}
	for _, cell := range candidates {
		overlap := 0
		for _, node := range b.findCell(cell.ID).Status.Voters {
			overlap += partitionCounts[node]
		}
		if !slices.Contains(chosen, cell.ID) {
			candidatesByOverlap[overlap] = append(candidatesByOverlap[overlap], cell)
		}
	}
	for _, overlap := range slices.Sorted(maps.Keys(candidatesByOverlap)) {
		if destination, found := balancer.PlanSplit(source, excess, cellCount, candidatesByOverlap[overlap]); found {
			return destination, true
		}
	}
	return 0, false
}

func (b *partitionBalancer) canReceiveShare(cell *status.CellView, excess balancer.Excess) bool {
	hasHeadroom := func(node string) bool { return !b.costs.IsSaturated(node) }
	return cell.CountLackingVoters() == 0 && b.findRemoval(cell.ID) == nil &&
		(excess.Resource != balancer.Cores || slices.ContainsFunc(cell.Status.Voters, hasHeadroom))
}

func newBalancerOperation(
	kind cellindexv1.Operation_Kind, bucket balancer.Bucket, reason string,
) *cellindexv1.Operation {
	return &cellindexv1.Operation{
		Id: status.NewOperationID(kind), Kind: kind, State: cellindexv1.Operation_RUNNING, StartTime: timestamppb.Now(),
		Account: bucket.Account, Bucket: bucket.Name, Boundary: bucket.Start.ObjectKey,
		Reason: balancerReasonPrefix + reason,
	}
}

// mergeColdPartitions starts at most one merge, and only while no other split or merge advances.
func (b *partitionBalancer) mergeColdPartitions(ctx context.Context) error {
	var boundaries []routing.Position
	var partitions map[routing.Position]balancer.Bucket
	if b.state.Automation.GetSplitsBuckets() {
		partitions = b.describePartitions()
		boundaries = b.listColdBoundaries(partitions)
	}
	for _, boundary := range b.coldBoundaries.filterSustained(boundaries, mergePeriod) {
		if !b.canStartMove() || slices.ContainsFunc(b.state.Operations, b.advancesPartitions) {
			break
		}
		lower, upper := b.findSides(boundary)
		if b.mergeAttempts.isDelayed(boundary) || !b.canMoveSpans(b.findCell(lower.Cell)) ||
			!b.canMoveSpans(b.findCell(upper.Cell)) {
			continue
		}
		b.mergeAttempts.recordAction(boundary)
		const reason = "both partitions are small and cold"
		return b.partitioner.startOperation(ctx,
			newBalancerOperation(cellindexv1.Operation_MERGE_BUCKET, partitions[boundary], reason))
	}
	return nil
}

// listColdBoundaries returns the boundaries whose two partitions are known to be mergeable.
func (b *partitionBalancer) listColdBoundaries(
	partitions map[routing.Position]balancer.Bucket,
) (boundaries []routing.Position) {
	for _, start := range slices.SortedFunc(maps.Keys(partitions), routing.Position.Compare) {
		lower, upper := b.findSides(start)
		previous, isReported := partitions[lower.Span.Start()]
		if lower != upper && isReported && balancer.CanMerge(previous.Usage, partitions[start].Usage,
			describeUsage(b.region, b.findCell(lower.Cell)), describeUsage(b.region, b.findCell(upper.Cell))) {
			boundaries = append(boundaries, start)
		}
	}
	return boundaries
}

// describePartitions returns upper bounds of the usage of the partitions in serving cells, by their starts.
func (b *partitionBalancer) describePartitions() map[routing.Position]balancer.Bucket {
	partitions := map[routing.Position]balancer.Bucket{}
	for _, cell := range b.listDataCells() {
		report := cell.Leader.GetCell()
		if !cell.Status.Serving || report.GetLoad() == nil {
			continue
		}
		for _, size := range report.GetContents().GetPartitions() {
			load := &peerpb.BucketLoad{}
			// The list is sorted, so a partition that it lacks is no busier than its last element.
			for i, busy := range report.Load.BusiestBuckets {
				isPartition := string(busy.Bucket.GetRoutingKey()) == string(size.RoutingKey) &&
					busy.Bucket.GetStartKey() == size.StartKey
				if isPartition || i == peerpb.MaxReportedBucketCount-1 {
					load = busy
					break
				}
			}
			bucket, isValid := describeBucket(size, load)
			if isValid && b.routingMap.Lookup(bucket.Start).Cell == cell.ID {
				partitions[bucket.Start] = bucket
			}
		}
	}
	return partitions
}
