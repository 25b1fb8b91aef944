package index

import (
	"cmp"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// GarbageSummary describes the unacknowledged garbage records of a span.
type GarbageSummary struct {
	RecordCount, Bytes int64
	// OldestTime is the span time of the oldest record. It is 0 if there is none.
	OldestTime time.Duration
}

// SummarizeGarbage reads each bucket record in span, and the oldest chunk of
// each bucket that has garbage.
func SummarizeGarbage(view kv.Reader, span routing.Span) (GarbageSummary, error) {
	chunks, err := view.NewIterator(encodeSpanRange(garbageKeyspace, span))
	if err != nil {
		return GarbageSummary{}, err
	}
	var summary GarbageSummary
	var bucket bucketReader
	var oldest garbageChunk
	err = kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil || bucket.usage.garbage.count == 0 {
			return err
		}
		if !chunks.SeekGE(encodeSequenceKey(garbageKeyspace, bucket.routingKey, 0)) {
			return newCorruptionError("bucket record without its garbage", value)
		}
		if err := oldest.decode(chunks.Value()); err != nil {
			return err
		}
		if summary.RecordCount == 0 || oldest.spanTime < summary.OldestTime {
			summary.OldestTime = oldest.spanTime
		}
		summary.RecordCount += bucket.usage.garbage.count
		summary.Bytes += bucket.usage.garbage.bytes
		return nil
	})
	return summary, cmp.Or(chunks.Close(), err)
}
