package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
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
)

func (c *bulkCommand) listPartitions() []routing.Route {
	routes := routing.MustParseMap(c.region.Map())
	return routes.ListPartitions(routes.Hasher().Key(c.account, c.bucket))
}

// splitForImport divides an absent or empty bucket that file would take above the limit of a cell, into partitions
// of half that limit. The balancer can do that later, so a failure is only a warning.
func (c *bulkCommand) splitForImport(ctx context.Context, file *bucketfile.SortedFile) {
	if file.VersionCount < minSplitVersionCount {
		return
	}
	err := c.env.withControl(ctx, func(control *controlConnection) error {
		limitContext, cancel := context.WithTimeout(ctx, limitTimeout)
		defer cancel()
		listed, _ := control.admin().ListOperations(limitContext, &cellindexv1.ListOperationsRequest{})
		limit := int64(listed.GetAutomation().GetMaxCellRecordCount())
		if !listed.GetAutomation().GetSplitsBuckets() || listed.Automation.GetPaused() || file.VersionCount <= limit {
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
}

// splitEmptyBucket leaves a bucket with data, or with an incomplete import, to the refusal or continuation of the
// import.
func (c *bulkCommand) splitEmptyBucket(
	ctx context.Context, control *controlConnection, boundaries []string,
) (err error) {
	created, err := c.region.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: c.account, Bucket: c.bucket})
	if err == nil {
		// Only a bucket that exists can be split, and a deleted one keeps its partitions.
		deletion := &cellindexv1.DeleteBucketRequest{Account: c.account, Bucket: c.bucket, BucketId: created.BucketId}
		defer func() {
			_, deletionErr := c.region.DeleteBucket(context.WithoutCancel(ctx), deletion)
			err = errors.Join(err, deletionErr)
		}()
	} else if !errors.Is(err, cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU) {
		return err
	}
	usage, err := c.region.GetBucketUsage(ctx, &cellindexv1.GetBucketUsageRequest{Account: c.account, Bucket: c.bucket})
	if errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) || countVersions(usage)+usage.GetUploadCount() > 0 {
		return nil
	}
	if err != nil {
		return err
	}
	destinations, err := c.listDestinations(ctx)
	for i := 0; err == nil && len(destinations) > 1 && i < len(boundaries); i++ {
		c.reportProgress("added %s of %s boundaries", int64(i), int64(len(boundaries)))
		request := &cellindexv1.StartOperationRequest{
			Kind: cellindexv1.Operation_SPLIT_BUCKET, Account: c.account, Bucket: c.bucket,
			Boundary: boundaries[i], Destination: destinations[i%len(destinations)],
		}
		options := operationOptions{waitOptions: waitOptions{timeout: splitTimeout}}
		_, err = options.awaitOperation(ctx, c.env, control, request)
	}
	return err
}

// listDestinations returns the serving data cells by ascending size, with that of the first partition last.
func (c *bulkCommand) listDestinations(ctx context.Context) (names []string, _ error) {
	region, err := c.env.fetchStatus(ctx)
	if err != nil {
		return nil, err
	}
	first := c.listPartitions()[0].Cell.String()
	slices.SortStableFunc(region.Cells, func(a, b *cellindexv1.CellStatus) int {
		return cmp.Compare(a.GetObjectCount(), b.GetObjectCount())
	})
	for _, candidate := range region.Cells {
		if candidate.Serving && candidate.Id != first {
			names = append(names, candidate.Id)
		}
	}
	return append(names, first), nil
}

func countVersions(usage *cellindexv1.GetBucketUsageResponse) int64 {
	return usage.GetObjectCount() + usage.GetNoncurrentVersionCount() + usage.GetDeleteMarkerCount()
}
