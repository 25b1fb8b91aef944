package index

import (
	"cmp"
	"errors"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
)

// MergedSide has the fields of the Scope that one of two merged partitions had.
type MergedSide struct {
	ResumeTime time.Duration
	HistoryID  uint64
}

// MergePartitions removes boundary, in the log entry that joins two spans. scope has the joined span. Its elapsed
// time must not exceed that of either part, because the stored times of garbage and completions stay unchanged.
// sides describes the lower and the upper part. Errors are as for BeginSplit.
func (e *Evaluator) MergePartitions(
	transaction kv.Transaction, scope Scope, boundary string, sides [2]MergedSide,
) error {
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
	if err := cmp.Or(lower.checkIsMergeable(&scope), upper.checkIsMergeable(&scope)); err != nil {
		return err
	}
	if err := cmp.Or(lower.checkMergeKeepsRole(scope), lower.checkMergeKeepsHolds(&upper.bucketRecord)); err != nil {
		return err
	}
	if !lower.isMergeableWith(upper.sharedFields) || lower.isUnpublished || lower.isClosed {
		return newUnavailable("a change of bucket %q has not yet reached all its partitions", lower.name)
	}

	for _, side := range [...]*bucketWriter{lower, upper} {
		side.flushGarbage()
		side.flushChanges()
	}
	lower.setScope(scope)
	if err := lower.addUpperFeed(&upper.bucketReader, &scope, sides); err != nil {
		return err
	}
	if err := lower.addRecord(&upper.bucketReader, scope, sides); err != nil {
		return err
	}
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

func (b *bucketReader) checkIsMergeable(scope *Scope) error {
	err := cmp.Or(b.checkMayBegin(boundaryOperation, scope), b.checkNoTransfer())
	if err == nil && !b.isMigrated() {
		return newUnavailable("bucket %q is deleting the parts of a canceled import", b.name)
	}
	return err
}

// addRecord extends the partition by the following one.
func (b *bucketWriter) addRecord(upper *bucketReader, scope Scope, sides [2]MergedSide) error {
	ranges, lowerErr := b.listMergedRanges(b.getPartition(), sides[0].ResumeTime)
	upperRanges, upperErr := upper.listMergedRanges(upper.getPartition(), sides[1].ResumeTime)
	if err := cmp.Or(lowerErr, upperErr); err != nil {
		return err
	}
	ranges = append(ranges, upperRanges...)
	b.recoveries = b.mergeRecoveries(upper, scope.HistoryID, sides)
	b.discardClassRows()
	b.addCombinedFields(&upper.bucketRecord)
	b.end, b.modified = upper.end, true
	b.lastDisownedChunk = max(b.lastDisownedChunk, upper.lastDisownedChunk)
	b.delivered.addRange(upper.delivered)
	b.standbyHolds = encodeStandbyHolds(b.standbyHolds.mergeHolds(upper.standbyHolds, b.spanTime))
	if scope.SupportsProtocol(mergeRecordProtocolVersion) {
		b.lastMerge.sequence, b.lastMerge.elapsedTime = b.lastSequence, b.spanTime
		b.lastMerge.resumeTime = scope.ResumeTime
		b.storeMergedRanges(ranges)
		b.allocateSequence() // The next demotion then exceeds lastMerge.sequence.
	}
	revision := b.stateRevision
	err := b.amendState(rowRequirements{needsVersioning: upper.isVersioned()})
	if b.stateRevision != revision {
		b.requireExchange(scope.HistoryID)
	}
	return err
}

// deleteRecord deletes the rows that describe a partition other than the first, except for its stream.
func (b *bucketWriter) deleteRecord() {
	b.deletePartitionImport()
	b.writer.Delete(encodeBucketKey(b.getStart()))
	b.writer.Delete(b.encodeConfigurationKey())
	b.writer.Delete(b.encodeCompletionCursorKey())
	b.deleteRestoreRows()
	b.storeFloors(changeFloors{ranges: make([]changeFloor, 1)})
	b.storeMergedRanges(nil)
	b.discardClassRows()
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
