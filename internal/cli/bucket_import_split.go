package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cli/bucketfile"
)

const (
	// An import of fewer than minSplitVersionCount versions does not ask the control cell for the limit of a cell.
	minSplitVersionCount = 1000
	// limitTimeout keeps an import independent of the control cell.
	limitTimeout = 2 * time.Second
	// splitTimeout covers the split and the move of an empty partition.
	splitTimeout = 2 * time.Minute
	// maxConcurrentSplitCount is half of the finished operations that the control cell retains.
	maxConcurrentSplitCount = 16
)

func (c *bulkCommand) listPartitions() []routing.Route {
	routes := routing.MustParseMap(c.region.Map())
	return routes.ListPartitions(routes.Hasher().Key(c.account, c.bucket))
}

// splitForImport divides an absent or empty bucket that file would take above the limit of a cell, into partitions
// of half that limit. The balancer can do that later, so it returns only a refusal of checkSplitInput.
func (c *bulkCommand) splitForImport(
	ctx context.Context, file *bucketfile.SortedFile, checkSplitInput func() error,
) (inputErr error) {
	if file.VersionCount < minSplitVersionCount {
		return nil
	}
	err := c.env.withControl(ctx, func(control *controlConnection) error {
		limitContext, cancel := context.WithTimeout(ctx, limitTimeout)
		defer cancel()
		listed, _ := control.admin().ListOperations(limitContext, &cellindexv1.ListOperationsRequest{})
		limit := int64(listed.GetAutomation().GetMaxCellRecordCount())
		if !listed.GetAutomation().GetSplitsBuckets() || listed.Automation.GetPaused() || file.VersionCount <= limit {
			return nil
		}
		if inputErr = checkSplitInput(); inputErr != nil {
			return nil
		}
		boundaries, err := file.FindBoundaries(ctx, max(limit/2, 1))
		if err != nil {
			return err
		}
		return c.splitEmptyBucket(ctx, control, boundaries)
	})
	if err = cmp.Or(err, c.region.RefreshMap(ctx)); err != nil && ctx.Err() == nil {
		fmt.Fprintf(c.env.stderr, "Warning: %s was not split before its import: %v\n", c.formatBucket(), err)
	}
	return inputErr
}

// splitEmptyBucket leaves a bucket with data, or with an incomplete import, to the refusal or continuation of the
// import. Only a bucket that exists can be split, so it creates one, which clients can use from then on.
func (c *bulkCommand) splitEmptyBucket(ctx context.Context, control *controlConnection, boundaries []string) error {
	_, err := c.region.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: c.account, Bucket: c.bucket})
	if err != nil && !errors.Is(err, cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU) {
		return err
	}
	usage, err := c.region.GetBucketUsage(ctx, &cellindexv1.GetBucketUsageRequest{Account: c.account, Bucket: c.bucket})
	if errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) || countVersions(usage)+usage.GetUploadCount() > 0 {
		return nil
	}
	if err != nil {
		return err
	}
	destinations, err := c.listDestinations(ctx, len(boundaries))
	if err != nil || len(destinations) < 2 {
		return err
	}
	// The output of concurrent operations would interleave.
	quiet := &environment{stdout: io.Discard, stderr: io.Discard, outputFormat: c.env.outputFormat}
	splitAt := func(ctx context.Context, _, boundaryIndex int) error {
		request := &cellindexv1.StartOperationRequest{
			Kind: cellindexv1.Operation_SPLIT_BUCKET, Account: c.account, Bucket: c.bucket,
			Boundary: boundaries[boundaryIndex], Destination: destinations[boundaryIndex%len(destinations)],
		}
		options := operationOptions{waitOptions: waitOptions{timeout: splitTimeout}}
		_, err := options.awaitOperation(ctx, quiet, control, request)
		return err
	}
	addedCount := 0
	for _, round := range listSplitRounds(len(boundaries), len(destinations)-1) {
		c.reportProgress("added %s of %s boundaries", int64(addedCount), int64(len(boundaries)))
		if err := concurrent.ForEach(ctx, maxConcurrentSplitCount, round, splitAt); err != nil {
			return err
		}
		addedCount += len(round)
	}
	return nil
}

// listSplitRounds orders the indexes of boundaries by bisection, so that those of one round divide different
// partitions. No index exceeds the start of the partition that it divides by more than maxDistance.
func listSplitRounds(boundaryCount, maxDistance int) (rounds [][]int) {
	for first := 0; first < boundaryCount; first += maxDistance {
		count := min(maxDistance, boundaryCount-first)
		for stride := 1 << (bits.Len(uint(count)) - 1); stride > 0; stride /= 2 {
			var round []int
			for distance := stride; distance <= count; distance += 2 * stride {
				round = append(round, first+distance-1)
			}
			rounds = append(rounds, round)
		}
	}
	return rounds
}

// listDestinations returns up to count serving data cells, in the order of spreadOverNodes and otherwise by
// ascending size, and then that of the first partition.
func (c *bulkCommand) listDestinations(ctx context.Context, count int) (names []string, _ error) {
	region, err := c.env.fetchStatus(ctx)
	if err != nil {
		return nil, err
	}
	first := c.listPartitions()[0].Cell
	slices.SortStableFunc(region.Cells, func(a, b *cellindexv1.CellStatus) int {
		return cmp.Compare(a.GetObjectCount(), b.GetObjectCount())
	})
	var candidates []routing.CellID
	for _, candidate := range region.Cells {
		if cell, err := routing.ParseCellID(candidate.Id); err == nil && candidate.Serving && cell != first {
			candidates = append(candidates, cell)
		}
	}
	for _, cell := range spreadOverNodes(first, candidates, count, routing.MustParseMap(c.region.Map()).CellNodes) {
		names = append(names, cell.String())
	}
	return append(names, first.String()), nil
}

// spreadOverNodes selects up to count candidates. Each has the nodes with the fewest replicas of first and of its
// predecessors. Empty partitions use no disk yet, so the sizes of the cells alone would let several fill one node.
func spreadOverNodes(
	first routing.CellID, candidates []routing.CellID, count int, listNodes func(routing.CellID) []routing.Node,
) (ordered []routing.CellID) {
	nodes, replicaCounts := map[routing.CellID][]routing.Node{first: listNodes(first)}, map[string]int{}
	for _, cell := range candidates {
		nodes[cell] = listNodes(cell)
	}
	// The squares prefer several slightly used nodes to one that is used most.
	computeCost := func(cell routing.CellID) (cost int) {
		for _, node := range nodes[cell] {
			cost += replicaCounts[node.Name] * replicaCounts[node.Name]
		}
		return cost
	}
	for chosen, remaining := first, slices.Clone(candidates); len(remaining) > 0 && len(ordered) < count; {
		for _, node := range nodes[chosen] {
			replicaCounts[node.Name]++
		}
		chosen = slices.MinFunc(remaining, func(a, b routing.CellID) int { return computeCost(a) - computeCost(b) })
		ordered = append(ordered, chosen)
		remaining = slices.DeleteFunc(remaining, func(cell routing.CellID) bool { return cell == chosen })
	}
	return ordered
}

func countVersions(usage *cellindexv1.GetBucketUsageResponse) int64 {
	return usage.GetObjectCount() + usage.GetNoncurrentVersionCount() + usage.GetDeleteMarkerCount()
}
