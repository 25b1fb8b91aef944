package index

import (
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The removal of a key's latest entry promotes the next older one. The scan for that
// entry crosses the tombstones of all that were removed between them, which after a
// purge can be millions. ScanPromotions lets the caller detect that before
// Evaluate writes anything, and LookAhead lets it scan outside the log's order.

// lookaheadMargin is the number of entries that other requests can remove before a
// Lookahead is exhausted.
const lookaheadMargin = 256

// Lookahead lists, for some keys of one bucket, the sequences of the newest entries
// in descending order. A list that reaches the oldest entry ends with nullSlot.
//
// A write gets a higher sequence than every listed one. So a Lookahead stays valid
// until an import or restore inserts old entries: no entry lies between two listed ones.
type Lookahead map[string][]sequence

// LookAhead scans the histories in which request may promote an entry.
func LookAhead(view kv.Reader, routingKey routing.Key, request *cellindexv1.Request) (Lookahead, error) {
	var bucket bucketReader
	if err := bucket.load(view, routingKey); err != nil {
		return nil, err
	}
	lookahead := Lookahead{}
	for key, removedIDs := range listRemovedIDs(request) {
		sequences, err := bucket.listNewestSequences(key, len(removedIDs)+lookaheadMargin)
		if err != nil {
			return nil, err
		}
		lookahead[key] = sequences
	}
	return lookahead, nil
}

func (b *bucketReader) listNewestSequences(key string, limit int) ([]sequence, error) {
	latest, err := b.findLatest(key)
	if err != nil || !latest.found {
		return nil, err
	}
	sequences := []sequence{latest.sequence}
	err = b.scanHistory(key, latest.sequence, func(older *version) error {
		sequences = append(sequences, older.sequence)
		if len(sequences) == limit {
			return kv.ErrStopScan
		}
		return nil
	})
	if len(sequences) < limit {
		sequences = append(sequences, nullSlot)
	}
	return sequences, err
}

// MayPromote reports whether ScanPromotions has any work for request.
func MayPromote(request *cellindexv1.Request) bool {
	return request.GetDeleteObject().GetVersionId() != "" ||
		slices.ContainsFunc(request.GetDeleteObjects().GetObjects(), func(object *cellindexv1.ObjectIdentifier) bool {
			return object.VersionId != ""
		})
}

// ScanPromotions performs the scans for promoted entries that Evaluate would.
func ScanPromotions(reader kv.Reader, routingKey routing.Key, request *cellindexv1.Request) error {
	var bucket bucketReader
	if err := bucket.load(reader, routingKey); err != nil || !bucket.hasHistory() {
		return err
	}
	for key, removedIDs := range listRemovedIDs(request) {
		if err := bucket.scanToFirstSurvivor(key, removedIDs); err != nil {
			return err
		}
	}
	return nil
}

func (b *bucketReader) scanToFirstSurvivor(key string, removedIDs []string) error {
	slices.Sort(removedIDs)
	isRemoved := func(candidate *version) bool {
		_, found := slices.BinarySearch(removedIDs, candidate.formatID())
		return found
	}
	latest, err := b.findLatest(key)
	if err != nil || !latest.found || !isRemoved(&latest.version) || latest.sequence == nullSlot {
		return err
	}
	return b.scanHistory(key, latest.sequence-1, func(older *version) error {
		if !isRemoved(older) {
			return kv.ErrStopScan
		}
		return nil
	})
}

// listRemovedIDs returns the version IDs that request deletes, by key.
func listRemovedIDs(request *cellindexv1.Request) map[string][]string {
	removedIDs := map[string][]string{}
	if single := request.GetDeleteObject(); single.GetVersionId() != "" {
		removedIDs[single.Key] = []string{single.VersionId}
	}
	for _, object := range request.GetDeleteObjects().GetObjects() {
		if object.VersionId != "" {
			removedIDs[object.Key] = append(removedIDs[object.Key], object.VersionId)
		}
	}
	return removedIDs
}

func (r *bucketRecord) hasHistory() bool {
	return r.usage.noncurrent.count+r.usage.deleteMarkerCount > 0
}

// findOlderEntry returns the newest entry of key with a sequence below newer. It
// crosses no tombstone above newer, so deleting a history newest first takes linear time.
func (b *bucketReader) findOlderEntry(key string, newer sequence, lookahead Lookahead) (older entry, err error) {
	if listed := lookahead[key]; len(listed) > 0 && newer <= listed[0] {
		for _, candidate := range listed {
			if candidate >= newer {
				continue
			}
			stored, err := readEntry(b.reader, encodeHistoryKey(b.routingKey, key, candidate))
			if err != nil || (stored.found && !stored.isNullPointer) {
				return stored, err
			}
			newer = candidate
		}
	}
	if newer == nullSlot || !b.hasHistory() {
		return entry{}, nil
	}
	err = b.scanHistory(key, newer-1, func(scanned *version) error {
		older = entry{version: scanned.clone(), found: true}
		return kv.ErrStopScan
	})
	return older, err
}
