package index

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// BucketRestore returns the versions and delete markers of a bucket, or of one partition, to an earlier state.
//
// It changes one version at a time, through the same functions as requests. Usage and
// garbage records are therefore right after each step, and other writes can interleave.
type BucketRestore struct {
	RestoreOrder
	// MajorityTime is that of the attempt's start. With the zero value, no retention has ended.
	MajorityTime MajorityTime
	// RestoresSettings makes the first step replace the whole configuration.
	RestoresSettings bool
	// NeedsReservation makes the first step depend on Evaluator.ReserveRestore.
	NeedsReservation bool

	// earlier ascends, and covers the partition of the order without a gap.
	earlier []*earlierPartition
	// earlierConfiguration is set only in the first partition, which restores the state of the bucket and publishes it.
	earlierConfiguration *cellindexv1.BucketConfiguration
}

// earlierPartition is one partition of the earlier state, whose boundaries can differ from the present ones.
type earlierPartition struct {
	bucketReader
	// restored is the part of it that the order has.
	restored routing.Span
	// hasImportedRows means that the bucket does not exist in the partition, but that its first partition has completed
	// the import. Otherwise any rows of such a partition are hidden.
	hasImportedRows bool
}

func (p *earlierPartition) isVisible() bool { return p.exists || p.hasImportedRows }

// VersionRestore replaces the version of a key that has one ID.
type VersionRestore struct {
	key, versionID string
	// restored is nil if the earlier state has no such version.
	restored *version
	// parts is the result of readPartRows for restored.
	parts kv.Batch
	// IsRemoval means that the bucket had a version with the ID when the change was found.
	IsRemoval bool
	// IsLocked means that Object Lock prevents the change. ScanChanges predicts it, and ApplyRestore decides it.
	IsLocked bool
}

// IsInsertion reports whether the change writes a version of the earlier state.
func (c *VersionRestore) IsInsertion() bool { return c.restored != nil }

// Size estimates the bytes that the change writes.
func (c *VersionRestore) Size() int {
	size := keyPrefixSize + len(c.key) + len(c.parts)
	if c.restored != nil {
		size += len(c.restored.location) + len(c.restored.attributes) + int(c.restored.partCount)*len(c.key)
	}
	return size
}

// BucketRecordRange returns the storage keys that ScanBuckets reads.
func BucketRecordRange() kv.Range { return kv.PrefixRange([]byte{bucketKeyspace}) }

// ListRestoredRanges returns the storage keys that a BucketRestore reads from the earlier state of span,
// which lies in one bucket.
func ListRestoredRanges(span routing.Span) (ranges []kv.Range) {
	for _, kind := range recordKinds {
		switch bounds := kind.layout.encodeRange(span.First); {
		case !kind.onRestore.readsEarlierState:
		case kind.order == byObjectKey || kind.order == byShiftedKey:
			ranges = append(ranges, bounds.Intersect(encodeSpanRange(kind.layout.keyspace, span)))
		default:
			ranges = append(ranges, bounds)
		}
	}
	if span.StartKey != "" {
		key := restoreRecordLayout.encodePartitionKey(span.Start())
		ranges = append(ranges, kv.Range{Start: key, End: kv.Successor(key)})
	}
	return ranges
}

// GetMissingSpan returns the keys for which r has no earlier state yet, and whether there are any.
func (r *BucketRestore) GetMissingSpan() (_ routing.Span, isMissing bool) {
	missing := r.GetPartition()
	if len(r.earlier) > 0 {
		missing.StartKey = r.earlier[len(r.earlier)-1].restored.EndKey
	}
	return missing, len(r.earlier) == 0 || missing.StartKey != missing.EndKey
}

// AddEarlierPartition adds the partition that had the start of GetMissingSpan in the state of reader.
// It reports whether the bucket existed there.
func (r *BucketRestore) AddEarlierPartition(reader kv.Reader, partition routing.Span) (exists bool, err error) {
	missing, _ := r.GetMissingSpan()
	earlier := &earlierPartition{}
	earlier.restored, _ = missing.Intersect(partition)
	if err := earlier.loadRecord(reader, partition.Start()); err != nil {
		return false, err
	}
	if earlier.checkBounds(partition) != nil {
		return false, cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"partition %v was being repaired after a recovery at that time; restore another time", partition)
	}
	r.earlier = append(r.earlier, earlier)
	if earlier.restored.StartKey == "" {
		r.earlierConfiguration, err = earlier.readConfiguration()
	}
	return earlier.exists, err
}

// AddEarlierFirstPartition follows an AddEarlierPartition for a later partition in which the bucket did not exist.
// That partition can have had the rows of an import, and the first has decided whether they were visible.
func (r *BucketRestore) AddEarlierFirstPartition(reader kv.Reader) error {
	var first bucketReader
	if err := first.loadRecord(reader, r.Key.Start()); err != nil {
		return err
	}
	imported, err := first.readImport()
	later := r.earlier[len(r.earlier)-1]
	if later.hasImportedRows = first.exists && imported.isComplete &&
		first.stateRevision > later.stateRevision; later.hasImportedRows {
		// The counters of the rows are in the partition's import record. One entry makes hasHistory true.
		later.versioning = imported.versioning
		if later.isVersioned() {
			later.usage.deleteMarkerCount++
		}
	}
	return err
}

// GetBucketName returns the names in the earlier state.
func (r *BucketRestore) GetBucketName() (account, bucket string) {
	return string(r.earlier[0].account), string(r.earlier[0].name)
}

// checkBucket rejects a restore of the partition in its current state.
func (r *BucketRestore) checkBucket(current *bucketReader) error {
	err := cmp.Or(current.checkBounds(r.GetPartition()), current.checkMayBegin(restoreOperation, &Scope{}))
	for _, earlier := range r.earlier {
		err = cmp.Or(err, current.checkNothingDeliveredSince(earlier),
			current.checkOwnerSince(&earlier.bucketRecord))
	}
	return err
}

// checkPublishedState rejects a step of a partition other than the first, unless its state permits the versions.
func (r *BucketRestore) checkPublishedState(current *bucketReader) error {
	lacksSetting := func(earlier *earlierPartition) bool {
		required := earlier.getRowRequirements()
		return (earlier.hasHistory() && !current.isVersioned()) || (required.needsObjectLock && !current.hasObjectLock)
	}
	if r.StartKey == "" || (current.exists && !slices.ContainsFunc(r.earlier, lacksSetting)) {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"bucket %q was deleted during the restore, or its settings were changing at the restored time", current.name)
}

// ScanChanges visits one change for each version in which view differs from the earlier state.
func (r *BucketRestore) ScanChanges(ctx context.Context, view kv.Reader, visit func(VersionRestore) error) error {
	var current bucketReader
	if err := cmp.Or(current.loadRecord(view, r.GetStart()), r.checkBucket(&current)); err != nil {
		return err
	}
	if current.hasObjectLock {
		visit = current.predictLocks(r.MajorityTime, visit)
	}
	for _, earlier := range r.earlier {
		if err := earlier.scanChanges(ctx, &current, visit); err != nil {
			return err
		}
	}
	return nil
}

func (p *earlierPartition) scanChanges(
	ctx context.Context, current *bucketReader, visit func(VersionRestore) error,
) error {
	for _, kind := range recordKinds {
		if !kind.onRestore.hasVersions {
			continue
		}
		bounds := encodeSpanRange(kind.layout.keyspace, p.restored)
		sides := [2]scanSide{{p.reader, bounds, 0}, {current.reader, bounds, 0}}
		if !p.isVisible() {
			sides[0].bounds.End = bounds.Start
		}
		err := scanPairs(sides, func(storageKey, before, after []byte) error {
			// Equal multipart versions can have different parts.
			if ctx.Err() != nil || (bytes.Equal(before, after) && !isMultipart(before)) {
				return ctx.Err()
			}
			key, err := kind.decodeObjectKey(storageKey)
			if err == nil && before != nil {
				err = p.visitInsertion(current, string(key), before, after != nil, visit)
			}
			if err == nil && after != nil {
				err = p.visitRemoval(string(key), after, visit)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func isMultipart(encodedVersion []byte) bool {
	return len(encodedVersion) > 0 && encodedVersion[0]&multipartFlag != 0
}

// visitInsertion skips an earlier version that the bucket still has, under any storage key.
func (p *earlierPartition) visitInsertion(
	current *bucketReader, key string, encoded []byte, isStorageKeyUsed bool, visit func(VersionRestore) error,
) error {
	restored := &version{}
	if err := restored.decode(bytes.Clone(encoded)); err != nil || restored.isNullPointer {
		return err
	}
	change := VersionRestore{key: key, versionID: restored.formatID(), restored: restored}
	var err error
	if change.parts, err = p.readPartRows(key, restored); err != nil {
		return err
	}
	if isStorageKeyUsed || current.hasHistory() || p.hasHistory() {
		existing, isRestored, err := current.findChangedEntry(&change)
		if err != nil || isRestored {
			return err
		}
		change.IsRemoval = existing.found
	}
	return visit(change)
}

// readPartRows returns the manifest and the parts of v. Their keys lack the prefix that identifies the upload.
func (b *bucketReader) readPartRows(key string, v *version) (rows kv.Batch, err error) {
	if v.partCount == 0 {
		return nil, nil
	}
	err = b.openParts(key, v.upload).scanRows(manifestPartNumber, func(number int32, value []byte) error {
		rows.Set(binary.BigEndian.AppendUint16(nil, uint16(number)), value)
		return nil
	})
	return rows, err
}

// findChangedEntry returns the entry that change replaces, and whether it equals the restored version.
// The sequences of their uploads may differ, as after an earlier restore.
func (b *bucketReader) findChangedEntry(change *VersionRestore) (existing entry, isRestored bool, err error) {
	existing, err = b.findStoredID(change.key, change.versionID)
	if err != nil || !existing.found || change.restored == nil {
		return existing, false, err
	}
	expected := *change.restored
	expected.upload = existing.upload
	if !bytes.Equal(existing.encode(nil), expected.encode(nil)) {
		return existing, false, nil
	}
	parts, err := b.readPartRows(change.key, &existing.version)
	return existing, bytes.Equal(parts, change.parts), err
}

// findStoredID is findEntry for an ID that another state of the bucket has stored.
func (b *bucketReader) findStoredID(key, versionID string) (entry, error) {
	if versionID == nullVersionID && !b.isVersioned() {
		return b.findLatest(key)
	}
	found, err := b.findEntry(key, versionID)
	if errors.Is(err, cellindexv1.Error_INVALID_ARGUMENT) {
		return entry{}, nil // The ID is imported, and has no alias in this state.
	}
	return found, err
}

// visitRemoval skips a current version whose ID the earlier state has, which visitInsertion covers.
func (p *earlierPartition) visitRemoval(key string, encoded []byte, visit func(VersionRestore) error) error {
	var existing version
	if err := existing.decode(encoded); err != nil || existing.isNullPointer {
		return err
	}
	change := VersionRestore{key: key, versionID: existing.formatID(), IsRemoval: true}
	if restored, err := p.findStoredID(key, change.versionID); err != nil || (restored.found && p.isVisible()) {
		return err
	}
	return visit(change)
}

// RestoreStep is one command of a restore. The first has no changes, and only the last has a Result.
type RestoreStep struct {
	Changes []VersionRestore
	Result  *cellindexv1.BucketRestorePlan
	// FollowsAllChanges replaces Result in the first of several partitions, which FinishRestore ends.
	FollowsAllChanges bool
	// Settings may be nil. The first step lists in it what it has done to the settings.
	Settings *cellindexv1.BucketRestorePlan
}

// HasInsertion reports whether the step adds data.
func (s RestoreStep) HasInsertion() bool {
	return slices.ContainsFunc(s.Changes, func(change VersionRestore) bool { return change.IsInsertion() })
}

// ApplyRestore creates the bucket if it is deleted, and performs step. Like those of
// Evaluate, its effects are complete only after Flush. It does not read the earlier state.
func (e *Evaluator) ApplyRestore(
	transaction kv.Transaction, scope Scope, restore *BucketRestore, step RestoreStep,
) error {
	bucket, err := e.loadRestoredPartition(transaction, scope, restore.RestoreOrder)
	if err != nil {
		return err
	}
	current := &bucket.bucketReader
	restored := current.bucketRecord // A lost record has no demotion count.
	restored.demotionCount = max(restored.demotionCount, restore.earlier[0].demotionCount)
	err = cmp.Or(restored.checkNoLostDemotion(scope.findDemotionCheck(current)),
		restore.checkBucket(current), restore.checkPublishedState(current), restore.checkReservation(current, &scope))
	if err != nil {
		return err
	}
	scope.Clocks = restore.MajorityTime
	bucket.setScope(scope)
	isFirstStep, err := bucket.recordRestoreStep(scope, restore.RestoreOrder, step)
	if err != nil {
		return err
	}
	*e.rewrites.getCounter(scope.Key)++
	for _, earlier := range restore.earlier {
		earlier.raiseIdentifiers(bucket)
	}
	if restore.StartKey == "" && (isFirstStep || !bucket.exists) {
		if err := restore.restoreBucket(bucket, cmp.Or(step.Settings, &cellindexv1.BucketRestorePlan{})); err != nil {
			return err
		}
	}
	previousGarbageSize := len(bucket.pendingGarbage)
	for i := 0; err == nil && i < len(step.Changes); i++ {
		err = bucket.restoreVersion(&step.Changes[i])
	}
	bucket.flushReleases()
	e.pendingGarbageSize += len(bucket.pendingGarbage) - previousGarbageSize
	return err
}

// loadRestoredPartition rejects a partition whose boundaries have changed since the attempt began.
func (e *Evaluator) loadRestoredPartition(
	transaction kv.Transaction, scope Scope, order RestoreOrder,
) (*bucketWriter, error) {
	if scope.getPartition() != order.GetPartition() {
		return nil, newUnavailable("partition %v has been split or merged", order.GetPartition())
	}
	bucket, err := e.loadPartition(transaction, order.GetPartition())
	if err != nil {
		return nil, err
	}
	return bucket, bucket.checkAcceptsWrites(scope.HistoryID)
}

// FinishRestore is the last step in the first partition of a split bucket. result counts all partitions.
func (e *Evaluator) FinishRestore(
	transaction kv.Transaction, scope Scope, order RestoreOrder, result *cellindexv1.BucketRestorePlan,
) error {
	bucket, err := e.loadRestoredPartition(transaction, scope, order)
	if err != nil {
		return err
	}
	record, err := order.ReadRecord(transaction)
	// Only a recovery since the restore began loses steps. Protocol version 5 can have omitted hasAllChanges.
	lacksChanges := !record.hasAllChanges && scope.ProtocolVersion >= restoreStateProtocolVersion &&
		RestoreID(scope.ResumeTime) >= order.ID
	if err != nil || record.StartTime.IsZero() || (lacksChanges && record.Result == nil) {
		return cmp.Or[error](err, errRestoreNotRunning)
	}
	bucket.setScope(scope)
	_, err = bucket.recordRestoreStep(scope, order, RestoreStep{Result: result})
	return err
}

// raiseIdentifiers keeps restored from allocating the ID of a version of b.
func (b *bucketReader) raiseIdentifiers(restored *bucketWriter) {
	restored.lastSequence, restored.modified = max(restored.lastSequence, b.lastSequence), true
	restored.identifierOffset = max(restored.identifierOffset, b.identifierOffset)
}
