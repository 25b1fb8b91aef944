package index

import (
	"hash/maphash"
	"slices"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// These bound Deliveries at about 3 MiB.
const (
	maxDeliveryCount    = 1 << 16
	maxRecentOfferCount = 1 << 15
)

// Deliveries remembers the garbage records that a leader has delivered and that
// are not yet acknowledged. A collector may be freeing their bytes, so a write that
// offers one of their locations is rejected. Other writes pay no storage read for that.
//
// The zero Deliveries is ready for concurrent use. A nil one remembers nothing.
type Deliveries struct {
	mutex sync.Mutex
	// records is keyed by the result of hashDelivery.
	records map[uint64]recordPosition
	// recentOffers lists every offer after minRevision, oldest first. A fetch does not
	// see those that were evaluated after its view, and withholds their locations.
	recentOffers []recentOffer
	minRevision  Revision
}

type recentOffer struct {
	hash     uint64
	revision Revision
}

func hashDelivery(routingKey routing.Key, key string, location []byte) uint64 {
	type delivery struct {
		routingKey   routing.Key
		key          string
		locationHash uint64
	}
	return maphash.Comparable(fingerprintSeed, delivery{routingKey, key, maphash.Bytes(fingerprintSeed, location)})
}

// deliver returns and remembers the candidates that no write has offered after the
// revision at which they were read.
func (d *Deliveries) deliver(candidates []*dueRecord, revision Revision) (delivered []*dueRecord, _ error) {
	if d == nil || len(candidates) == 0 {
		return candidates, nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if revision < d.minRevision {
		return nil, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
			"the cell took over %d writes while it read the page; repeat the call", maxRecentOfferCount/2)
	}
	isOffered := map[uint64]bool{}
	for i := len(d.recentOffers) - 1; i >= 0 && d.recentOffers[i].revision > revision; i-- {
		isOffered[d.recentOffers[i].hash] = true
	}
	for _, candidate := range candidates {
		hash := hashDelivery(candidate.id.routingKey, candidate.key, candidate.message.Location)
		if !isOffered[hash] {
			d.addRecordLocked(hash, candidate.id.position())
			delivered = append(delivered, candidate)
		}
	}
	return delivered, nil
}

func (d *Deliveries) addRecordLocked(hash uint64, record recordPosition) {
	if d.records == nil {
		d.records = map[uint64]recordPosition{}
	}
	if len(d.records) == maxDeliveryCount {
		for evicted := range d.records {
			delete(d.records, evicted)
			break
		}
	}
	d.records[hash] = record
}

func (d *Deliveries) remove(id recordID, key, location []byte) {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if hash := hashDelivery(id.routingKey, string(key), location); d.records[hash] == id.position() {
		delete(d.records, hash)
	}
}

// addOffer returns the delivered record with the same hash, if any.
func (d *Deliveries) addOffer(added recentOffer) (record recordPosition, found bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.recentOffers) == maxRecentOfferCount {
		const droppedCount = maxRecentOfferCount / 2
		d.minRevision = d.recentOffers[droppedCount-1].revision
		d.recentOffers = slices.Delete(d.recentOffers, 0, droppedCount)
	}
	d.recentOffers = append(d.recentOffers, added)
	record, found = d.records[added.hash]
	return record, found
}

// checkOffer rejects a delivered location. It confirms a match in the store, because
// another cell may have taken the acknowledgement while it owned the bucket.
func (d *Deliveries) checkOffer(bucket *bucketReader, offered offer, revision Revision) error {
	if d == nil || len(offered.location) == 0 {
		return nil
	}
	hash := hashDelivery(bucket.routingKey, offered.key, offered.location)
	delivered, found := d.addOffer(recentOffer{hash, revision})
	if !found {
		return nil
	}
	states := locationStates{}
	state := states.track(offered.location)
	if err := bucket.findReleases(offered.key, states); err != nil || state.lastRelease != delivered {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_LOCATION_COLLECTED,
		"location %s of key %s has been delivered as garbage; write the bytes to a new location",
		quoteValue(string(offered.location)), quoteValue(offered.key))
}
