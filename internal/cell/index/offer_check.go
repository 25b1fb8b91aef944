package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// checkOffer rejects a location whose newest garbage record is in the deliveredRange of bucket.
// It returns kv.ErrScanLimit if lookahead has no valid result and the search reaches scanLimit, unless that is 0.
func (c *deliveryCache) checkOffer(bucket *bucketReader, offered offer, lookahead *Lookahead, scanLimit int) error {
	if bucket.delivered.isEmpty() || len(offered.location) == 0 {
		return nil
	}
	records, err := c.getRecords(bucket)
	isCached := records != nil
	if err != nil || (isCached && !records.hasLocation(offered.location)) {
		return err
	}
	if !isCached && c.filters.buckets[bucket.getStart()].excludesOffer(offered) {
		return nil
	}
	isCollected, isKnown := lookahead.classifyOffer(bucket.delivered, isCached)
	if !isKnown {
		err = kv.LimitScans(bucket.reader, scanLimit, func() error {
			state, err := bucket.searchOffer(offered, isCached)
			isCollected = state.isCollected(bucket.delivered)
			return err
		})
	}
	if err == nil && isCollected && bucket.hasBeenSplit {
		isCollected, err = bucket.hasIndexedDelivery(offered.location)
	}
	if err != nil || !isCollected {
		return err
	}
	return newLocationCollected(offered.location)
}

func newLocationCollected(location []byte) error {
	return cellindexv1.Errorf(cellindexv1.Error_LOCATION_COLLECTED,
		"location %s has been delivered as garbage; write the bytes to a new location", quoteValue(string(location)))
}

// isCollected considers isReferenced because delivered also contains the records that a
// concurrent offer kept from being delivered.
func (s *locationState) isCollected(delivered deliveredRange) bool {
	return !s.isReferenced && delivered.contains(s.lastRelease)
}

// searchOffer searches for references only if the deliveredRange contains the last release.
// isCached means that the deliveredRecords have the location. The state is never nil.
func (b *bucketReader) searchOffer(offered offer, isCached bool) (*locationState, error) {
	states := locationStates{}
	state := states.trackLocation(offered.location)
	isDelivered := isCached
	if !isCached && !b.delivered.isEmpty() {
		var err error
		if isDelivered, err = b.hasIndexedDelivery(offered.location); err != nil {
			return state, err
		}
	}
	if isDelivered {
		state.addRelease(b.delivered.last) // Any position in the range has the same effect.
	} else if !b.delivered.isEmpty() {
		if err := b.findReleasesWithoutKey(b.delivered.firstChunk, b.delivered.last.chunk+1, states); err != nil {
			return state, err
		}
	}
	if err := b.findReleases(offered.key, states); err != nil || !b.delivered.contains(state.lastRelease) {
		return state, err
	}
	return state, b.findReferences(offered.key, states)
}

// classifyOffer applies the search of a to a bucket that now has the range delivered.
//
// A rejection has no effect, so it is ordered at the view of a, which was read during the call. An
// acceptance holds unless a record of the location may have been delivered since.
func (a *Lookahead) classifyOffer(delivered deliveredRange, isCached bool) (isCollected, isKnown bool) {
	switch state := a.offeredState; {
	case state == nil, isCached && !a.isOfferCached:
		return false, false
	case state.isCollected(a.bucket.delivered):
		return true, true
	default:
		return false, delivered.last.chunk <= a.bucket.lastSequence && !state.isCollected(delivered)
	}
}
