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
	searches        map[routing.Key]*keylessSearch
	historySearches []*historySearch
	// lastRevision is that of the latest write which a new search would have been told of.
	lastRevision Revision
	// watches do the same for the pages that await their delivery, oldest first.
	watches []*offerWatch
}

// maxOfferWatchCount exceeds the number of pages that a leader reads concurrently. It bounds
// the watches of pages whose delivery was abandoned.
const maxOfferWatchCount = 16

// offerWatch collects the offers of a page's locations, however long its check takes.
type offerWatch struct{ isOffered map[locationHash]bool }

func (w *offerWatch) addOffer(hash locationHash) {
	if _, isWatched := w.isOffered[hash]; isWatched {
		w.isOffered[hash] = true
	}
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
	l.InvalidateKeys(revision, func(routing.Position) bool { return true })
}

func (l *OfferLog) invalidateBucket(revision Revision, routingKey routing.Key) {
	l.InvalidateKeys(revision, func(position routing.Position) bool { return position.Key == routingKey })
}

// InvalidateKeys is Invalidate for a change of the object keys that isChanged selects. The search of another key
// continues, because it can take longer than the interval between two such changes.
func (l *OfferLog) InvalidateKeys(revision Revision, isChanged func(routing.Position) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recent, l.minRevision, l.searches, l.watches = l.recent[:0], revision, nil, nil
	l.lastRevision = max(l.lastRevision, revision)
	l.historySearches = slices.DeleteFunc(l.historySearches, func(search *historySearch) bool {
		return isChanged(routing.Position{Key: search.routingKey, ObjectKey: search.key})
	})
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
	l.recent, l.lastRevision = append(l.recent, recentOffer{hash, revision}), revision
	for _, search := range l.historySearches {
		search.locations.addOffer(hash)
	}
	if search := l.searches[routingKey]; search != nil {
		search.locations.addOffer(hash)
	}
	for _, watch := range l.watches {
		watch.addOffer(hash)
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

// newWatchLocked returns a watch with the offers since page was read.
func (l *OfferLog) newWatchLocked(page *GarbagePage) (*offerWatch, error) {
	watch := &offerWatch{make(map[locationHash]bool, len(page.records))}
	for _, record := range page.records {
		watch.isOffered[hashLocation(record.id.routingKey, record.message.Location)] = false
	}
	return watch, l.visitOffersLocked(page.revision, watch.addOffer)
}

// watchPage lets markOfferedRecords succeed after any number of further offers. l may be nil.
func (l *OfferLog) watchPage(page *GarbagePage) {
	if l == nil || !page.HasRecords() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	watch, err := l.newWatchLocked(page)
	if err != nil {
		return // markOfferedRecords meets it again.
	}
	if len(l.watches) == maxOfferWatchCount {
		l.watches = slices.Delete(l.watches, 0, 1)
	}
	page.watch, l.watches = watch, append(l.watches, watch)
}

// takeWatchLocked ends the watch of page, or returns a new one if that was displaced.
func (l *OfferLog) takeWatchLocked(page *GarbagePage) (*offerWatch, error) {
	index := slices.Index(l.watches, page.watch)
	if index < 0 {
		return l.newWatchLocked(page)
	}
	l.watches = slices.Delete(l.watches, index, index+1)
	return page.watch, nil
}

// markOfferedRecords sets isOffered in the records of page.
func (l *OfferLog) markOfferedRecords(page *GarbagePage) error {
	l.mutex.Lock()
	watch, err := l.takeWatchLocked(page)
	l.mutex.Unlock()
	for _, record := range page.records {
		hash := hashLocation(record.id.routingKey, record.message.Location)
		record.isOffered = record.isOffered || watch.isOffered[hash]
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
	if err := l.visitOffersLocked(revision, search.locations.addOffer); err != nil {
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
