package client

import (
	"context"
	"errors"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxSummedBucketCount bounds the split buckets of a page whose partitions are called at one time.
const maxSummedBucketCount = 4

// maxScanPageSize is below the 4 MiB that a gRPC client accepts by default.
const maxScanPageSize = 3 << 20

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
	limitScanPage(page, c.getMap().Hasher())
	return page.Envelope(), nil
}

// limitScanPage ends page before the bucket with which it would exceed maxScanPageSize, unless that is the first.
func limitScanPage(page *cellindexv1.ScanBucketsResponse, hasher routing.Hasher) {
	size := 0
	for index, bucket := range page.Buckets {
		if size += bucket.SizeVT(); size > maxScanPageSize && index > 0 {
			key := hasher.Key(bucket.Account, bucket.Name)
			page.Buckets, page.NextCursor = page.Buckets[:index], key[:]
			return
		}
	}
}

// startsInsideBucket reports whether request, which may be nil, is a valid first page of a span with a start key.
func startsInsideBucket(request *cellindexv1.ScanBucketsRequest) bool {
	if request.GetSpan().GetStartKey() == "" || len(request.Cursor) > 0 || request.MaxBuckets < 0 {
		return false
	}
	_, err := routing.ParseSpan(request.Span)
	return err == nil
}

// scanFromNextBucket skips the bucket in which the span starts. It belongs to the span of its first partition,
// whose cell must not delay this scan.
func (c *Client) scanFromNextBucket(
	ctx context.Context, request *cellindexv1.ScanBucketsRequest,
) (*cellindexv1.Response, error) {
	span, _ := routing.ParseSpan(request.Span)
	listed, hasBuckets := span.ListedBuckets()
	if !hasBuckets {
		return (&cellindexv1.ScanBucketsResponse{}).Envelope(), nil
	}
	continued := request.CloneVT()
	continued.Cursor = listed.First[:]
	return c.Do(ctx, continued.Envelope())
}
