package client

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// isAccountListing reports whether request asks for the buckets of all of an account's cells.
func isAccountListing(request *cellindexv1.Request) bool {
	return request.GetListBuckets() != nil && request.GetListBuckets().Span == nil
}

// bucketListing collects one page of an account's buckets.
type bucketListing struct {
	client  *Client
	request *cellindexv1.ListBucketsRequest

	mutex  sync.Mutex
	merged cellindexv1.ListBucketsResponse
}

func (c *Client) listAccountBuckets(
	ctx context.Context,
	request *cellindexv1.ListBucketsRequest,
) (*cellindexv1.Response, error) {
	timeout := c.getTimeout(ctx)
	if request.AllowPartial {
		timeout /= 2 // The partial result must arrive before the caller's deadline.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	listing := &bucketListing{client: c, request: request}
	group, ctx := errgroup.WithContext(ctx)
	chargedCells := make(map[CellID]bool)
	for _, shard := range c.routes.hasher.AccountSpans(request.Account) {
		for route := range c.getMap().RoutesIn(shard) {
			span, hasBuckets := route.Span.ListedBuckets()
			if !hasBuckets {
				continue
			}
			isCharged := chargedCells[route.Cell]
			chargedCells[route.Cell] = true
			group.Go(func() error { return listing.handleFailure(listing.listSpan(ctx, span, isCharged)) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return listing.merged.Envelope(), nil
}

// listSpan continues until the owners' answers cover span, so a stale map
// cannot make it omit a bucket.
func (l *bucketListing) listSpan(ctx context.Context, span routing.Span, isCharged bool) error {
	for {
		response, err := l.client.executeCall(ctx, l.buildRequest(span).Envelope(), isCharged)
		if err != nil {
			return err
		}
		page := response.GetListBuckets()
		covered, err := routing.ParseSpan(page.GetSpan())
		if err != nil || covered.First != span.First || !span.Covers(covered) {
			return cellindexv1.Errorf(
				cellindexv1.Error_INTERNAL,
				"ListBuckets covered span %v, expected a leading part of %v",
				covered,
				span,
			)
		}
		l.addPage(page)
		if covered.Last == span.Last {
			return nil
		}
		span.First, isCharged = covered.Last.Next(), true
	}
}

func (l *bucketListing) buildRequest(span routing.Span) *cellindexv1.ListBucketsRequest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request := l.request.CloneVT()
	request.Span, request.LastName = span.Proto(), cmp.Or(l.merged.NextContinuationToken, request.LastName)
	return request
}

func (l *bucketListing) addPage(page *cellindexv1.ListBucketsResponse) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	merged := &l.merged
	merged.Buckets = mergeBuckets(merged.Buckets, page.Buckets)
	if size := l.request.PageSize(); len(merged.Buckets) > size || page.NextContinuationToken != "" {
		merged.Buckets = merged.Buckets[:size]
		merged.NextContinuationToken = merged.Buckets[size-1].Name
	}
}

// mergeBuckets merges two sorted lists.
func mergeBuckets(first, second []*cellindexv1.Bucket) []*cellindexv1.Bucket {
	merged := make([]*cellindexv1.Bucket, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		if cellindexv1.CompareBuckets(first[0], second[0]) > 0 {
			first, second = second, first
		}
		merged, first = append(merged, first[0]), first[1:]
	}
	return append(append(merged, first...), second...)
}

// handleFailure returns err unless the caller accepts a partial result in its place.
func (l *bucketListing) handleFailure(err error) error {
	if err == nil || !l.request.AllowPartial || cellindexv1.AsError(err).Outcome == cellindexv1.Error_REJECTED {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.merged.Partial = true
	return nil
}
