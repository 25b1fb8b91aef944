package index

import (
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

func (e *entry) getIfFound() *entry {
	if !e.found {
		return nil
	}
	return e
}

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

// encodeEntryKey returns a key that aliases keyBuffer.
func (b *bucketReader) encodeEntryKey(key string, target *entry) []byte {
	switch {
	case !target.isLatest:
		return b.encodeTransientHistoryKey(key, target.sequence)
	case target.isDeleteMarker:
		return b.encodeTransientHistoryKey(key, latestMarkerSlot)
	default:
		return b.encodeTransientCurrentKey(key)
	}
}

func (e *entry) needsNullPointer() bool { return e.isNull && !e.isLatest && e.sequence != nullSlot }

// addVersion makes next the latest entry of key in place of latest, and sets its ID and modification time.
func (b *bucketWriter) addVersion(cause changeCause, key string, latest, next *entry) error {
	next.found, next.isLatest, next.isNull = true, true, b.versioning != cellindexv1.Bucket_ENABLED
	addition := versionChange{cause: cause, after: next}
	switch {
	case !latest.found:
		return b.applyVersionChanges(key, addition)
	case next.isNull && latest.isNull:
		addition.before = latest
		return b.applyVersionChanges(key, addition)
	}
	var replaced entry
	if next.isNull {
		var err error
		if replaced, err = b.findNoncurrent(key, nullVersionID, nullSlot); err != nil {
			return err
		}
	}
	addition.before = replaced.getIfFound()
	superseded := entry{version: latest.version, found: true}
	return b.applyVersionChanges(key, addition,
		versionChange{cause: causeSupersession, before: latest, after: &superseded})
}

// removeVersion permanently removes an entry. If that is the latest, the next older entry takes its role.
func (b *bucketWriter) removeVersion(requested *deletion, removed *entry) error {
	key := requested.key
	removal := versionChange{cause: causeDelete, before: removed, bypassesGovernance: requested.bypassesGovernance}
	if !removed.isLatest {
		return b.applyVersionChanges(key, removal)
	}
	older, err := b.findOlderEntry(key, removed.sequence, b.histories)
	if err != nil {
		return err
	}
	if !older.found {
		return b.applyVersionChanges(key, removal)
	}
	promoted := entry{version: older.version, found: true, isLatest: true}
	return b.applyVersionChanges(key, removal, versionChange{cause: causePromotion, before: &older, after: &promoted})
}
