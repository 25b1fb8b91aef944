package index

import (
	"hash/maphash"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxDeliveryCount bounds Deliveries at about 3 MiB.
const maxDeliveryCount = 1 << 16

// Deliveries remembers the garbage records that a leader has delivered and that
// are not yet acknowledged. A collector may be freeing their bytes, so a write that
// offers one of their locations is rejected. Other writes pay no storage read for that.
//
// The zero Deliveries is ready for concurrent use. A nil one remembers nothing.
type Deliveries struct {
	mutex sync.Mutex
	// records is keyed by the result of hashDelivery.
	records map[uint64]recordPosition
}

func hashDelivery(routingKey routing.Key, key string, location []byte) uint64 {
	type delivery struct {
		routingKey   routing.Key
		key          string
		locationHash uint64
	}
	return maphash.Comparable(fingerprintSeed, delivery{routingKey, key, maphash.Bytes(fingerprintSeed, location)})
}

func (d *Deliveries) add(id recordID, key string, location []byte) {
	if d == nil || key == "" {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.records == nil {
		d.records = map[uint64]recordPosition{}
	}
	if len(d.records) == maxDeliveryCount {
		for evicted := range d.records {
			delete(d.records, evicted)
			break
		}
	}
	d.records[hashDelivery(id.routingKey, key, location)] = id.position()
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

func (d *Deliveries) find(routingKey routing.Key, offered offer) (record recordPosition, found bool) {
	if d == nil || len(offered.location) == 0 {
		return recordPosition{}, false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.records) > 0 {
		record, found = d.records[hashDelivery(routingKey, offered.key, offered.location)]
	}
	return record, found
}

// checkOffer rejects a delivered location. It confirms a match in the store, because
// another cell may have taken the acknowledgement while it owned the bucket.
func (d *Deliveries) checkOffer(bucket *bucketReader, offered offer) error {
	delivered, found := d.find(bucket.routingKey, offered)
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
