package client

import (
	"context"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// This file recognizes the calls that need more than one cell's answer. The routing map only suggests
// which partitions to call in parallel. A result is complete once the answers themselves cover all keys.

// needsSeveralCells reports whether no single cell should get the first attempt of started.
func (c *Client) needsSeveralCells(started *call) bool {
	// The entries of other partitions must not wait for the cell of the first.
	isSplitDeletion := started.request.GetDeleteObjects() != nil &&
		c.getMap().Lookup(started.position).Span.IsPartial()
	return isSplitDeletion || isAccountListing(started.request) || started.request.GetReadChanges() != nil ||
		startsInsideBucket(started.request.GetScanBuckets())
}

// completeResult is completeResponse for a finished call, which may have failed.
func (c *call) completeResult() (isComplete bool) {
	return completeResponse(c.response) && c.failure.GetCovered() == nil && !c.needsDivision
}

// completeResponse prepares the answer of one partition for the caller, unless that needs further ones.
// response may be nil.
func completeResponse(response *cellindexv1.Response) (isComplete bool) {
	if page := viewPage(response); page.nextPartitionKey != nil {
		if page.isEmpty && *page.nextPartitionKey != "" {
			return false
		}
		*page.nextPartitionKey = ""
	}
	return response.GetDeleteObjects().GetCovered() == nil && response.GetGetBucketUsage().GetPartition() == nil &&
		!slices.ContainsFunc(response.GetScanBuckets().GetBuckets(), needsUsageSum)
}

func (c *Client) continueInBackground(started *call) {
	go func() { started.callback(c.continueAcrossCells(context.Background(), started)) }()
}

// continueAcrossCells completes a call that has either not started, or has the result of one partition.
func (c *Client) continueAcrossCells(ctx context.Context, first *call) (*cellindexv1.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, first.expiryTime-c.now())
	defer cancel()
	switch request := first.request; {
	case request.GetListBuckets() != nil:
		return c.listAccountBuckets(ctx, request.GetListBuckets())
	case request.GetReadChanges() != nil:
		return c.readChanges(ctx, request.GetReadChanges())
	case request.GetDeleteObjects() != nil:
		return c.deleteAcrossPartitions(ctx, first)
	case request.GetGetBucketUsage() != nil:
		return c.sumUsage(ctx, first)
	case startsInsideBucket(request.GetScanBuckets()):
		return c.scanFromNextBucket(ctx, request.GetScanBuckets())
	case request.GetScanBuckets() != nil:
		return c.addSplitUsages(ctx, first.response.GetScanBuckets())
	default:
		return c.listAcrossPartitions(ctx, first)
	}
}

// listBoundaries returns up to maxCount first keys of the partitions after position that have prefix, by the map.
func (c *Client) listBoundaries(position routing.Position, prefix string, maxCount int) (boundaries []string) {
	rest := routing.Span{First: position.Key, Last: position.Key, StartKey: position.ObjectKey}
	for route := range c.getMap().RoutesIn(rest) {
		boundary := route.Span.StartKey
		if boundary == position.ObjectKey {
			continue
		}
		if len(boundaries) == maxCount || !strings.HasPrefix(boundary, prefix) {
			break
		}
		boundaries = append(boundaries, boundary)
	}
	return boundaries
}

func newPartitionError(first *call, partitionKey string, actual *cellindexv1.KeyRange) *cellindexv1.Error {
	return cellindexv1.Errorf(cellindexv1.Error_INTERNAL, "%s: the answer covers the keys from %q to %q, expected %q",
		first.method, actual.GetStart(), actual.GetEnd(), partitionKey)
}
