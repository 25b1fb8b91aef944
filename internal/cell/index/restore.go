package index

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// BucketRestore returns the versions and delete markers of a bucket to an earlier state.
//
// It changes one version at a time, through the same functions as requests. Usage and
// garbage records are therefore right after each step, and other writes can interleave.
type BucketRestore struct {
	earlier bucketReader
}

// VersionChange replaces the version of a key that has one ID.
type VersionChange struct {
	key, versionID string
	// restored is nil if the earlier state has no such version.
	restored *version
	// parts holds the manifest and the parts of restored.
	parts kv.Batch
	// IsRemoval means that the bucket had a version with the ID when the change was found.
	IsRemoval bool
}

// IsInsertion reports whether the change writes a version of the earlier state.
func (c *VersionChange) IsInsertion() bool { return c.restored != nil }

// Size estimates the bytes that the change writes.
func (c *VersionChange) Size() int {
	size := keyPrefixSize + len(c.key) + len(c.parts)
	if c.restored != nil {
		size += len(c.restored.location) + len(c.restored.attributes)
	}
	return size
}

// BucketRecordRange returns the storage keys that ScanBuckets reads.
func BucketRecordRange() kv.Range { return kv.PrefixRange([]byte{bucketKeyspace}) }

// ListRestoredRanges returns the storage keys that a BucketRestore reads from the earlier state.
func ListRestoredRanges(key routing.Key) (ranges []kv.Range) {
	for _, space := range []keyspace{bucketKeyspace, currentKeyspace, historyKeyspace, partKeyspace, importKeyspace} {
		ranges = append(ranges, encodeSpanRange(space, routing.SingleKeySpan(key)))
	}
	return ranges
}

// NewBucketRestore reports whether the bucket at key exists in earlier.
func NewBucketRestore(earlier kv.Reader, key routing.Key) (_ *BucketRestore, found bool, _ error) {
	restore := &BucketRestore{}
	err := restore.earlier.load(earlier, key)
	return restore, restore.earlier.exists, err
}

// Key returns the bucket's routing key.
func (r *BucketRestore) Key() routing.Key { return r.earlier.routingKey }

// ScanChanges visits one change for each version in which view differs from the earlier state.
func (r *BucketRestore) ScanChanges(view kv.Reader, visit func(VersionChange) error) error {
	var current bucketReader
	if err := cmp.Or(current.load(view, r.Key()), current.checkNoIncompleteImport()); err != nil {
		return err
	}
	for _, space := range []keyspace{currentKeyspace, historyKeyspace} {
		bounds := encodeSpanRange(space, routing.SingleKeySpan(r.Key()))
		err := scanDifferences(r.earlier.reader, view, bounds, func(storageKey, before, after []byte) error {
			key := storageKey[keyPrefixSize:]
			var err error
			if space == historyKeyspace {
				key, _, err = decodeShiftedKey(nil, storageKey)
			}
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

// scanDifferences visits each key in bounds whose values differ. An absent value is nil.
func scanDifferences(a, b kv.Reader, bounds kv.Range, visit func(key, aValue, bValue []byte) error) error {
	left, err := a.NewIterator(bounds)
	if err != nil {
		return err
	}
	right, err := b.NewIterator(bounds)
	if err != nil {
		return errors.Join(err, left.Close())
	}
	// A read error must not pass for the end of one side, which would differ in every later key.
	closeLeft, closeRight := sync.OnceValue(left.Close), sync.OnceValue(right.Close)
	hasLeft, hasRight := left.SeekGE(bounds.Start), right.SeekGE(bounds.Start)
	for err == nil && (hasLeft || hasRight) {
		if !hasLeft {
			err = closeLeft()
		} else if !hasRight {
			err = closeRight()
		}
		switch {
		case err != nil:
		case !hasRight || (hasLeft && bytes.Compare(left.Key(), right.Key()) < 0):
			err = visit(left.Key(), left.Value(), nil)
			hasLeft = left.Next()
		case !hasLeft || bytes.Compare(left.Key(), right.Key()) > 0:
			err = visit(right.Key(), nil, right.Value())
			hasRight = right.Next()
		default:
			if !bytes.Equal(left.Value(), right.Value()) {
				err = visit(left.Key(), left.Value(), right.Value())
			}
			hasLeft, hasRight = left.Next(), right.Next()
		}
	}
	return cmp.Or(closeLeft(), closeRight(), err)
}

// visitInsertion skips an earlier version that only has another storage key now.
func (r *BucketRestore) visitInsertion(
	current *bucketReader, key string, encoded []byte, isStorageKeyUsed bool, visit func(VersionChange) error,
) error {
	restored := &version{}
	if err := restored.decode(bytes.Clone(encoded)); err != nil || restored.isNullPointer {
		return err
	}
	change := VersionChange{key: key, versionID: restored.formatID(), restored: restored}
	if isStorageKeyUsed || current.hasHistory() || r.earlier.hasHistory() {
		existing, err := current.findStoredID(key, change.versionID)
		if err != nil || (existing.found && bytes.Equal(existing.encode(nil), encoded)) {
			return err
		}
		change.IsRemoval = existing.found
	}
	if restored.partCount > 0 {
		parts := kv.PrefixRange(encodeSequenceKey(partKeyspace, r.Key(), restored.upload))
		err := kv.Scan(r.earlier.reader, parts, func(storageKey, value []byte) error {
			change.parts.Set(storageKey, value)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return visit(change)
}

// findStoredID is findEntry for an ID that another state of the bucket has stored.
func (b *bucketReader) findStoredID(key, versionID string) (entry, error) {
	if versionID == nullVersionID && b.versioning == cellindexv1.Bucket_UNVERSIONED {
		return b.findLatest(key)
	}
	found, err := b.findEntry(key, versionID)
	if errors.Is(err, cellindexv1.Error_INVALID_ARGUMENT) {
		return entry{}, nil // The ID is imported, and has no alias in this state.
	}
	return found, err
}

// visitRemoval skips a current version whose ID the earlier state has, which visitInsertion covers.
func (r *BucketRestore) visitRemoval(key string, encoded []byte, visit func(VersionChange) error) error {
	var existing version
	if err := existing.decode(encoded); err != nil || existing.isNullPointer {
		return err
	}
	change := VersionChange{key: key, versionID: existing.formatID(), IsRemoval: true}
	if restored, err := r.earlier.findStoredID(key, change.versionID); err != nil || restored.found {
		return err
	}
	return visit(change)
}

// ApplyRestore creates the bucket if it is deleted, and performs changes. Like those of
// Evaluate, its effects are complete only after Flush. It does not read the earlier state.
func (e *Evaluator) ApplyRestore(
	transaction kv.Transaction, scope Scope, restore *BucketRestore, changes []VersionChange,
) error {
	bucket, err := e.loadBucket(transaction, scope.Key)
	if err != nil {
		return err
	}
	if err := bucket.checkNoIncompleteImport(); err != nil {
		return err
	}
	bucket.setScope(scope)
	bucket.restoreRecord(&restore.earlier.bucketRecord)
	previousGarbageSize := len(bucket.pendingGarbage)
	for i := 0; err == nil && i < len(changes); i++ {
		err = bucket.applyChange(&changes[i])
	}
	e.pendingGarbageSize += len(bucket.pendingGarbage) - previousGarbageSize
	return err
}

// restoreRecord keeps the generation, because bucket IDs never decrease.
func (b *bucketWriter) restoreRecord(earlier *bucketRecord) {
	versioning := earlier.versioning
	if versioning == cellindexv1.Bucket_UNVERSIONED && b.exists && b.versioning != versioning {
		// An unversioned bucket can have no history, which a concurrent write may have added.
		versioning = cellindexv1.Bucket_SUSPENDED
	}
	b.account, b.name, b.creationTimeMs = earlier.account, earlier.name, earlier.creationTimeMs
	b.exists, b.versioning, b.modified = true, versioning, true
	b.generation, b.lastSequence = max(b.generation, earlier.generation), max(b.lastSequence, earlier.lastSequence)
}

func (b *bucketWriter) applyChange(change *VersionChange) error {
	existing, err := b.findStoredID(change.key, change.versionID)
	if err == nil && existing.found {
		err = b.removeVersion(change.key, &existing)
	}
	if err != nil || change.restored == nil {
		return err
	}
	inserted := entry{version: *change.restored, isLatest: true}
	if inserted.partCount > 0 {
		// A garbage record owns the parts of the original upload.
		inserted.upload = b.allocateSequence()
		if err := b.copyParts(change.parts, inserted.upload); err != nil {
			return err
		}
	}
	if b.versioning != cellindexv1.Bucket_UNVERSIONED {
		if err := b.claimSequence(change.key, &inserted.version); err != nil {
			return err
		}
		inserted.isLatest, err = b.demoteLatestBefore(change.key, inserted.sequence)
	}
	b.insertEntry(change.key, &inserted)
	return err
}

func (b *bucketWriter) copyParts(parts kv.Batch, upload sequence) error {
	for part, batchErr := range parts.All() {
		number, err := decodePartKey(part.Key)
		if err := cmp.Or(batchErr, err); err != nil {
			return err
		}
		b.writer.Set(encodePartKey(b.routingKey, upload, number), part.Value)
	}
	return nil
}

// claimSequence undoes what a later import may have done to the ID and the sequence of restored.
func (b *bucketWriter) claimSequence(key string, restored *version) error {
	if !restored.isNull {
		resolved, err := b.resolveVersionID("version_id", key, restored.formatID())
		if err != nil && !errors.Is(err, cellindexv1.Error_INVALID_ARGUMENT) {
			return err
		}
		if resolved != restored.sequence {
			aliasKey := encodeAliasKey(b.routingKey, key, restored.formatID())
			b.set(aliasKey, appendInteger(b.valueBuffer, restored.sequence))
		}
	}
	other, err := b.findLatest(key)
	if err == nil && other.found && other.sequence > restored.sequence {
		other, err = readEntry(b.reader, encodeHistoryKey(b.routingKey, key, restored.sequence))
	}
	if err != nil || !other.found || other.sequence != restored.sequence {
		return err
	}
	return b.removeVersion(key, &other)
}

// demoteLatestBefore moves the latest entry of key into the history, unless it is newer than inserted.
func (b *bucketWriter) demoteLatestBefore(key string, inserted sequence) (isNewest bool, _ error) {
	latest, err := b.findLatest(key)
	if err != nil || !latest.found || latest.sequence > inserted {
		return !latest.found, err
	}
	b.deleteEntry(key, &latest)
	latest.isLatest = false
	b.insertEntry(key, &latest)
	return true, nil
}
