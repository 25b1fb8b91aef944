package index

import (
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// BucketSummary gives the size of what is stored under one routing key.
type BucketSummary struct {
	Key           routing.Key
	Account, Name []byte
	// Exists is false for a deleted bucket, which can still have garbage records.
	Exists      bool
	ObjectCount int64
	// RecordCount counts versions, delete markers, uploads, parts and garbage records.
	RecordCount int64
}

// ScanBuckets calls visit for each bucket record in span, in order. Account and
// Name are valid only during the call.
func ScanBuckets(view kv.Reader, span routing.Span, visit func(BucketSummary)) error {
	var bucket bucketReader
	return kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil {
			return err
		}
		usage := &bucket.usage
		visit(BucketSummary{
			Key: bucket.routingKey, Account: bucket.account, Name: bucket.name, Exists: bucket.exists,
			ObjectCount: usage.current.count,
			RecordCount: usage.current.count + usage.noncurrent.count + usage.deleteMarkerCount +
				usage.uploadCount + usage.parts.count + usage.garbage.count,
		})
		return nil
	})
}

// SpanRanges returns the sorted ranges of storage keys that hold the data of span.
func SpanRanges(span routing.Span) []kv.Range {
	var ranges []kv.Range
	for _, space := range Keyspaces() {
		ranges = append(ranges, encodeSpanRange(space, span))
	}
	return ranges
}
