package index

import (
	"cmp"
	"errors"

	"github.com/vokara/cellindex/internal/base/kv"
)

// MergePartitions removes boundary, in the log entry that joins two spans. scope has the joined span. Its elapsed
// time must not exceed that of either part, because the stored times of garbage and completions stay unchanged.
// Errors are as for BeginSplit.
func (e *Evaluator) MergePartitions(transaction kv.Transaction, scope Scope, boundary string) error {
	lowerSpan, upperSpan := scope.getPartition(), scope.getPartition()
	if boundary == lowerSpan.StartKey || !isInKeyRange(boundary, lowerSpan.StartKey, lowerSpan.EndKey) {
		return newInvalidArgument("boundary is %s, expected a key inside span %v", quoteValue(boundary), lowerSpan)
	}
	lowerSpan.EndKey, upperSpan.StartKey = boundary, boundary
	lower, err := e.loadPartition(transaction, lowerSpan)
	if err != nil {
		return err
	}
	upper, err := e.loadPartition(transaction, upperSpan)
	if err != nil {
		return err
	}
	if err := cmp.Or(lower.checkIsMergeable(), upper.checkIsMergeable()); err != nil {
		return err
	}
	if lower.stateRevision != upper.stateRevision || lower.isUnpublished || lower.isClosed {
		return newUnavailable("a change of bucket %q has not yet reached all its partitions", lower.name)
	}
	for _, side := range [...]*bucketWriter{lower, upper} {
		if err := side.checkNoRestore(scope); err != nil {
			return err
		}
	}

	for _, side := range [...]*bucketWriter{lower, upper} {
		side.flushGarbage()
		side.flushChanges()
	}
	lower.setScope(scope)
	if err := lower.feed.addUpper(&upper.feed, boundary); err != nil {
		return err
	}
	lower.addRecord(&upper.bucketRecord)
	hasUpperStream := upper.usage.garbage.count > 0 || upper.feed.size > 0
	upper.deleteRecord()
	e.invalidateCaches(scope)
	if !hasUpperStream {
		return nil
	}
	lower.transfer = &garbageTransfer{
		transferProgress: transferProgress{id: lower.allocateSequence(), mode: joiningStreams, boundary: boundary},
	}
	return lower.joinFewChunks()
}

func (b *bucketReader) checkIsMergeable() error {
	record, err := b.readImport()
	if record.isIncomplete() || !b.isMigrated() {
		return newUnavailable("bucket %q has an incomplete import, or is deleting the parts of a canceled one", b.name)
	}
	return cmp.Or(err, b.checkNoTransfer())
}

// addRecord extends the partition by the following one.
func (b *bucketWriter) addRecord(upper *bucketRecord) {
	b.usage.add(&upper.usage)
	b.end, b.modified = upper.end, true
	b.hasLostAllRows = b.hasLostAllRows || upper.hasLostAllRows
	b.lastSequence = max(b.lastSequence, upper.lastSequence)
	b.lastDisownedChunk = max(b.lastDisownedChunk, upper.lastDisownedChunk)
	b.promotionTime = max(b.promotionTime, upper.promotionTime)
	b.identifierOffset = max(b.identifierOffset, upper.identifierOffset)
	b.collectedTimeMs = max(b.getCollectedTimeMs(), upper.getCollectedTimeMs())
	b.delivered.addRange(upper.delivered)
}

// deleteRecord deletes the rows that describe a partition other than the first, except for its stream.
func (b *bucketWriter) deleteRecord() {
	b.deletePartitionImport()
	b.writer.Delete(encodeBucketKey(b.getStart()))
	b.writer.Delete(b.encodeConfigurationKey())
	b.writer.Delete(b.encodeCompletionCursorKey())
	b.deleteRestoreRows()
	b.bucketRecord, b.modified = bucketRecord{}, false
}

// joinFewChunks leaves a long stream to the background.
func (b *bucketWriter) joinFewChunks() error {
	var step *TransferStep
	err := kv.LimitScans(b.reader, 2*finalTransferLimits.ScanCount, func() (err error) {
		step, err = b.planTransferStep(finalTransferLimits)
		return err
	})
	if errors.Is(err, kv.ErrScanLimit) {
		return nil
	}
	if err != nil {
		return err
	}
	return b.applyTransferStep(step)
}
