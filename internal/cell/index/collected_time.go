package index

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// getCollectedTimeMs returns a time that no version with delivered garbage exceeds, whatever the clocks have shown.
func (r *bucketRecord) getCollectedTimeMs() int64 {
	return cmp.Or(r.collectedTimeMs, r.delivered.last.chunk.toMilliseconds())
}

func (b *bucketWriter) raiseCollectedTime(timeMs int64) {
	if b.collectedTimeMs == 0 && b.usage.garbage.count > 0 {
		// Garbage from before protocol version 4 has had no recordReleaseTime, but this ID exceeds its versions'.
		timeMs = max(timeMs, b.lastSequence.toMilliseconds())
	}
	if next := max(b.getCollectedTimeMs(), timeMs); next != b.collectedTimeMs {
		b.collectedTimeMs, b.modified = next, true
	}
}

// recordReleaseTime covers a version that is dated after the garbage record of its location.
func (b *bucketWriter) recordReleaseTime(released *version) {
	if released.lastModifiedMs > b.wallTimeMs {
		b.raiseCollectedTime(released.lastModifiedMs)
	}
}

// recordDeliveryTime must precede the extension of the deliveredRange to delivered.
func (b *bucketWriter) recordDeliveryTime(delivered *dueRecord) {
	b.raiseCollectedTime(delivered.message.CreationTimeMs)
}

// startCollectedTime precedes each new garbage record, so a bucket without the time has only older garbage.
func (b *bucketWriter) startCollectedTime() {
	if b.collectedTimeMs == 0 {
		b.raiseCollectedTime(1)
	}
}

// mayHaveCollected reports whether imported can have been in the bucket before its last delivered garbage.
// A version with neither a write ID nor a time can be of any age.
func (r *bucketRecord) mayHaveCollected(imported *cellindexv1.ObjectVersion) bool {
	lastChunk, collectedTimeMs := r.delivered.last.chunk, r.getCollectedTimeMs()
	if lastChunk == 0 || sequence(imported.WriteId) > lastChunk {
		return false
	}
	// After a recovery, the bucket's IDs also exceed those of newer writes in other cells.
	areIDsComparable := imported.WriteId != 0 && lastChunk.toMilliseconds() <= collectedTimeMs
	return areIDsComparable || imported.LastModifiedMs <= collectedTimeMs
}
