package client

import (
	"context"
	"errors"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// maxSummedBucketCount bounds the split buckets of a page whose partitions are called at one time.
const maxSummedBucketCount = 4

func needsUsageSum(bucket *cellindexv1.ScannedBucket) bool { return bucket.NeedsUsageSum }

// addSplitUsages completes a page of ScanBuckets. It drops a split bucket that has been deleted since.
func (c *Client) addSplitUsages(
	ctx context.Context, page *cellindexv1.ScanBucketsResponse,
) (*cellindexv1.Response, error) {
	split := slices.DeleteFunc(slices.Clone(page.Buckets), func(bucket *cellindexv1.ScannedBucket) bool {
		return !bucket.NeedsUsageSum
	})
	err := concurrent.ForEach(ctx, maxSummedBucketCount, split,
		func(ctx context.Context, _ int, bucket *cellindexv1.ScannedBucket) error {
			request := &cellindexv1.GetBucketUsageRequest{Account: bucket.Account, Bucket: bucket.Name}
			usage, err := c.GetBucketUsage(ctx, request)
			if errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
				return nil
			}
			bucket.Usage, bucket.NeedsUsageSum = usage, false
			return err
		})
	if err != nil {
		return nil, err
	}
	page.Buckets = slices.DeleteFunc(page.Buckets, needsUsageSum)
	return page.Envelope(), nil
}
