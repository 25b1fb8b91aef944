package index

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// finalTransferLimits bound the garbage that the entry of a split or a merge moves itself.
var finalTransferLimits = MigrationLimits{WriteCount: 4096, WriteSize: 2 << 20, ScanCount: 8192}

// Split is the preparation of a split, which leaves both partitions with exact counters and with their own garbage.
// Calls are served throughout. Its steps are, in order:
//
//  1. Evaluator.BeginSplit makes each later write record its change to the usage of the upper keys.
//  2. CountRecords counts one side in a view that includes the first step.
//  3. PlanGarbageTransfer and Evaluator.ApplyGarbageTransfer repeat until a step is the last.
//  4. Evaluator.FinishSplit writes both records, in the log entry that divides the span.
//
// After a failure, the steps of a PlanGarbageTransfer without the Split undo it. Until the first of those, a
// repetition of all steps keeps the progress of the transfer.
type Split struct {
	lower, upper routing.Span
	// id is that of the garbageTransfer.
	id sequence
	// lastChange is the end of the feed at the first step. Later changes enter the streams of their keys.
	lastChange changePosition
	// upperBase is nil until CountRecords. It is the usage of upper at the first step.
	upperBase *usage
}

// BeginSplit prepares a split of the partition of scope at boundary. An error of type *cellindexv1.Error, here and
// in FinishSplit, has no effect. UNAVAILABLE means that a later attempt can succeed.
func (e *Evaluator) BeginSplit(transaction kv.Transaction, scope Scope, boundary string) (*Split, error) {
	partition := scope.getPartition()
	if err := routing.CheckBoundary(boundary); err != nil {
		return nil, newInvalidArgument("%v", err)
	}
	if boundary == partition.StartKey || !isInKeyRange(boundary, partition.StartKey, partition.EndKey) {
		return nil, newInvalidArgument("boundary is %s, expected a key inside partition %v",
			quoteValue(boundary), partition)
	}
	bucket, err := e.loadPartition(transaction, partition)
	if err != nil {
		return nil, err
	}
	split := &Split{lower: partition, upper: partition, lastChange: bucket.feed.last}
	split.lower.EndKey, split.upper.StartKey = boundary, boundary
	if bucket.isDividing() && bucket.transfer.boundary == boundary {
		split.id = bucket.transfer.id
		return split, bucket.checkIsDivisible(scope)
	}
	if err := cmp.Or(bucket.checkNoTransfer(), bucket.checkIsDivisible(scope)); err != nil {
		return nil, err
	}
	bucket.setScope(scope)
	split.id = bucket.allocateSequence()
	if !bucket.hasBeenSplit {
		bucket.hasBeenSplit, bucket.stateRevision = true, split.id
	}
	bucket.transfer = &garbageTransfer{
		transferProgress: transferProgress{id: split.id, mode: dividingStream, boundary: boundary},
	}
	return split, nil
}

func (b *bucketReader) checkNoTransfer() error {
	if b.transfer == nil {
		return nil
	}
	return newUnavailable("partition %v is still moving its garbage records after a split or merge", b.getPartition())
}

func (b *bucketReader) checkIsDivisible(scope Scope) error {
	if !b.exists {
		return cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_BUCKET, "routing key %v has no bucket", b.routingKey)
	}
	if !scope.IsRegionUpgraded {
		return newUnavailable("the cell has not yet learned that all nodes have protocol version %d",
			orderedRowsProtocolVersion)
	}
	if !b.isMigrated() {
		return newUnavailable("bucket %q has not finished the migration of its records", b.name)
	}
	hasKeylessGarbage, keylessErr := b.hasKeylessGarbage()
	hasKeylessIDs, idErr := b.hasDeliveredKeylessIDs()
	switch err := cmp.Or(b.checkMayBegin(boundaryOperation, &scope), keylessErr, idErr); {
	case err != nil:
		return err
	case hasKeylessGarbage || hasKeylessIDs:
		return newUnavailable(
			"bucket %q has garbage records from before the upgrade, which a collector must acknowledge first", b.name)
	default:
		return b.checkAcceptsWrites(scope.HistoryID)
	}
}

// hasDeliveredKeylessIDs reports whether a collector can still acknowledge a record by an ID that names no partition.
func (b *bucketReader) hasDeliveredKeylessIDs() (bool, error) {
	end := min(b.delivered.last.chunk+1, cmp.Or(b.firstKeyedIDChunk, endOfChunks))
	if b.delivered.isEmpty() || b.delivered.firstChunk >= end {
		return false, nil
	}
	isFound := false
	bounds := encodeChunkRange(b.getStart(), b.delivered.firstChunk, end)
	err := scanChunks(b.reader, bounds, func(number sequence, chunk *garbageChunk, _ int) error {
		isFound = b.delivered.mayContainItem(number, &chunk.items[0])
		return kv.ErrStopScan
	})
	return isFound, err
}

// checkIsPrepared rejects a partition whose preparation has been abandoned.
func (s *Split) checkIsPrepared(b *bucketReader) error {
	if b.isDividing() && b.transfer.id == s.id {
		return nil
	}
	return newUnavailable("the preparation of the split at %v has been interrupted", s.upper.Start())
}

// CountRecords scans the side for whose SpanRanges estimateSize returns less.
func (s *Split) CountRecords(view kv.Reader, estimateSize SizeEstimator, pause PauseFunc) error {
	var bucket bucketReader
	if err := bucket.loadRecord(view, s.lower.Start()); err != nil {
		return err
	}
	lowerSize, lowerErr := estimateSize.estimateVersions(s.lower)
	upperSize, upperErr := estimateSize.estimateVersions(s.upper)
	if err := cmp.Or(lowerErr, upperErr, s.checkIsPrepared(&bucket)); err != nil {
		return err
	}
	side := s.upper
	if lowerSize < upperSize {
		side = s.lower
	}
	upper, err := bucket.countUsage(side, pause)
	if err != nil {
		return err
	}
	if side == s.lower {
		upper = bucket.usage.subtract(&upper)
	}
	s.upperBase = new(upper.subtract(&bucket.transfer.upperChange))
	return nil
}

// FinishSplit divides the records. scope has the span from before the split.
func (e *Evaluator) FinishSplit(transaction kv.Transaction, scope Scope, split *Split) error {
	lower, err := e.loadPartition(transaction, scope.getPartition())
	if err != nil {
		return err
	}
	if err := cmp.Or(split.checkIsPrepared(&lower.bucketReader), lower.checkIsDivisible(scope)); err != nil {
		return err
	}
	lower.flushGarbage()
	lower.flushChanges()
	step, err := lower.planTransferStepUntil(split.lastChange, finalTransferLimits)
	if err == nil && (!step.IsLast || split.upperBase == nil) {
		err = newUnavailable("the preparation of the split at %v is incomplete", split.upper.Start())
	}
	if err != nil {
		return err
	}
	upper, err := e.loadRecord(transaction, split.upper.Start())
	if err != nil {
		return err
	}
	if err := lower.applyTransferStep(step); err != nil {
		return err
	}
	upperUsage := *split.upperBase
	upperUsage.add(&lower.transfer.upperChange)
	// No collector holds an ID without a key, so all records can have the key in theirs.
	lower.transfer, lower.firstKeyedIDChunk, lower.confirmedHistoryID = nil, 1, scope.HistoryID

	lower.discardClassRows()
	upper.bucketRecord, upper.modified = lower.bucketRecord, true
	if err := cmp.Or(lower.divideFeed(upper), lower.divideMergedRanges(upper)); err != nil {
		return err
	}
	upper.usage, upper.isUnpublished = upperUsage, false
	lower.usage, lower.end = lower.usage.subtract(&upperUsage), split.lower.EndKey
	e.invalidateCaches(scope)
	configuration, found, err := transaction.Get(lower.encodeConfigurationKey())
	if found {
		transaction.Set(upper.encodeConfigurationKey(), configuration)
	}
	return err
}

// invalidateCaches follows a change of a partition's bounds.
func (e *Evaluator) invalidateCaches(scope Scope) {
	e.InvalidateDeliveries()
	scope.Offers.Invalidate(scope.Revision)
}
