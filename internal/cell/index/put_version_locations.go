package index

import (
	"errors"
	"hash/maphash"
	"iter"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// listLocations yields the location of a version, or those of its parts.
func listLocations(described *cellindexv1.ObjectVersion) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(described.Location) > 0 && !yield(described.Location) {
			return
		}
		for _, part := range described.Parts {
			if !yield(part.Location) {
				return
			}
		}
	}
}

// checkVersionLocations makes the checks of an import for freed locations. It returns kv.ErrScanLimit
// if that needs a long search, and the Lookahead has no valid result.
func (b *bucketWriter) checkVersionLocations(request *cellindexv1.PutVersionRequest) error {
	requested := request.Version
	needsRecords := mayNeedRecords(request) && b.mayHaveCollected(requested)
	if !hasLocation(requested) || (b.delivered.isEmpty() && !needsRecords) {
		return nil
	}
	states, delivered := b.lookahead.versionStates, b.lookahead.bucket.delivered
	// A later delivery changes the result of the Lookahead only if its record is in states, or is newer than them.
	if states == nil || b.delivered.last.chunk > b.lookahead.bucket.lastSequence ||
		states.hasDeliveryAfter(delivered, b.delivered) {
		err := kv.LimitScans(b.reader, searchScanLimit, func() (err error) {
			states, err = b.searchVersionLocations(request)
			return err
		})
		if delivered = b.delivered; err != nil {
			return err
		}
	}
	for location := range listLocations(requested) {
		switch state := states[string(location)]; {
		case state.isCollected(delivered):
			return newLocationCollected(location)
		case needsRecords && !state.isReferenced && !state.isReleased():
			return cellindexv1.Errorf(cellindexv1.Error_LOCATION_COLLECTED,
				"location %s may have been freed: the bucket's garbage has been collected since the version was "+
					"written. Set accept_freed_locations if its bytes exist", quoteValue(string(location)))
		}
	}
	return nil
}

// mayNeedRecords is false for a version without IDs and a time, which is a new write like that of a PutObject.
func mayNeedRecords(request *cellindexv1.PutVersionRequest) bool {
	return (request.Version.WriteId != 0 || request.Version.LastModifiedMs != 0) && !request.AcceptFreedLocations
}

// hasDeliveryAfter reports whether a record of s can have been delivered while the range grew from earlier to later.
func (s locationStates) hasDeliveryAfter(earlier, later deliveredRange) bool {
	for _, state := range s {
		isPending := state.isReleased() && !state.isReferenced && !earlier.contains(state.lastRelease)
		if isPending && !state.lastRelease.isAfter(later.last) && earlier != later {
			return true
		}
	}
	return false
}

// searchVersionLocations is searchOffer for all locations of a request. It reads the key's history at most once,
// and only if a reference can change the result.
func (b *bucketReader) searchVersionLocations(request *cellindexv1.PutVersionRequest) (locationStates, error) {
	states, requested := locationStates{}, request.Version
	for location := range listLocations(requested) {
		states.trackLocation(location)
	}
	if b.usage.garbage.count > 0 {
		err := errors.Join(b.findReleases(requested.Key, states), b.findReleasesWithoutKey(0, endOfChunks, states))
		if err != nil {
			return nil, err
		}
	}
	if !b.delivered.isEmpty() {
		for location, state := range states {
			isDelivered, err := b.hasIndexedDelivery([]byte(location))
			switch {
			case err != nil:
				return nil, err
			case isDelivered:
				state.addRelease(b.delivered.last) // Any position in the range has the same effect.
			case b.hasBeenSplit && b.delivered.contains(state.lastRelease):
				state.lastRelease = recordPosition{chunk: b.delivered.last.chunk + 1} // See deliveredRange.addRange.
			}
		}
	}
	for _, state := range states {
		if state.isReleased() || mayNeedRecords(request) {
			return states, b.findReferences(requested.Key, states)
		}
	}
	return states, nil
}

// insertionCounts counts the calls of PutVersion by a hash of their key. Such a call can insert an old entry, which
// outdates a historyListing. A count per bucket would starve the deletions beside a replicator.
type insertionCounts []uint32

const insertionCounterCount = 1 << 12

func (c insertionCounts) getCounter(key string) *uint32 {
	return &c[maphash.String(fingerprintSeed, key)%insertionCounterCount]
}

func (c *insertionCounts) addKey(key string) {
	if *c == nil {
		*c = make(insertionCounts, insertionCounterCount)
	}
	*c.getCounter(key)++
}

// sumForRequest changes with each PutVersion of a key from which request removes a version.
func (c insertionCounts) sumForRequest(request *cellindexv1.Request) (sum uint32) {
	if c == nil {
		return 0
	}
	for key := range listRemovedIDs(request) {
		sum += *c.getCounter(key)
	}
	return sum
}
