package index

import (
	"bytes"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/kv"
	"github.com/vokara/cellindex/internal/routing"
)

// maxScannedBucketCount bounds the work of one call, so that an account with
// millions of buckets takes turns with the cell's other accounts.
const maxScannedBucketCount = 16_384

// listBuckets answers for a leading part of the request's span. Records are in
// hash order, so it scans all of that part and keeps the lowest names.
func listBuckets(view kv.Reader, scope Scope, request *cellindexv1.ListBucketsRequest) (*cellindexv1.Response, error) {
	span, err := parseOptionalSpan(request.Span)
	if err != nil {
		return nil, err
	}
	span, _ = span.Intersect(scope.Span)
	limit := request.PageSize()
	lowest := lowestBuckets{limit: limit + 1, cutoff: request.LastName}
	prefix := []byte(request.Prefix)
	var bucket bucketReader
	scannedCount := 0
	err = kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil {
			return err
		}
		if bucket.exists && string(bucket.account) == request.Account &&
			bytes.HasPrefix(bucket.name, prefix) && string(bucket.name) > request.ContinuationToken {
			lowest.offer(&bucket)
		}
		if scannedCount++; scannedCount == maxScannedBucketCount {
			span.Last = bucket.routingKey
			return kv.ErrStopScan
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	lowest.trim()
	response := &cellindexv1.ListBucketsResponse{Buckets: lowest.buckets, Span: span.Proto()}
	if len(response.Buckets) > limit {
		response.Buckets = response.Buckets[:limit]
		response.NextContinuationToken = response.Buckets[limit-1].Name
	}
	return response.Envelope(), nil
}

// lowestBuckets selects the limit lowest names in memory proportional to limit.
type lowestBuckets struct {
	limit   int
	buckets []*cellindexv1.Bucket
	// cutoff, unless it is empty, is the highest name that can still be selected.
	cutoff string
}

func (l *lowestBuckets) offer(bucket *bucketReader) {
	if l.cutoff != "" && string(bucket.name) > l.cutoff {
		return
	}
	if l.buckets = append(l.buckets, bucket.describe()); len(l.buckets) == 2*l.limit {
		l.trim()
	}
}

// trim sorts the buckets and drops those beyond the limit.
func (l *lowestBuckets) trim() {
	slices.SortFunc(l.buckets, cellindexv1.CompareBuckets)
	if len(l.buckets) > l.limit {
		l.buckets = l.buckets[:l.limit]
		l.cutoff = l.buckets[l.limit-1].Name
	}
}

// decodeScanned sets b from an entry of the bucket keyspace.
func (b *bucketReader) decodeScanned(storageKey, value []byte) error {
	if len(storageKey) != keyPrefixSize {
		return newCorruptionError("bucket key", storageKey)
	}
	b.routingKey = routing.Key(storageKey[1:])
	return b.decode(value)
}
