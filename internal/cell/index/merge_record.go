package index

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// mergeRecordProtocolVersion is the first that stores a mergeRecord.
const mergeRecordProtocolVersion = peerpb.ProtocolV6

// maxMergedRangeCount bounds the size of a bucketRecord. Beyond it, the first two ranges get their higher bounds.
const maxMergedRangeCount = 16

// mergeRecord describes the last merge that has formed a partition, or is zero.
//
// The sequences and times of one key ascend, but those of two partitions are not comparable. A merged bucketRecord has
// the higher of each, which is safe for all its keys. The ranges have the exact value for each key.
type mergeRecord struct {
	// sequence is at or above those from before the merge, and below all later ones.
	sequence sequence
	// elapsedTime is that of the merge. It is below that of one side, whose garbage is then dated in the future.
	elapsedTime time.Duration
	// resumeTime is the Scope.ResumeTime after the merge. Each later recovery changes that.
	resumeTime time.Duration
	// encodedRanges is empty if all keys have the values of the bucketRecord. A write need not decode it.
	encodedRanges []byte
}

// mergedRange applies to the keys from startKey to the next range.
type mergedRange struct {
	// startKey is empty in the first range.
	startKey string
	rangeBounds
}

type rangeBounds struct {
	lastDeliveredChunk, lastDisownedChunk sequence
	// resumeTime is that of the last recovery of the keys, which no merge has shifted.
	resumeTime time.Duration
}

func (b *rangeBounds) raiseTo(other rangeBounds) {
	b.lastDeliveredChunk = max(b.lastDeliveredChunk, other.lastDeliveredChunk)
	b.lastDisownedChunk = max(b.lastDisownedChunk, other.lastDisownedChunk)
	b.resumeTime = max(b.resumeTime, other.resumeTime)
}

func (m *mergeRecord) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(appendInteger(buffer, m.sequence), m.elapsedTime), m.resumeTime)
	return appendField(buffer, m.encodedRanges)
}

func (d *decoder) readMergeRecord() mergeRecord {
	return mergeRecord{d.readSequence(), time.Duration(d.readInteger()), time.Duration(d.readInteger()), d.readField()}
}

func (m *mergeRecord) setRanges(ranges []mergedRange) {
	ranges = slices.CompactFunc(ranges, func(a, b mergedRange) bool { return a.rangeBounds == b.rangeBounds })
	for ; len(ranges) > maxMergedRangeCount; ranges = slices.Delete(ranges, 1, 2) {
		ranges[0].raiseTo(ranges[1].rangeBounds)
	}
	ranges[0].startKey, m.encodedRanges = "", nil
	for _, merged := range ranges {
		encoded := appendInteger(appendField(m.encodedRanges, merged.startKey), merged.lastDeliveredChunk)
		m.encodedRanges = appendInteger(appendInteger(encoded, merged.lastDisownedChunk), merged.resumeTime)
	}
}

// listMergedRanges returns the ranges that overlap the keys of span, which are at least one.
// resumeTime is the Scope.ResumeTime of the partition.
func (r *bucketRecord) listMergedRanges(span routing.Span, resumeTime time.Duration) (ranges []mergedRange) {
	whole := rangeBounds{r.delivered.last.chunk, r.lastDisownedChunk, resumeTime}
	d := decoder{remaining: r.lastMerge.encodedRanges}
	for d.hasMore() {
		next := mergedRange{startKey: d.readString()}
		next.rangeBounds = rangeBounds{d.readSequence(), d.readSequence(), time.Duration(d.readInteger())}
		// A value from after the merge applies to all keys.
		if whole.lastDeliveredChunk > r.lastMerge.sequence {
			next.lastDeliveredChunk = whole.lastDeliveredChunk
		}
		if whole.lastDisownedChunk > r.lastMerge.sequence {
			next.lastDisownedChunk = whole.lastDisownedChunk
		}
		if resumeTime != r.lastMerge.resumeTime {
			next.resumeTime = resumeTime
		}
		if next.startKey <= span.StartKey {
			next.startKey, ranges = span.StartKey, ranges[:0]
		}
		if span.EndKey == "" || next.startKey < span.EndKey {
			ranges = append(ranges, next)
		}
	}
	if len(ranges) == 0 || d.failed {
		return []mergedRange{{span.StartKey, whole}}
	}
	return ranges
}

// findRangeBounds returns the highest bounds of the keys of span.
func (r *bucketRecord) findRangeBounds(span routing.Span, resumeTime time.Duration) (bounds rangeBounds) {
	for _, merged := range r.listMergedRanges(span, resumeTime) {
		bounds.raiseTo(merged.rangeBounds)
	}
	return bounds
}

// isSequenceDisowned reports whether a garbage chunk or an upload of key precedes a demotion that has dropped it.
func (r *bucketRecord) isSequenceDisowned(key string, number sequence) bool {
	return number <= r.lastDisownedChunk && (len(r.lastMerge.encodedRanges) == 0 ||
		number <= r.findRangeBounds(routing.Span{StartKey: key, EndKey: key + "\x00"}, 0).lastDisownedChunk)
}

// recordDeliveredChunk follows the extension of the deliveredRange to chunk.
func (b *bucketWriter) recordDeliveredChunk(key string, chunk sequence) {
	if len(b.lastMerge.encodedRanges) == 0 {
		return
	}
	ranges := b.listMergedRanges(b.getPartition(), b.lastMerge.resumeTime)
	isNeeded := chunk <= b.lastMerge.sequence // Otherwise no time before the merge is restorable any more.
	for i := range ranges {
		if ranges[i].startKey <= key && (i+1 == len(ranges) || key < ranges[i+1].startKey) {
			ranges[i].lastDeliveredChunk = max(ranges[i].lastDeliveredChunk, chunk)
		}
		isNeeded = isNeeded || ranges[i].lastDisownedChunk != b.lastDisownedChunk
	}
	if b.lastMerge.encodedRanges, b.modified = nil, true; isNeeded {
		b.lastMerge.setRanges(ranges)
	}
}

// getChunkTime returns an elapsed time at or after the creation of a chunk that is dated at storedTime.
func (r *bucketRecord) getChunkTime(number sequence, storedTime time.Duration) time.Duration {
	if number <= r.lastMerge.sequence {
		return min(storedTime, r.lastMerge.elapsedTime)
	}
	return storedTime
}

// ReadResumeTime returns the highest ownership.Record.ResumeTime that a recovery has given a key of span, which lies
// in the partition at start. resumeTime is that of the partition, which a merge can have raised.
func ReadResumeTime(
	view kv.Reader, start routing.Position, span routing.Span, resumeTime time.Duration,
) (time.Duration, error) {
	var bucket bucketReader
	err := bucket.loadRecord(view, start)
	return bucket.findRangeBounds(span, resumeTime).resumeTime, err
}
