package index

import (
	"maps"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// The removal of a key's latest entry promotes the next older one. The scan for that
// entry crosses the tombstones of all that were removed between them, which after a
// purge can be millions. So a deletion lists the entries before its first write,
// and needs a Lookahead if that reaches promotionScanLimit.

const (
	// promotionScanLimit counts stored keys, deleted ones included. A full DeleteObjects needs up to half of it.
	promotionScanLimit = 4096
	// lookaheadMargin is the number of entries that other requests can remove before the
	// historyListing of a Lookahead is exhausted.
	lookaheadMargin = 256
)

// historyListing lists the newest entries of some keys of one bucket.
//
// A write gets a sequence above lastSequence. So a listing stays valid until an import,
// a restore or a PutVersion inserts old entries: no entry lies between two listed ones.
type historyListing map[string]newestEntries

type newestEntries struct {
	// lastSequence is the bucket's. The key has no entry between it and the first of sequences.
	lastSequence sequence
	// sequences descend.
	sequences []sequence
	// isComplete means that the key has no older entry.
	isComplete bool
}

// preparePromotions sets histories, or returns kv.ErrScanLimit.
func (b *bucketWriter) preparePromotions(request *cellindexv1.Request) (err error) {
	if b.histories = b.lookahead.histories; b.histories == nil && mayPromote(request) {
		b.histories, err = b.scanPromotions(request)
	}
	return err
}

// scanPromotions lists the entries up to the first that request does not remove.
func (b *bucketReader) scanPromotions(request *cellindexv1.Request) (histories historyListing, err error) {
	err = kv.LimitScans(b.reader, promotionScanLimit, func() (err error) {
		histories, err = b.scanHistories(request, isRemoved)
		return err
	})
	return histories, err
}

// continueFunc reports whether a scan needs the entry after listed. removedIDs is sorted.
type continueFunc func(removedIDs []string, listed *version, listedCount int) bool

func isWithinMargin(removedIDs []string, _ *version, listedCount int) bool {
	return listedCount < len(removedIDs)+lookaheadMargin
}

func isRemoved(removedIDs []string, listed *version, _ int) bool {
	_, isFound := slices.BinarySearch(removedIDs, listed.formatID())
	return isFound
}

func (b *bucketReader) scanHistories(
	request *cellindexv1.Request, shouldContinue continueFunc,
) (_ historyListing, err error) {
	if !b.isVersioned() {
		return nil, nil
	}
	removedIDsByKey := listRemovedIDs(request)
	histories := make(historyListing, len(removedIDsByKey))
	for _, key := range slices.Sorted(maps.Keys(removedIDsByKey)) { // Ascending seeks stay within a block.
		slices.Sort(removedIDsByKey[key])
		if histories[key], err = b.listNewestEntries(key, removedIDsByKey[key], shouldContinue); err != nil {
			return nil, err
		}
	}
	return histories, nil
}

func (b *bucketReader) listNewestEntries(
	key string, removedIDs []string, shouldContinue continueFunc,
) (newestEntries, error) {
	listed := newestEntries{lastSequence: b.lastSequence, isComplete: true}
	latest, err := b.findLatest(key)
	if err != nil || !latest.found {
		return listed, err
	}
	listed.sequences = []sequence{latest.sequence}
	if latest.sequence == nullSlot || !b.hasHistory() {
		return listed, nil
	}
	if !shouldContinue(removedIDs, &latest.version, 1) {
		listed.isComplete = false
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

// mayPromote reports whether scanPromotions has any work for request.
func mayPromote(request *cellindexv1.Request) bool {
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
func (b *bucketReader) findOlderEntry(key string, newer sequence, histories historyListing) (entry, error) {
	if newer == nullSlot || !b.hasHistory() {
		return entry{}, nil
	}
	if listed, isListed := histories[key]; isListed {
		if added, err := b.findNewestEntry(key, listed.lastSequence+1, newer); err != nil || added.found {
			return added, err
		}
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
	return b.findNewestEntry(key, nullSlot, newer)
}

// findNewestEntry scans the noncurrent entries of key with a sequence in [start, end).
func (b *bucketReader) findNewestEntry(key string, start, end sequence) (newest entry, err error) {
	if start >= end {
		return entry{}, nil
	}
	err = b.scanHistorySlots(key, end-1, start, func(scanned *version) error {
		newest = entry{version: scanned.clone(), found: true}
		return kv.ErrStopScan
	})
	return newest, err
}
