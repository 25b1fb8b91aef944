package index

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The import of a split bucket is part of its peerpb.BucketState. The first partition begins it as it would delete
// the bucket, with all partitions closed. Each partition then stores its own keys, in parallel. Once all have staged
// their last batch, the first finishes the import, and each partition that adopts that state counts its versions.
//
// Invariant: a batch never begins or completes such an import. A delayed or repeated one therefore changes nothing
// outside of the import that the state names.

// checkPartitionSegment accepts only a segment of the stored import.
func (b *bucketReader) checkPartitionSegment(stored *importRecord, segment *cellindexv1.ImportSegment) error {
	switch {
	case segment.PartitionKey == nil:
		return cellindexv1.Errorf(cellindexv1.Error_NOT_IMPLEMENTED,
			"bucket %q is split into partitions, so its import needs BeginImport and a partition_key", b.name)
	case !b.isPartial() || *segment.PartitionKey != b.start || stored.id != segment.ImportId ||
		stored.versioning != segment.Versioning:
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"bucket %q has no import %s in a partition from key %s; it may have been canceled",
			b.name, quoteValue(segment.ImportId), quoteValue(*segment.PartitionKey))
	default:
		return nil
	}
}

// deletePartitionImport deletes the rows of an import that a split bucket has outside of the import keyspace.
func (b *bucketWriter) deletePartitionImport() {
	if b.isPartial() {
		b.writer.Delete(importRecordLayout.encodePartitionKey(b.getStart()))
		b.deleteImportChecks()
	}
}

// describeImport adds the partition's import to result.
func (b *bucketReader) describeImport(result *peerpb.BucketStateResult) error {
	result.HasUploads = b.usage.uploadCount > 0
	record, err := b.readImport()
	if record.id == "" {
		return err
	}
	result.State.LastImport = &peerpb.ImportState{
		Id: record.id, Versioning: record.versioning, HidesBucket: record.hidesBucket, IsComplete: record.isComplete,
	}
	if !record.isStaged {
		return nil
	}
	tally, err := b.readImportTally(record)
	result.StagedVersionCount, result.HasLockedVersion = new(record.usage.countVersions()), tally.hasLockedVersion
	return err
}

// IsImporting reports whether state has an incomplete import.
func IsImporting(state *peerpb.BucketState) bool {
	return state.GetLastImport() != nil && !state.LastImport.IsComplete
}

// endOwnImport completes or cancels the partition's import, unless it continues in the newer state received.
func (b *bucketWriter) endOwnImport(received *peerpb.BucketState) error {
	own, err := b.readImport()
	switch {
	case !own.isIncomplete():
		return err
	case received.LastImport.GetId() != own.id:
		return b.deleteImport(&own)
	case received.LastImport.IsComplete:
		b.markImportComplete(&own)
		return b.countImportedVersions(&own)
	default:
		return nil
	}
}

func (b *bucketWriter) markImportComplete(record *importRecord) {
	record.isComplete, record.isStaged, record.cursorKey = true, false, ""
	b.writeImport(record)
	b.deleteImportChecks()
}

// checkNoUploads keeps an import from aborting an upload that was created just before its partition closed.
func (b *bucketReader) checkNoUploads(received *peerpb.BucketState) error {
	if !IsImporting(received) || b.usage.uploadCount == 0 {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_BUCKET_NOT_EMPTY,
		"%s has %d open uploads, expected none", b.formatName(), b.usage.uploadCount)
}

// adoptImport follows endOwnImport. A first partition records also a complete import that a recovery has made it
// forget, because a state without one would cancel it in the partitions that have not completed it yet.
func (b *bucketWriter) adoptImport(received *peerpb.BucketState) error {
	own, err := b.readImport()
	switch last := received.LastImport; {
	case err != nil || own.isIncomplete() || last == nil:
	case !last.IsComplete:
		b.beginPartitionImport(last)
	case b.start == "" && own.id != last.Id:
		b.writeImport(&importRecord{id: last.Id, versioning: last.Versioning, isComplete: true})
	}
	return err
}

func (b *bucketWriter) beginPartitionImport(begun *peerpb.ImportState) {
	record := importRecord{id: begun.Id, hidesBucket: begun.HidesBucket, versioning: begun.Versioning}
	b.setBaseSequence(&record, b.minIdentifier, b.identifierClass)
	b.deleteImportedVersions()
	b.writeImport(&record)
	b.offers.invalidateBucket(b.revision, b.routingKey)
}

// BeginImport hides a split bucket in its first partition. It returns ErrNeedsClosing, and writes nothing, unless
// all partitions have a closed state, or one without the bucket. Other errors are as for BeginSplit.
func (e *Evaluator) BeginImport(
	transaction kv.Transaction, scope Scope, request *cellindexv1.BeginImportRequest,
) error {
	bucket, err := e.loadPartition(transaction, scope.getPartition())
	if err != nil {
		return err
	}
	err = cmp.Or(bucket.checkNames(request.Account, request.Bucket), bucket.checkMayBegin(importOperation, &scope),
		bucket.checkHasNoCheckpoint())
	if err != nil {
		return err
	}
	if !bucket.isPartial() || bucket.isUnpublished || bucket.isUnconfirmed(scope.HistoryID) ||
		(bucket.exists && !bucket.isClosed) {
		return ErrNeedsClosing
	}
	begun := &peerpb.ImportState{Id: request.ImportId, Versioning: request.Versioning, HidesBucket: bucket.exists}
	if err := bucket.checkNoUploads(&peerpb.BucketState{LastImport: begun}); err != nil {
		return err
	}
	bucket.setScope(scope)
	bucket.account, bucket.name = []byte(request.Account), []byte(request.Bucket)
	bucket.exists, bucket.isClosed = false, false
	bucket.recordStateChange()
	bucket.beginPartitionImport(begun)
	return nil
}

// HasFinishedImport reports whether FinishImport has succeeded for the two IDs.
func HasFinishedImport(view kv.Reader, routingKey routing.Key, importID, requestID string) (bool, error) {
	segment := &cellindexv1.ImportSegment{ImportId: importID, RequestId: requestID}
	repeated, err := FindRepeatedImport(view, routingKey, segment)
	return repeated != nil, err
}

// FinishImport makes the bucket exist in its first partition. staged has the results of all partitions for one
// revision, in order. Errors are as for BeginSplit.
func (e *Evaluator) FinishImport(
	transaction kv.Transaction, scope Scope, request *cellindexv1.FinishImportRequest,
	staged []*peerpb.BucketStateResult,
) error {
	bucket, err := e.loadPartition(transaction, scope.getPartition())
	if err != nil {
		return err
	}
	record, err := bucket.readImport()
	if err := cmp.Or(err, bucket.checkAcceptsWrites(scope.HistoryID)); err != nil {
		return err
	}
	if err := bucket.checkIsStaged(&record, request, staged); err != nil {
		return err
	}
	bucket.setScope(scope)
	finished := &BucketImport{
		encoder: importEncoder{importRecord: record}, configuration: request.Configuration,
		receipt: newImportReceipt(scope.Key,
			&cellindexv1.ImportSegment{ImportId: record.id, RequestId: request.RequestId}),
	}
	bucket.markImportComplete(&record)
	err = bucket.completeImport(finished)
	bucket.recordStateChange()
	return err
}

func (b *bucketReader) checkIsStaged(
	record *importRecord, request *cellindexv1.FinishImportRequest, staged []*peerpb.BucketStateResult,
) error {
	if !record.isIncomplete() || record.id != request.ImportId {
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"bucket %q has no incomplete import %s; it may have been canceled", b.name, quoteValue(request.ImportId))
	}
	var total ImportChecker
	for _, partition := range staged {
		if partition.State.GetRevision() != uint64(b.stateRevision) {
			return newUnavailable("the state of bucket %q has changed during the check of its partitions", b.name)
		}
		if partition.StagedVersionCount == nil {
			return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
				"the partition of bucket %q that ends at key %s lacks its last batch",
				b.name, quoteValue(partition.EndKey))
		}
		total.VersionCount += *partition.StagedVersionCount
		total.hasLockedVersion = total.hasLockedVersion || partition.HasLockedVersion
	}
	return cmp.Or(
		total.CheckCompleteness(&cellindexv1.ImportOptions{ConfirmedVersionCount: &request.VersionCount}),
		total.CheckLocks(request.Configuration),
		ValidateConfiguration(request.Configuration, record.versioning))
}
