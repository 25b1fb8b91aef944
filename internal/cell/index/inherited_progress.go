package index

import (
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A recovery that forgets a split can leave a partition with rows, and without a record. Only the record from before
// the split shows which restores those rows have had, and the cell deletes it if another cell owns its start.
//
// Invariant: the partition inherits the restoreProgress of that record before it is deleted. Until the partition has
// a state, its finishedRestore holds that progress: the last restore of the rows, and the revision of their state.

// noRestoreID is the inherited progress of rows that have had no restore. It is below the ID of every restore.
const noRestoreID RestoreID = 1

// findInheritedProgress returns zero unless a record at or before start describes the rows from start on.
func findInheritedProgress(reader kv.Reader, start routing.Position) (progress restoreReference, _ error) {
	bucket := bucketReader{reader: reader}
	bounds := kv.Range{Start: encodeBucketKey(start.Key.Start()), End: append(encodeBucketKey(start), 0)}
	err := kv.Scan(reader, bounds, func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil {
			return err
		}
		progress = restoreReference{}
		switch isUnrepaired := bucket.start != "" && bucket.start == bucket.end; {
		case !isUnrepaired && !bucket.containsKey(start.ObjectKey):
		case bucket.lacksState && bucket.stateRevision == 0:
			progress = bucket.finishedRestore
		default:
			record, err := readRestoreRecord(reader, bucket.getStart())
			progress.id = max(noRestoreID, bucket.finishedRestore.id, record.getAppliedID())
			progress.revision = bucket.stateRevision
			return err
		}
		return nil
	})
	return progress, err
}

// InheritRestoreProgress precedes the deletion of the keys below start, in a cell that keeps those from start on.
// It stores a record with empty bounds, which the repair of that partition replaces.
// It requires restoreStateProtocolVersion.
func InheritRestoreProgress(transaction kv.Transaction, start routing.Position) error {
	return CopyRestoreProgress(transaction, transaction, start)
}

// CopyRestoreProgress is InheritRestoreProgress for a target that gets the keys of source from start on.
func CopyRestoreProgress(target kv.Writer, source kv.Reader, start routing.Position) error {
	if _, found, err := source.Get(encodeBucketKey(start)); err != nil || found {
		return err
	}
	progress, err := findInheritedProgress(source, start)
	if err != nil || progress.id == 0 {
		return err
	}
	var record bucketRecord
	record.hasBeenSplit, record.lacksState, record.end, record.finishedRestore = true, true, start.ObjectKey, progress
	target.Set(encodeBucketKey(start), record.encode(nil))
	return nil
}

// includeInheritedProgress takes the progress of a partition that has not adopted the restores of a state yet.
func (b *bucketReader) includeInheritedProgress(previous restoreProgress) restoreProgress {
	if b.lacksState && previous.stateRevision == 0 && previous.finishedID != 0 {
		previous.stateRevision, previous.canLackSteps = b.finishedRestore.revision, true
	}
	return previous
}
