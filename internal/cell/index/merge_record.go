package index

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// mergeRecordProtocolVersion is the first that stores a mergeRecord.
const mergeRecordProtocolVersion = peerpb.ProtocolV6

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
	// encodedRanges is empty if all keys have the values of the bucketRecord. It can be overflowMarker.
	encodedRanges []byte
	// ranges is nil until loadMergedRanges, so a write need not decode them. With isModified, Flush stores them.
	ranges     []mergedRange
	isModified bool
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
	return mergeRecord{
		sequence: d.readSequence(), elapsedTime: time.Duration(d.readInteger()),
		resumeTime: time.Duration(d.readInteger()), encodedRanges: d.readField(),
	}
}

// storeMergedRanges modifies ranges. Beyond maxMergedRangeCount, the first two get their higher bounds.
func (b *bucketWriter) storeMergedRanges(ranges []mergedRange) {
	ranges = slices.CompactFunc(ranges, func(a, b mergedRange) bool { return a.rangeBounds == b.rangeBounds })
	for ; len(ranges) > maxMergedRangeCount; ranges = slices.Delete(ranges, 1, 2) {
		ranges[0].raiseTo(ranges[1].rangeBounds)
	}
	var encoded []byte
	for i, merged := range ranges {
		if i == 0 {
			merged.startKey = ""
		}
		encoded = appendInteger(appendField(encoded, merged.startKey), merged.lastDeliveredChunk)
		encoded = appendInteger(appendInteger(encoded, merged.lastDisownedChunk), merged.resumeTime)
	}
	b.lastMerge.ranges, b.lastMerge.isModified = nil, false
	b.storeOverflowField(mergedRangesRow, &b.lastMerge.encodedRanges, encoded, len(ranges))
}

func (b *bucketReader) loadMergedRanges() error {
	if b.lastMerge.ranges != nil {
		return nil
	}
	encoded, err := b.readOverflowField(mergedRangesRow, b.lastMerge.encodedRanges)
	var ranges []mergedRange
	d := decoder{remaining: encoded}
	for d.hasMore() {
		ranges = append(ranges, mergedRange{
			d.readString(), rangeBounds{d.readSequence(), d.readSequence(), time.Duration(d.readInteger())},
		})
	}
	if err := cmp.Or(err, d.finish("merged ranges", encoded)); err != nil {
		return err
	}
	b.lastMerge.ranges = ranges
	return nil
}

// findRange returns the index of the loaded range that contains key.
func (m *mergeRecord) findRange(key string) int {
	return sort.Search(len(m.ranges), func(i int) bool { return m.ranges[i].startKey > key }) - 1
}

// listMergedRanges returns the ranges that overlap the keys of span, which are at least one.
// resumeTime is the Scope.ResumeTime of the partition.
func (b *bucketReader) listMergedRanges(span routing.Span, resumeTime time.Duration) (ranges []mergedRange, _ error) {
	whole := rangeBounds{b.delivered.last.chunk, b.lastDisownedChunk, resumeTime}
	if err := b.loadMergedRanges(); err != nil || len(b.lastMerge.ranges) == 0 {
		return []mergedRange{{span.StartKey, whole}}, err
	}
	for _, next := range b.lastMerge.ranges[b.lastMerge.findRange(span.StartKey):] {
		if span.EndKey != "" && next.startKey >= span.EndKey {
			break
		}
		// A value from after the merge applies to all keys.
		if whole.lastDeliveredChunk > b.lastMerge.sequence {
			next.lastDeliveredChunk = whole.lastDeliveredChunk
		}
		if whole.lastDisownedChunk > b.lastMerge.sequence {
			next.lastDisownedChunk = whole.lastDisownedChunk
		}
		if resumeTime != b.lastMerge.resumeTime {
			next.resumeTime = resumeTime
		}
		next.startKey = max(next.startKey, span.StartKey)
		ranges = append(ranges, next)
	}
	return ranges, nil
}

// divideMergedRanges leaves b the ranges of the keys below upper, which has a copy of its record.
func (b *bucketWriter) divideMergedRanges(upper *bucketWriter) error {
	if len(b.lastMerge.encodedRanges) == 0 {
		return nil
	}
	lowerKeys, upperKeys := routing.Span{EndKey: upper.start}, routing.Span{StartKey: upper.start}
	lowerRanges, lowerErr := b.listMergedRanges(lowerKeys, b.lastMerge.resumeTime)
	upperRanges, upperErr := b.listMergedRanges(upperKeys, b.lastMerge.resumeTime)
	b.storeMergedRanges(lowerRanges)
	upper.storeMergedRanges(upperRanges)
	return cmp.Or(lowerErr, upperErr)
}

// findRangeBounds returns the highest bounds of the keys of span.
func (b *bucketReader) findRangeBounds(span routing.Span, resumeTime time.Duration) (bounds rangeBounds, _ error) {
	ranges, err := b.listMergedRanges(span, resumeTime)
	for _, merged := range ranges {
		bounds.raiseTo(merged.rangeBounds)
	}
	return bounds, err
}

// isSequenceDisowned reports whether a garbage chunk or an upload of key precedes a demotion that has dropped it.
func (b *bucketReader) isSequenceDisowned(key string, number sequence) (bool, error) {
	if number > b.lastDisownedChunk {
		return false, nil
	}
	bounds, err := b.findRangeBounds(routing.Span{StartKey: key, EndKey: key + "\x00"}, 0)
	return number <= bounds.lastDisownedChunk, err
}

// recordDeliveredChunk follows the extension of the deliveredRange to chunk.
func (b *bucketWriter) recordDeliveredChunk(key string, chunk sequence) error {
	m := &b.lastMerge
	if err := b.loadMergedRanges(); err != nil || len(m.ranges) == 0 {
		return err
	}
	if chunk <= m.sequence {
		merged := &m.ranges[m.findRange(key)]
		merged.lastDeliveredChunk, m.isModified = max(merged.lastDeliveredChunk, chunk), true
		return nil
	}
	// No time before the merge is restorable any more, so only an earlier demotion can still need the ranges.
	hasOwnDemotion := func(merged mergedRange) bool { return merged.lastDisownedChunk != b.lastDisownedChunk }
	if b.lastDisownedChunk > m.sequence || !slices.ContainsFunc(m.ranges, hasOwnDemotion) {
		b.storeMergedRanges(nil)
	}
	return nil
}

// flushMergedRanges stores the deliveries of a batch with one write.
func (b *bucketWriter) flushMergedRanges() {
	if b.lastMerge.isModified {
		b.storeMergedRanges(b.lastMerge.ranges)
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
	bounds, rangeErr := bucket.findRangeBounds(span, resumeTime)
	return bounds.resumeTime, cmp.Or(err, rangeErr)
}
