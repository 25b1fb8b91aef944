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
// each partition that has garbage.
func SummarizeGarbage(view kv.Reader, span routing.Span) (GarbageSummary, error) {
	chunks, err := view.NewIterator(encodeSpanRange(garbageKeyspace, span))
	if err != nil {
		return GarbageSummary{}, err
	}
	var summary GarbageSummary
	var bucket bucketReader
	var oldest garbageChunk
	hasOldestTime := false
	addChunk := func(_ sequence, chunk *garbageChunk, _ int) error {
		if !hasOldestTime || chunk.spanTime < summary.OldestTime {
			summary.OldestTime, hasOldestTime = chunk.spanTime, true
		}
		return kv.ErrStopScan
	}
	err = kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil || bucket.usage.garbage.count == 0 {
			return err
		}
		summary.RecordCount += bucket.usage.garbage.count
		summary.Bytes += bucket.usage.garbage.bytes
		if bucket.hasBeenSplit {
			return bucket.visitStreams(func(stream routing.Position) error {
				return scanChunks(view, encodeChunkRange(stream, 0, endOfChunks), addChunk)
			})
		}
		if !chunks.SeekGE(encodeChunkKey(bucket.getStart(), 0)) {
			return newCorruptionError("bucket record without its garbage", value)
		}
		err := oldest.decode(chunks.Value())
		_ = addChunk(0, &oldest, 0)
		return err
	})
	return summary, cmp.Or(chunks.Close(), err)
}
