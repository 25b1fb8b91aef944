package index

import (
	"maps"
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

// Lookahead lists the newest entries of some keys of one bucket.
//
// A write gets a higher sequence than every listed one. So a Lookahead stays valid
// until an import or restore inserts old entries: no entry lies between two listed ones.
type Lookahead map[string]newestEntries

type newestEntries struct {
	// sequences descend.
	sequences []sequence
	// isComplete means that the key has no older entry.
	isComplete bool
}

// LookAhead scans the histories in which request may promote an entry.
func LookAhead(view kv.Reader, routingKey routing.Key, request *cellindexv1.Request) (Lookahead, error) {
	return scanHistories(view, routingKey, request, func(removedIDs []string, _ *version, listedCount int) bool {
		return listedCount < len(removedIDs)+lookaheadMargin
	})
}

// ScanPromotions performs the scans for promoted entries that Evaluate would, which can use the result instead.
func ScanPromotions(reader kv.Reader, routingKey routing.Key, request *cellindexv1.Request) (Lookahead, error) {
	return scanHistories(reader, routingKey, request, func(removedIDs []string, listed *version, _ int) bool {
		_, isRemoved := slices.BinarySearch(removedIDs, listed.formatID())
		return isRemoved
	})
}

// continueFunc reports whether a scan needs the entry after listed. removedIDs is sorted.
type continueFunc func(removedIDs []string, listed *version, listedCount int) bool

func scanHistories(
	reader kv.Reader, routingKey routing.Key, request *cellindexv1.Request, shouldContinue continueFunc,
) (_ Lookahead, err error) {
	var bucket bucketReader
	if err := bucket.load(reader, routingKey); err != nil || !bucket.hasHistory() {
		return nil, err
	}
	removedIDsByKey := listRemovedIDs(request)
	lookahead := make(Lookahead, len(removedIDsByKey))
	for _, key := range slices.Sorted(maps.Keys(removedIDsByKey)) { // Ascending seeks stay within a block.
		slices.Sort(removedIDsByKey[key])
		if lookahead[key], err = bucket.listNewestEntries(key, removedIDsByKey[key], shouldContinue); err != nil {
			return nil, err
		}
	}
	return lookahead, nil
}

func (b *bucketReader) listNewestEntries(
	key string, removedIDs []string, shouldContinue continueFunc,
) (newestEntries, error) {
	latest, err := b.findLatest(key)
	if err != nil || !latest.found || !shouldContinue(removedIDs, &latest.version, 1) {
		return newestEntries{}, err
	}
	listed := newestEntries{sequences: []sequence{latest.sequence}, isComplete: true}
	if latest.sequence == nullSlot {
		return listed, nil
	}
	err = b.scanHistory(key, latest.sequence-1, func(older *version) error {
		listed.sequences = append(listed.sequences, older.sequence)
		if shouldContinue(removedIDs, older, len(listed.sequences)) {
			return nil
		}
		listed.isComplete = false
		return kv.ErrStopScan
	})
	return listed, err
}

// MayPromote reports whether ScanPromotions has any work for request.
func MayPromote(request *cellindexv1.Request) bool {
	return request.GetDeleteObject().GetVersionId() != "" ||
		slices.ContainsFunc(request.GetDeleteObjects().GetObjects(), func(object *cellindexv1.ObjectIdentifier) bool {
			return object.VersionId != ""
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
	if listed := lookahead[key]; len(listed.sequences) > 0 && newer <= listed.sequences[0] {
		for _, candidate := range listed.sequences {
			if candidate >= newer {
				continue
			}
			stored, err := readEntry(b.reader, encodeHistoryKey(b.routingKey, key, candidate))
			if err != nil || (stored.found && !stored.isNullPointer) {
				return stored, err
			}
			newer = candidate
		}
		if listed.isComplete {
			return entry{}, nil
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
