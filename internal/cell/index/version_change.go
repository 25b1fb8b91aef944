package index

import (
	"bytes"

	"github.com/vokara/cellindex/internal/base/kv"
)

// changeCause is the reason for which a version changes.
type changeCause uint8

const (
	causePut changeCause = iota + 1
	// causeDelete removes a version or adds a delete marker.
	causeDelete
	causeCompletion
	// causeTagging replaces the tags or the front end's attributes.
	causeTagging
	causeRelocation
	// causeLockChange replaces the retention or the legal hold.
	causeLockChange
	causeRestore
	// causeVersionPut adds or replaces an entry that already has its IDs and time.
	causeVersionPut
	// causeSupersession makes the latest entry noncurrent, and causePromotion makes a noncurrent one the latest.
	// Each accompanies a change with another cause.
	causeSupersession
	causePromotion
	// causeImport makes all versions of an import visible. It has no key, before or after.
	causeImport
)

// versionChange changes the entry that has one version ID.
type versionChange struct {
	cause changeCause
	// before is nil for a new ID, and after for a removal. A write that replaces the null version has both.
	before, after *entry
	// bypassesGovernance is the request's bypass_governance.
	bypassesGovernance bool

	// With causeRelocation of a multipart version: the part before and after.
	partBefore, partAfter *partRecord
	// With causeRestore and causeVersionPut: the result of readPartRows for after.
	restoredParts kv.Batch
	// With causeImport: the usage of the imported versions.
	importedUsage *usage
}

// applyVersionChanges is the only function that changes the versions of a bucket. changes are all that one
// request, or one VersionRestore, does to key. It gives a new version its ID and modification time.
//
// Invariant: the caller has finished its reads, and has written nothing for the changes. A check at the start
// of this function can therefore reject them, which an Evaluator could not roll back later.
// TestVersionChangesPrecedeEveryOtherWrite checks that, and each fixture fails if another path writes a version.
func (b *bucketWriter) applyVersionChanges(key string, changes ...versionChange) error {
	if b.hasObjectLock {
		if err := b.enforceObjectLock(key, changes); err != nil {
			return err
		}
	}
	if changes[0].isNewWrite() {
		b.assignWriteID(changes)
	}
	if last := &changes[len(changes)-1]; changes[0].cause == causeRestore ||
		(last.cause == causeSupersession && last.before.sequence != last.after.sequence) {
		b.offers.removeSearches(b.routingKey, b.revision)
	}
	// An entry can take the storage key that another one leaves, so all deletions come first.
	for i := range changes {
		b.deleteReplacedRows(key, &changes[i], changes)
		b.releaseLocations(key, &changes[i])
	}
	for i := range changes {
		if err := b.writeRows(key, &changes[i]); err != nil {
			return err
		}
		if err := b.updateClassRows(key, &changes[i]); err != nil {
			return err
		}
		b.updateUsage(key, &changes[i])
	}
	if b.feed.isEnabled {
		b.recordVersionChanges(key, changes)
	}
	return nil
}

func (c *versionChange) isNewWrite() bool {
	return c.after != nil && (c.cause == causePut || c.cause == causeDelete || c.cause == causeCompletion)
}

func (c *versionChange) overwritesWithSameLocation() bool {
	return c.isNewWrite() && c.before.isLatest && c.before.partCount == 0 &&
		bytes.Equal(c.before.location, c.after.location)
}

// isInPlace reports whether after has the storage key and the size of before.
func (c *versionChange) isInPlace() bool {
	return c.cause == causeTagging || c.cause == causeLockChange || c.cause == causeRelocation
}

// keepsContent reports whether after is the version before, with all its locations.
func (c *versionChange) keepsContent() bool {
	switch c.cause {
	case causeTagging, causeLockChange, causeSupersession, causePromotion:
		return true
	case causeRelocation:
		return bytes.Equal(c.before.location, c.after.location) &&
			(c.partBefore == nil || bytes.Equal(c.partBefore.location, c.partAfter.location))
	default:
		return false
	}
}

// assignWriteID orders the new write, which is the first of changes, after the latest entry.
func (b *bucketWriter) assignWriteID(changes []versionChange) {
	for i := range changes {
		if before := changes[i].before; before != nil && before.isLatest {
			b.reserveWriteID(&before.version)
		}
	}
	next := &changes[0].after.version
	next.lastModifiedMs = b.wallTimeMs
	if b.isVersioned() || !b.canImplyWriteID(next) {
		next.sequence = b.allocateSequence()
	}
}

// reserveWriteID gives every later write a higher ID than replaced, also within
// the same millisecond or after the wall clock has gone back. So has the garbage chunk that it enters.
func (b *bucketWriter) reserveWriteID(replaced *version) {
	if writeID := replaced.writeID(); writeID > b.lastSequence {
		b.flushGarbage()
		b.lastSequence, b.modified = writeID, true
	}
}

func (b *bucketWriter) deleteReplacedRows(key string, change *versionChange, changes []versionChange) {
	if change.before == nil || change.isInPlace() {
		return
	}
	if !isOverwritten(change.before, changes) {
		b.writer.Delete(b.encodeEntryKey(key, change.before))
	}
	if change.before.needsNullPointer() {
		b.writer.Delete(encodeHistoryKey(b.routingKey, key, nullSlot))
	}
}

// isOverwritten reports whether replaced is the latest entry, and its successor has the same storage key.
func isOverwritten(replaced *entry, changes []versionChange) bool {
	for i := range changes {
		if after := changes[i].after; after != nil && after.isLatest {
			return replaced.isLatest && replaced.isDeleteMarker == after.isDeleteMarker
		}
	}
	return false
}

// releaseLocations creates garbage records for the references that change removes.
func (b *bucketWriter) releaseLocations(key string, change *versionChange) {
	switch before := change.before; {
	case before == nil, change.keepsContent():
	case change.cause == causeRelocation:
		released, size := before.location, before.size
		if change.partBefore != nil {
			released, size = change.partBefore.location, change.partBefore.size
		}
		b.reserveWriteID(&before.version)
		b.recordReleaseTime(&before.version)
		b.discardLocation(key, released, size)
	case !change.overwritesWithSameLocation():
		b.reserveWriteID(&before.version)
		b.discardVersion(key, &before.version)
	}
}

func (b *bucketWriter) writeRows(key string, change *versionChange) error {
	after := change.after
	if after == nil {
		return nil
	}
	if part := change.partAfter; part != nil {
		b.setRow(b.openParts(key, after.upload).encodeKeys(part.number), part.encode(b.valueBuffer))
	}
	if len(change.restoredParts) > 0 {
		after.upload = b.allocateSequence() // A garbage record owns the parts of the original upload.
		// Without the clone, the entries of every caller would escape to the heap.
		if err := b.copyParts(bytes.Clone(change.restoredParts), b.openParts(key, after.upload)); err != nil {
			return err
		}
	}
	b.set(b.encodeEntryKey(key, after), after.encode(b.valueBuffer))
	if after.needsNullPointer() && !change.isInPlace() {
		pointer := version{isNullPointer: true, sequence: after.sequence}
		b.set(encodeHistoryKey(b.routingKey, key, nullSlot), pointer.encode(b.valueBuffer))
	}
	return nil
}

func (b *bucketWriter) updateUsage(key string, change *versionChange) {
	if change.isInPlace() && change.before.getStorageClass() == change.after.getStorageClass() {
		return
	}
	var changedUsage usage
	if change.before != nil {
		changedUsage.countEntryInClass(change.before, b.getCountedClass(key, change.before), -1)
	}
	if change.after != nil {
		changedUsage.countEntryInClass(change.after, b.getCountedClass(key, change.after), +1)
	}
	if imported := change.importedUsage; imported != nil {
		changedUsage = *imported
	}
	b.addUsage(key, &changedUsage)
}
