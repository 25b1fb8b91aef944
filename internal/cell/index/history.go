package index

import (
	"bytes"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// The history of a key is split so that GET is one lookup, ListObjects never
// steps over old versions, and a key with one version costs one storage key:
//
//   - The latest entry is in the current keyspace if it is an object version,
//     and in latestMarkerSlot if it is a delete marker. Never both.
//   - Every other entry is in the history keyspace at its sequence. Such
//     entries exist only if the key has a latest entry.
//   - A key has at most one null entry. If that is not the latest, nullSlot
//     holds it or points to it.

// entry is the result of looking up a version or delete marker.
type entry struct {
	version
	found, isLatest bool
}

func (e *entry) isObject() bool { return e.found && !e.isDeleteMarker }

func readEntry(reader kv.Reader, storageKey []byte) (result entry, err error) {
	encoded, found, err := reader.Get(storageKey)
	if err != nil || !found {
		return entry{}, err
	}
	result.found = true
	err = result.decode(encoded)
	return result, err
}

func (b *bucketReader) findLatest(key string) (entry, error) {
	latest, err := readEntry(b.reader, b.encodeTransientCurrentKey(key))
	if err == nil && !latest.found {
		latest, err = b.findLatestMarker(key)
	}
	latest.isLatest = true
	return latest, err
}

func (b *bucketReader) findLatestMarker(key string) (entry, error) {
	if b.usage.deleteMarkerCount == 0 {
		return entry{}, nil
	}
	return readEntry(b.reader, encodeHistoryKey(b.routingKey, key, latestMarkerSlot))
}

func (b *bucketReader) findNoncurrent(key, id string, slot sequence) (entry, error) {
	result, err := readEntry(b.reader, encodeHistoryKey(b.routingKey, key, slot))
	if err == nil && result.isNullPointer {
		result, err = readEntry(b.reader, encodeHistoryKey(b.routingKey, key, result.sequence))
	}
	if err != nil || !result.hasID(id) {
		return entry{}, err
	}
	return result, nil
}

// findEntry returns the entry with versionID, or the latest if that is empty.
func (b *bucketReader) findEntry(key, versionID string) (entry, error) {
	latest, err := b.findLatest(key)
	if err != nil || versionID == "" || (latest.found && latest.hasID(versionID)) {
		return latest, err
	}
	// Few IDs have an alias, so the slot that the ID itself names comes first.
	if slot, isSequence := parseSequence(versionID); isSequence && latest.found {
		if older, err := b.findNoncurrent(key, versionID, slot); err != nil || older.found {
			return older, err
		}
	}
	slot, err := b.resolveVersionID("version_id", key, versionID)
	if err != nil || !latest.found {
		return entry{isLatest: true}, err
	}
	return b.findNoncurrent(key, versionID, slot)
}

// scanHistory visits the entries of key in the history keyspace, newest first, from firstSlot.
func (b *bucketReader) scanHistory(key string, firstSlot sequence, visit func(*version) error) error {
	return b.scanHistorySlots(key, firstSlot, nullSlot, visit)
}

// scanHistorySlots is scanHistory down to and including lastSlot.
func (b *bucketReader) scanHistorySlots(key string, firstSlot, lastSlot sequence, visit func(*version) error) error {
	bounds := kv.Range{
		Start: encodeHistoryKey(b.routingKey, key, firstSlot),
		End:   kv.Successor(encodeHistoryKey(b.routingKey, key, lastSlot)),
	}
	var scanned version
	return kv.Scan(b.reader, bounds, func(_, value []byte) error {
		if err := scanned.decode(value); err != nil || scanned.isNullPointer {
			return err
		}
		return visit(&scanned)
	})
}

// encodeEntryKey returns a key that may alias keyBuffer.
func (b *bucketReader) encodeEntryKey(key string, target *entry) []byte {
	switch {
	case !target.isLatest:
		return encodeHistoryKey(b.routingKey, key, target.sequence)
	case target.isDeleteMarker:
		return encodeHistoryKey(b.routingKey, key, latestMarkerSlot)
	default:
		return b.encodeTransientCurrentKey(key)
	}
}

func (e *entry) needsNullPointer() bool { return e.isNull && !e.isLatest && e.sequence != nullSlot }

// countEntry adds sign times target to the usage.
func (b *bucketWriter) countEntry(target *entry, sign int64) {
	b.modified = true
	b.usage.countEntry(target, sign)
}

func (u *usage) countEntry(target *entry, sign int64) {
	switch {
	case target.isDeleteMarker:
		u.deleteMarkerCount += sign
	case target.isLatest:
		u.current.add(totals{sign, sign * target.size})
	default:
		u.noncurrent.add(totals{sign, sign * target.size})
	}
}

func (b *bucketWriter) insertEntry(key string, inserted *entry) {
	b.countEntry(inserted, +1)
	b.set(b.encodeEntryKey(key, inserted), inserted.encode(b.valueBuffer))
	if inserted.needsNullPointer() {
		pointer := version{isNullPointer: true, sequence: inserted.sequence}
		b.set(encodeHistoryKey(b.routingKey, key, nullSlot), pointer.encode(b.valueBuffer))
	}
}

func (b *bucketWriter) deleteEntry(key string, deleted *entry) {
	b.countEntry(deleted, -1)
	b.writer.Delete(b.encodeEntryKey(key, deleted))
	if deleted.needsNullPointer() {
		b.writer.Delete(encodeHistoryKey(b.routingKey, key, nullSlot))
	}
}

// addVersion makes next the latest entry of key, replacing latest in that role.
// It assigns next's ID and modification time.
func (b *bucketWriter) addVersion(key string, latest entry, next *version) error {
	next.lastModifiedMs = b.wallTimeMs
	next.isNull = b.versioning != cellindexv1.Bucket_ENABLED
	if latest.found {
		b.reserveWriteID(&latest.version)
	}
	if b.versioning != cellindexv1.Bucket_UNVERSIONED || !b.canImplyWriteID(next) {
		next.sequence = b.allocateSequence()
	}
	if latest.found {
		if err := b.supersedeLatest(key, latest, next); err != nil {
			return err
		}
	}
	b.insertEntry(key, &entry{version: *next, isLatest: true})
	return nil
}

// reserveWriteID gives every later write a higher ID than replaced, also within
// the same millisecond or after the wall clock has gone back. So has the garbage chunk that it enters.
func (b *bucketWriter) reserveWriteID(replaced *version) {
	if writeID := replaced.writeID(); writeID > b.lastSequence {
		b.flushGarbage()
		b.lastSequence = writeID
	}
}

// supersedeLatest moves latest into the history, and removes the null entry if next replaces it.
func (b *bucketWriter) supersedeLatest(key string, latest entry, next *version) error {
	if latest.isDeleteMarker == next.isDeleteMarker {
		b.countEntry(&latest, -1) // next overwrites the storage key.
	} else {
		b.deleteEntry(key, &latest)
	}
	if next.isNull && latest.isNull {
		if latest.partCount > 0 || !bytes.Equal(latest.location, next.location) {
			b.discardVersion(key, &latest.version)
		}
		return nil
	}
	latest.isLatest = false
	b.insertEntry(key, &latest)
	if !next.isNull {
		return nil
	}
	replaced, err := b.findNoncurrent(key, nullVersionID, nullSlot)
	if err != nil || !replaced.found {
		return err
	}
	return b.removeVersion(key, &replaced)
}

// removeVersion permanently removes an entry. If that is the latest, the next
// older entry takes its role.
func (b *bucketWriter) removeVersion(key string, removed *entry) error {
	b.deleteEntry(key, removed)
	b.reserveWriteID(&removed.version)
	b.discardVersion(key, &removed.version)
	if !removed.isLatest {
		return nil
	}
	promoted, err := b.findOlderEntry(key, removed.sequence, b.histories)
	if err != nil || !promoted.found {
		return err
	}
	b.deleteEntry(key, &promoted)
	promoted.isLatest = true
	b.insertEntry(key, &promoted)
	return nil
}
