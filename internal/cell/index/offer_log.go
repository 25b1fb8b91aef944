package index

import (
	"hash/maphash"
	"slices"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxRecentOfferCount bounds OfferLog.recent at 512 KiB.
const maxRecentOfferCount = 1 << 15

var errOffersForgotten = cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
	"the cell moved a span, began an import or took over %d writes while it read the page; repeat the call",
	maxRecentOfferCount/2)

// OfferLog lists the locations that a leader's latest writes have offered. FetchGarbage
// reads a view that lacks some of those writes, so it must withhold their locations.
//
// The zero OfferLog is ready for concurrent use.
type OfferLog struct {
	mutex sync.Mutex
	// recent lists every offer after minRevision, oldest first.
	recent      []recentOffer
	minRevision Revision
	// searches outlast recent, so they are told of each offer.
	searches map[routing.Key]*keylessSearch
}

type recentOffer struct {
	hash     locationHash
	revision Revision
}

// locationHash identifies a location in a bucket.
type locationHash uint64

func hashLocation(routingKey routing.Key, location []byte) locationHash {
	return locationHash(maphash.Comparable(fingerprintSeed, routingKey) ^ maphash.Bytes(fingerprintSeed, location))
}

// Invalidate rejects the pages read before revision, because a move or an import bypasses the OfferLog.
func (l *OfferLog) Invalidate(revision Revision) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recent, l.minRevision, l.searches = l.recent[:0], revision, nil
}

// addOffer does nothing if l is nil.
func (l *OfferLog) addOffer(routingKey routing.Key, location []byte, revision Revision) {
	if l == nil || len(location) == 0 {
		return
	}
	hash := hashLocation(routingKey, location)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.recent) == maxRecentOfferCount {
		const droppedCount = maxRecentOfferCount / 2
		l.minRevision = l.recent[droppedCount-1].revision
		l.recent = slices.Delete(l.recent, 0, droppedCount)
	}
	l.recent = append(l.recent, recentOffer{hash, revision})
	if search := l.searches[routingKey]; search != nil {
		search.addOffer(hash)
	}
}

func (l *OfferLog) visitOffersLocked(after Revision, visit func(locationHash)) error {
	if after < l.minRevision {
		return errOffersForgotten
	}
	for i := len(l.recent) - 1; i >= 0 && l.recent[i].revision > after; i-- {
		visit(l.recent[i].hash)
	}
	return nil
}

// mayHaveOffer is false only if no write has offered location after revision. l may be nil.
func (l *OfferLog) mayHaveOffer(routingKey routing.Key, location []byte, revision Revision) bool {
	if l == nil {
		return true
	}
	searched, isOffered := hashLocation(routingKey, location), false
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := l.visitOffersLocked(revision, func(hash locationHash) { isOffered = isOffered || hash == searched })
	return isOffered || err != nil
}

// markOfferedRecords sets isOffered in records, which were read at revision.
func (l *OfferLog) markOfferedRecords(records []*dueRecord, revision Revision) error {
	isOffered := map[locationHash]bool{}
	l.mutex.Lock()
	err := l.visitOffersLocked(revision, func(hash locationHash) { isOffered[hash] = true })
	l.mutex.Unlock()
	for _, record := range records {
		record.isOffered = record.isOffered || isOffered[hashLocation(record.id.routingKey, record.message.Location)]
	}
	return err
}

func (l *OfferLog) findSearch(routingKey routing.Key) *keylessSearch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.searches[routingKey]
}

// addSearch reports every offer after revision to search, until another search displaces it.
func (l *OfferLog) addSearch(routingKey routing.Key, search *keylessSearch, revision Revision) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.visitOffersLocked(revision, search.addOffer); err != nil {
		return err
	}
	if l.searches == nil {
		l.searches = map[routing.Key]*keylessSearch{}
	}
	for displaced := range l.searches {
		if len(l.searches) == maxKeylessSearchCount {
			delete(l.searches, displaced)
		}
	}
	l.searches[routingKey] = search
	return nil
}

func (l *OfferLog) removeSearch(routingKey routing.Key) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.searches, routingKey)
}
