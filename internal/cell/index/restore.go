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

// BucketRestore returns the versions and delete markers of a bucket to an earlier state.
//
// It changes one version at a time, through the same functions as requests. Usage and
// garbage records are therefore right after each step, and other writes can interleave.
type BucketRestore struct {
	RestoreOrder
	// MajorityTime is that of the attempt's start. With the zero value, no retention has ended.
	MajorityTime MajorityTime

	earlier bucketReader
	copies  []recordCopy
}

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

// ListRestoredRanges returns the storage keys that a BucketRestore reads from the earlier state.
func ListRestoredRanges(key routing.Key) (ranges []kv.Range) {
	for _, kind := range recordKinds {
		if kind.onRestore.readsEarlierState {
			ranges = append(ranges, kind.layout.encodeRange(key))
		}
	}
	return ranges
}

// NewBucketRestore reports whether the bucket of order exists in earlier.
func NewBucketRestore(earlier kv.Reader, order RestoreOrder) (_ *BucketRestore, found bool, _ error) {
	restore := &BucketRestore{RestoreOrder: order}
	err := restore.earlier.loadRecord(earlier, order.Key.Start())
	for _, kind := range recordKinds {
		if prepareCopy := kind.onRestore.prepareCopy; err == nil && prepareCopy != nil {
			var copyRecords recordCopy
			copyRecords, err = prepareCopy(&restore.earlier)
			restore.copies = append(restore.copies, copyRecords)
		}
	}
	return restore, restore.earlier.exists, err
}

// GetBucketName returns the names in the earlier state.
func (r *BucketRestore) GetBucketName() (account, bucket string) {
	return string(r.earlier.account), string(r.earlier.name)
}

// checkBucket rejects a restore of the bucket in its current state.
func (r *BucketRestore) checkBucket(current *bucketReader) error {
	return cmp.Or(
		current.checkIsWhole("a restore"), r.earlier.checkIsWhole("the earlier state of a restore"),
		current.checkNoIncompleteImport(), current.checkNothingDeliveredSince(&r.earlier.bucketRecord))
}

// ScanChanges visits one change for each version in which view differs from the earlier state.
func (r *BucketRestore) ScanChanges(ctx context.Context, view kv.Reader, visit func(VersionRestore) error) error {
	var current bucketReader
	if err := cmp.Or(current.loadRecord(view, r.Key.Start()), r.checkBucket(&current)); err != nil {
		return err
	}
	if current.hasObjectLock {
		visit = current.predictLocks(r.MajorityTime, visit)
	}
	for _, kind := range recordKinds {
		if !kind.onRestore.hasVersions {
			continue
		}
		bounds := kind.layout.encodeRange(r.Key)
		sides := [2]scanSide{{r.earlier.reader, bounds, 0}, {view, bounds, 0}}
		err := scanPairs(sides, func(storageKey, before, after []byte) error {
			// Equal multipart versions can have different parts.
			if ctx.Err() != nil || (bytes.Equal(before, after) && !isMultipart(before)) {
				return ctx.Err()
			}
			key, err := kind.decodeObjectKey(storageKey)
			if err == nil && before != nil {
				err = r.visitInsertion(&current, string(key), before, after != nil, visit)
			}
			if err == nil && after != nil {
				err = r.visitRemoval(string(key), after, visit)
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
func (r *BucketRestore) visitInsertion(
	current *bucketReader, key string, encoded []byte, isStorageKeyUsed bool, visit func(VersionRestore) error,
) error {
	restored := &version{}
	if err := restored.decode(bytes.Clone(encoded)); err != nil || restored.isNullPointer {
		return err
	}
	change := VersionRestore{key: key, versionID: restored.formatID(), restored: restored}
	var err error
	if change.parts, err = r.earlier.readPartRows(key, restored); err != nil {
		return err
	}
	if isStorageKeyUsed || current.hasHistory() || r.earlier.hasHistory() {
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
func (r *BucketRestore) visitRemoval(key string, encoded []byte, visit func(VersionRestore) error) error {
	var existing version
	if err := existing.decode(encoded); err != nil || existing.isNullPointer {
		return err
	}
	change := VersionRestore{key: key, versionID: existing.formatID(), IsRemoval: true}
	if restored, err := r.earlier.findStoredID(key, change.versionID); err != nil || restored.found {
		return err
	}
	return visit(change)
}

// RestoreStep is one command of a restore. The first has no changes, and only the last has a Result.
type RestoreStep struct {
	Changes []VersionRestore
	Result  *cellindexv1.BucketRestorePlan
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
	bucket, err := e.loadRecord(transaction, scope.Key.Start())
	if err != nil {
		return err
	}
	if err := restore.checkBucket(&bucket.bucketReader); err != nil {
		return err
	}
	if err := bucket.recordRestoreStep(scope, restore.RestoreOrder, step.Result); err != nil {
		return err
	}
	*e.rewrites.getCounter(scope.Key)++
	scope.Clocks = restore.MajorityTime
	bucket.setScope(scope)
	for _, copyRecords := range restore.copies {
		if err := copyRecords(bucket); err != nil {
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

// prepareBucketRecordCopy keeps the generation, because bucket IDs never decrease.
func prepareBucketRecordCopy(earlier *bucketReader) (recordCopy, error) {
	return func(b *bucketWriter) error {
		if !b.exists {
			b.markExisting()
		}
		b.account, b.name, b.creationTimeMs, b.modified = earlier.account, earlier.name, earlier.creationTimeMs, true
		b.generation, b.lastSequence = max(b.generation, earlier.generation), max(b.lastSequence, earlier.lastSequence)
		b.identifierOffset = max(b.identifierOffset, earlier.identifierOffset)
		return nil
	}, nil
}
