package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// BucketImport is one bucket's share of a batch of imported versions. It turns them into
// rows outside the log; an Evaluator then commits its progress together with those rows.
// It is not safe for concurrent use, and is of no use after an error.
type BucketImport struct {
	partition     routing.Span
	account, name string
	// stored is the record from which the batch starts. The encoder holds the next one.
	stored  importRecord
	encoder importEncoder
	tally   importTally
	claims  claimSet
	receipt importReceipt
	// configuration is that of the last segment, or nil.
	configuration   *cellindexv1.BucketConfiguration
	protocolVersion uint32
	// preparation is set until PrepareImport has written stored.
	preparation *importPreparation
}

// importPreparation describes the first batch of an import at a routing key that has held a bucket or has garbage.
type importPreparation struct {
	// firstSegment has no versions.
	firstSegment *cellindexv1.ImportSegment
	// checkedBucket is the encoded bucketRecord against which the batch is checked.
	checkedBucket []byte
}

// OpenImport begins or continues the import of segment, whose rows go to output.
func OpenImport(
	view kv.Reader,
	scope Scope,
	segment *cellindexv1.ImportSegment,
	output RowWriter,
) (*BucketImport, error) {
	var bucket bucketReader
	if err := bucket.load(view, scope.getPartition()); err != nil {
		return nil, err
	}
	stored, next, err := bucket.selectImport(scope, segment)
	if err != nil {
		return nil, err
	}
	var preparation *importPreparation
	if next != stored && bucket.needsImportPreparation() {
		stored, preparation = next, &importPreparation{copySegmentHeader(segment), bucket.encode(nil)}
	}
	encoder := importEncoder{
		importRecord: next,
		routingKey:   scope.Key,
		rows:         bucket.selectRowEncoding(scope.ProtocolVersion),
		output:       output,
		wallTimeMs:   scope.WallTime.UnixMilli(),
	}
	tally, err := bucket.readImportTally(next)
	claims := claimSet{garbage: deliveryChecker{bucket: bucket}, storedCount: tally.claimCount}
	return &BucketImport{
		partition: scope.getPartition(), account: segment.Account, name: segment.Bucket,
		stored: stored, encoder: encoder, tally: tally, claims: claims,
		receipt: newImportReceipt(scope.Key, segment), preparation: preparation, protocolVersion: scope.ProtocolVersion,
	}, err
}

// copySegmentHeader omits the versions, which take over 200 bytes each once they are decoded.
func copySegmentHeader(segment *cellindexv1.ImportSegment) *cellindexv1.ImportSegment {
	return &cellindexv1.ImportSegment{
		Account: segment.Account, Bucket: segment.Bucket, ImportId: segment.ImportId, RequestId: segment.RequestId,
		Versioning: segment.Versioning, Offset: segment.Offset, IsLast: segment.IsLast, Options: segment.Options,
		PartitionKey: segment.PartitionKey,
	}
}

func (b *bucketReader) needsImportPreparation() bool {
	return b.generation != 0 || b.usage.garbage.count > 0
}

// selectImport returns the stored record, and the one to which segment adds. They
// differ if segment begins an import.
func (b *bucketReader) selectImport(
	scope Scope,
	segment *cellindexv1.ImportSegment,
) (stored, next importRecord, _ error) {
	stored, err := b.readImport()
	err = cmp.Or(err, b.checkNames(segment.Account, segment.Bucket))
	versionCount := b.usage.countVersions()
	switch {
	case err != nil:
	case b.isPartial() || segment.PartitionKey != nil:
		next, err = stored, b.checkPartitionSegment(&stored, segment)
	case stored.id == segment.ImportId && stored.versioning == segment.Versioning && (!b.exists || versionCount > 0):
		next = stored
	case stored.isIncomplete():
		err = b.checkNoIncompleteImport()
	case versionCount > 0 || b.usage.uploadCount > 0:
		err = cellindexv1.Errorf(cellindexv1.Error_BUCKET_NOT_EMPTY,
			"bucket %q has %d versions and %d open uploads, expected none", b.name, versionCount, b.usage.uploadCount)
	default:
		next = importRecord{id: segment.ImportId, hidesBucket: b.exists, versioning: segment.Versioning}
		b.setBaseSequence(&next, scope.MinIdentifier, scope.IdentifierClass)
		err = cmp.Or(b.checkMayBegin(importOperation, &scope), b.checkHasNoCheckpoint(), next.checkOffset(segment))
	}
	return stored, next, err
}

func (b *bucketReader) setBaseSequence(begun *importRecord, minIdentifier uint64, class IdentifierClass) {
	minimum := max(b.lastSequence+1, sequence(minIdentifier+b.identifierOffset), minKeptSequence)
	begun.baseSequence = sequence(class.RoundUp(uint64(minimum)))
	begun.lastSequence = begun.baseSequence
}

func (r *importRecord) checkOffset(segment *cellindexv1.ImportSegment) error {
	if storedCount := r.usage.countVersions(); segment.Offset > storedCount {
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"the import of bucket %q has %d versions, expected at least %d; it may have been canceled",
			segment.Bucket, storedCount, segment.Offset)
	}
	return nil
}

// AddSegment encodes the versions of segment that the import lacks.
func (i *BucketImport) AddSegment(ctx context.Context, view kv.Reader, segment *cellindexv1.ImportSegment) error {
	encoder := &i.encoder
	if segment.ImportId != encoder.id {
		return newInvalidArgument("import_id is %s, expected %q as in the previous segment",
			quoteValue(segment.ImportId), encoder.id)
	}
	if err := encoder.checkOffset(segment); err != nil || encoder.isComplete || encoder.isStaged {
		return err
	}
	i.claims.garbage.bucket.reader, i.claims.options = view, segment.Options
	for position := int(encoder.usage.countVersions() - segment.Offset); position < len(segment.Versions); position++ {
		imported := segment.Versions[position]
		lineNumber := cmp.Or(imported.LineNumber, segment.Offset+int64(position)+1)
		if err := i.addVersion(view, imported, lineNumber, segment.Options); err != nil {
			return qualifyLine(lineNumber, err)
		}
	}
	if !segment.IsLast {
		return nil
	}
	if i.partition.IsPartial() {
		encoder.isStaged = true // FinishImport checks the count and the configuration.
		return i.claims.checkClaims(ctx)
	}
	encoder.isComplete, i.configuration = true, segment.Configuration
	if ExtractFurtherSettings(i.configuration) != nil && i.protocolVersion < configurationProtocolVersion {
		return newProtocolVersionError("configuration", configurationProtocolVersion)
	}
	if err := cmp.Or(i.tally.CheckCompleteness(segment.Options), i.tally.CheckLocks(i.configuration)); err != nil {
		return err
	}
	return i.claims.checkClaims(ctx)
}

func (i *BucketImport) addVersion(
	view kv.Reader, imported *cellindexv1.ObjectVersion, lineNumber int64, options *cellindexv1.ImportOptions,
) error {
	if imported.ExtendedAttributes.SizeVT() > 0 && i.protocolVersion < extendedAttributeProtocolVersion {
		return newProtocolVersionError("extended_attributes", extendedAttributeProtocolVersion)
	}
	if err := ValidateVersion(imported); err != nil {
		return err
	}
	if !isInKeyRange(imported.Key, i.partition.StartKey, i.partition.EndKey) {
		return newInvalidArgument("key is %s, expected one in partition %v", quoteValue(imported.Key), i.partition)
	}
	if err := i.tally.AddVersion(imported, i.encoder.cursorKey, options); err != nil {
		return err
	}
	if err := CheckLocationsAccepted(imported, options); err != nil {
		return err
	}
	if err := i.claims.addVersion(imported, lineNumber); err != nil {
		return err
	}
	if imported.Key == i.stored.cursorKey {
		earlier := bucketReader{
			bucketRecord: bucketRecord{combinedFields: combinedFields{usage: i.stored.usage}},
			reader:       view,
			routingKey:   i.partition.First,
		}
		duplicate, err := earlier.findEntry(imported.Key, GetVersionID(imported))
		if duplicate.found {
			return newDuplicateVersionError(imported)
		}
		if err != nil && !errors.Is(err, cellindexv1.Error_INVALID_ARGUMENT) {
			return err
		}
	}
	return i.encoder.addVersion(imported)
}

// Close writes the last rows, and describes the import as it will be once committed.
func (i *BucketImport) Close() *cellindexv1.ImportResult {
	i.encoder.finishKey()
	if i.IsIncomplete() && !i.encoder.isStaged {
		i.claims.writeClaims(i.encoder.output, i.stored.usage.countVersions())
		i.tally.claimCount += i.claims.addedCount
	}
	i.claims.added = nil
	count := i.encoder.usage.countVersions()
	return &cellindexv1.ImportResult{
		Account:            i.account,
		Bucket:             i.name,
		VersionCount:       count,
		AddedVersionCount:  count - i.stored.usage.countVersions(),
		CompletedByRequest: i.encoder.isComplete && !i.stored.isComplete,
	}
}

// IsIncomplete reports whether the bucket remains hidden after the batch.
func (i *BucketImport) IsIncomplete() bool { return i.encoder.isIncomplete() }

// GetPartition returns the keys that the batch can import.
func (i *BucketImport) GetPartition() routing.Span { return i.partition }

// NeedsPreparation reports whether Evaluator.PrepareImport must be applied before the batch commits.
func (i *BucketImport) NeedsPreparation() bool { return i.preparation != nil }

func (i *BucketImport) newChangedBucketError() error {
	return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "bucket %q changed during a batch of its import", i.name)
}

// PrepareImport begins an import whose first batch has passed its checks. It hides an empty bucket, and
// clears the tombstones and aliases of earlier versions. If the bucket has changed since the checks, it
// does so too, so that the repeated batch meets no further change, but CheckImport rejects i.
func (e *Evaluator) PrepareImport(transaction kv.Transaction, scope Scope, i *BucketImport) error {
	bucket, err := e.loadPartition(transaction, i.partition)
	if err != nil {
		return err
	}
	repeated, err := FindRepeatedImport(transaction, scope.Key, i.preparation.firstSegment)
	if err != nil {
		return err
	}
	stored, next, err := bucket.selectImport(scope, i.preparation.firstSegment)
	if _, isRejected := errors.AsType[*cellindexv1.Error](err); err != nil && !isRejected {
		return err
	}
	if err != nil || next == stored || repeated != nil {
		return i.newChangedBucketError()
	}
	if bytes.Equal(bucket.encode(nil), i.preparation.checkedBucket) {
		next, i.preparation = i.stored, nil
	}
	if bucket.usage.garbage.count > 0 {
		scope.Offers.invalidateBucket(scope.Revision, bucket.routingKey)
	}
	bucket.deleteImportedVersions()
	bucket.exists, bucket.modified = false, true
	bucket.writeImport(&next)
	return nil
}

func (b *bucketWriter) deleteImportedVersions() {
	b.abandonSplit()
	for _, space := range listKeyspaces(func(kind *recordKind) bool { return kind.onImport.clearsKeyspace }) {
		b.writer.DeleteRange(b.encodeRows(space))
	}
	b.deletePartitionImport()
}

// CheckImport rejects an import whose bucket has changed since OpenImport. It writes nothing.
func (e *Evaluator) CheckImport(transaction kv.Transaction, i *BucketImport) error {
	bucket, err := e.loadPartition(transaction, i.partition)
	if err != nil {
		return err
	}
	stored, err := bucket.readImport()
	isUnprepared := i.NeedsPreparation() || (stored.id == "" && bucket.needsImportPreparation())
	isMisencoded := bucket.selectRowEncoding(i.protocolVersion).hasOrderedRows() != i.encoder.rows.hasOrderedRows()
	if err == nil && (isUnprepared || isMisencoded || stored != i.stored) {
		return i.newChangedBucketError()
	}
	return err
}

// CommitImport stores the progress of an import that has passed CheckImport.
func (e *Evaluator) CommitImport(scope Scope, i *BucketImport) error {
	bucket, next := e.batch[i.partition.Start()], i.encoder.importRecord
	if next == i.stored {
		return nil
	}
	bucket.rows = bucket.selectRowEncoding(i.protocolVersion) // The version in scope can be later than the rows'.
	bucket.account, bucket.name = []byte(i.account), []byte(i.name)
	bucket.setScope(scope)
	bucket.raiseLastSequence(next.lastSequence)
	if next.isComplete {
		if err := bucket.completeImport(i); err != nil {
			return err
		}
		next.cursorKey = ""
	}
	switch {
	case !next.isComplete:
		bucket.set(importTallyLayout.encodePartitionKey(bucket.getStart()), i.tally.encode(bucket.valueBuffer))
	case i.stored.isIncomplete():
		bucket.deleteImportChecks()
	}
	bucket.writeImport(&next)
	return nil
}

func (b *bucketWriter) deleteImportChecks() {
	b.writer.Delete(importTallyLayout.encodePartitionKey(b.getStart()))
	b.writer.DeleteRange(kv.PrefixRange(b.encodeClaimPrefix()))
}

func (b *bucketWriter) completeImport(i *BucketImport) error {
	if err := b.countImportedVersions(&i.encoder.importRecord); err != nil {
		return err
	}
	for _, kind := range recordKinds {
		if commit := kind.onImport.commit; commit != nil {
			if err := commit(b, i); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *bucketWriter) countImportedVersions(finished *importRecord) error {
	err := b.applyVersionChanges("", versionChange{cause: causeImport, importedUsage: &finished.usage})
	b.restartUnfinishedClassCount()
	return err
}

func (b *bucketWriter) createImportedBucket(i *BucketImport) error {
	if !i.encoder.hidesBucket {
		b.beginGeneration()
	}
	b.exists = true
	return nil
}

// deleteImportedLegacyParts keeps the parts of earlier uploads, which garbage records own.
func (b *bucketWriter) deleteImportedLegacyParts(canceled *importRecord) error {
	if b.rows.hasLegacyRows() {
		parts := legacyPartLayout.encodeRange(b.routingKey)
		parts.Start = encodeSequenceKey(legacyPartKeyspace, b.routingKey, canceled.baseSequence+1)
		b.writer.DeleteRange(parts)
	}
	return nil
}

// deleteImportedParts leaves the work to the migration if garbage records may own parts among the import's.
func (b *bucketWriter) deleteImportedParts(canceled *importRecord) error {
	switch {
	case !b.rows.hasOrderedRows() || canceled.lastSequence == canceled.baseSequence:
	case b.usage.garbage.count == 0:
		b.writer.DeleteRange(b.encodeRows(partKeyspace))
	default:
		return b.abandonUploads(sequenceRange{canceled.baseSequence + 1, canceled.lastSequence})
	}
	return nil
}

// CancelImport deletes an incomplete import, and reports whether there was one. scope is that of the first partition.
func (e *Evaluator) CancelImport(
	transaction kv.Transaction, scope Scope, request *cellindexv1.CancelImportRequest,
) (bool, error) {
	bucket, err := e.loadPartition(transaction, scope.getPartition())
	if err != nil {
		return false, err
	}
	stored, err := bucket.readImport()
	if err != nil || !stored.isIncomplete() || (request.ImportId != "" && request.ImportId != stored.id) {
		return false, err
	}
	err = cmp.Or(bucket.checkNames(request.Account, request.Bucket), bucket.checkAcceptsWrites(scope.HistoryID))
	if err != nil {
		return false, err
	}
	if bucket.exists = stored.hidesBucket; bucket.isPartial() {
		bucket.setScope(scope)
		bucket.recordStateChange()
	}
	return true, bucket.deleteImport(&stored)
}

func (b *bucketWriter) deleteImport(canceled *importRecord) error {
	b.deleteImportedVersions()
	b.modified = true
	for _, kind := range recordKinds {
		if cancel := kind.onImport.cancel; cancel != nil {
			if err := cancel(b, canceled); err != nil {
				return err
			}
		}
	}
	return nil
}
