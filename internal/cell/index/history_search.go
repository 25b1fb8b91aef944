package index

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// maxHistorySearchCount bounds the searches of a leader, at about 5 MiB each.
	maxHistorySearchCount = 8
	// maxCoveredRecordCount bounds the records of all keys among which a search selects its own.
	maxCoveredRecordCount = 4 * maxKeylessLocationCount
	// maxRefusedSearchCount exceeds the number of fetches that a leader queues. A search that is unused while so many
	// others are refused has lost its collector.
	maxRefusedSearchCount = 40
)

// historySearch checks the garbage records of an object key with more rows than one FetchGarbage can scan. It reads
// them once for many pages of records, in several calls that each have a newer view.
//
// No reference escapes. A new one needs an offer. An old one only moves to a later stage, from an open upload through
// a version to a release, or between the current row and its own slot of the history, which are read from one view.
// A change that breaks these rules calls OfferLog.removeSearches.
type historySearch struct {
	// These fields are constant. locations has those of the key's records up to last.
	routingKey routing.Key
	key        string
	last       recordPosition
	locations  searchedLocations

	// refusalCount is the number of searches that the OfferLog has refused since it has returned this one.
	refusalCount int

	mutex sync.Mutex
	// minRevision is that of the latest view. At first it is one that has every offer which the search was not told of.
	minRevision Revision
	stage       searchStage
	// nextKey is the storage key at which stage continues, or nil at its start.
	nextKey []byte
}

type searchStage uint8

// A migration moves a release from the legacy encoding to the ordered one.
const (
	uploadStage searchStage = iota
	versionStage
	legacyReleaseStage
	orderedReleaseStage
	finishedStage
)

// newHistorySearch covers the records of the key of first, which is the record with the lowest position.
func (b *bucketReader) newHistorySearch(first *dueRecord) (*historySearch, error) {
	search := &historySearch{routingKey: b.routingKey, key: first.key, locations: searchedLocations{}}
	recordCount, start := 0, first.id.position()
	addRecord := func(key, location []byte, record recordPosition) {
		if recordCount++; string(key) == first.key && !start.isAfter(record) &&
			len(search.locations) < maxKeylessLocationCount {
			search.last, search.locations[hashLocation(b.routingKey, location)] = record, new(searchedLocation)
		}
	}
	// A chunk can have 256 uploads of 10,000 parts.
	visitChunk := func(number sequence, chunk *garbageChunk, _ int) error {
		for _, item := range chunk.items {
			switch {
			case recordCount >= maxCoveredRecordCount || len(search.locations) == maxKeylessLocationCount:
				return kv.ErrStopScan
			case string(item.key) != first.key || (number == start.chunk && item.ordinal < start.ordinal):
				recordCount++
				continue
			}
			err := b.visitLocations(item.key, item.location, item.upload, func(location []byte, partNumber int32) {
				addRecord(item.key, location, recordPosition{number, item.ordinal, partNumber})
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
	return search, scanChunks(b.reader, encodeChunkRange(b.getStart(), start.chunk, endOfChunks), visitChunk)
}

// findLocation returns nil unless s covers record.
func (s *historySearch) findLocation(record *dueRecord) *searchedLocation {
	if record.id.routingKey != s.routingKey || record.key != s.key || record.id.position().isAfter(s.last) {
		return nil
	}
	return s.locations[hashLocation(s.routingKey, record.message.Location)]
}

// advance takes at least one step, unless the view of bucket at revision is too old to take one or to use the result.
func (s *historySearch) advance(
	bucket *bucketReader, revision Revision, isOverdue func() bool,
) (isComplete bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if revision < s.minRevision {
		return false, nil
	}
	if s.minRevision = revision; s.stage <= versionStage {
		current, err := readEntry(bucket.reader, encodeCurrentKey(s.routingKey, s.key))
		if err == nil {
			err = bucket.visitLocations([]byte(s.key), current.location, current.upload, s.addReference)
		}
		if err != nil {
			return false, err
		}
	}
	for mayStep := true; mayStep && s.stage != finishedStage; mayStep = !isOverdue() {
		if err := s.scanNextRows(bucket); err != nil {
			return false, err
		}
	}
	return s.stage == finishedStage, nil
}

func (s *historySearch) addReference(location []byte, _ int32) {
	if found := s.locations[hashLocation(s.routingKey, location)]; found != nil {
		found.isReferenced = true
	}
}

// scanNextRows stops at the first row after searchStepSize locations.
func (s *historySearch) scanNextRows(bucket *bucketReader) error {
	bounds, hasRows := s.getBounds(bucket)
	if s.nextKey != nil {
		bounds.Start = s.nextKey
	}
	var nextKey []byte
	rowCount, key := 0, []byte(s.key)
	visitRow := func(storageKey, value []byte) error {
		if rowCount++; rowCount > searchStepSize {
			nextKey = bytes.Clone(storageKey)
			return kv.ErrStopScan
		}
		var holder version
		var upload uploadRecord
		var err error
		visit := s.addReference
		switch s.stage {
		case uploadStage:
			upload, err = decodeUpload(value)
			holder.upload = upload.sequence
		case versionStage:
			err = holder.decode(value)
		default:
			subject, item := decodeReleaseKey(storageKey)
			holder.upload, visit = sequence(subject), func(location []byte, partNumber int32) {
				if found := s.locations[hashLocation(s.routingKey, location)]; found != nil {
					found.addRelease(recordPosition{item.chunk, item.ordinal, partNumber})
				}
			}
		}
		if err != nil || holder.isNullPointer {
			return err
		}
		return bucket.visitLocations(key, holder.location, holder.upload, func(location []byte, partNumber int32) {
			rowCount++
			visit(location, partNumber)
		})
	}
	if hasRows {
		if err := kv.Scan(bucket.reader, bounds, visitRow); err != nil {
			return err
		}
	}
	if s.nextKey = nextKey; nextKey == nil {
		s.stage++
	}
	return nil
}

func (s *historySearch) getBounds(bucket *bucketReader) (_ kv.Range, hasRows bool) {
	switch s.stage {
	case uploadStage:
		return encodeShiftedRange(uploadKeyspace, s.routingKey, s.key, s.key+"\x00"), true
	case versionStage:
		return encodeShiftedRange(historyKeyspace, s.routingKey, s.key, s.key+"\x00"), true
	}
	sought := release{key: s.key, kind: uploadRelease}
	keys := bucket.encodeReleaseKeys(sought)
	sample := keys.ordered
	if s.stage == legacyReleaseStage {
		sample = keys.legacy
	}
	if sample == nil {
		return kv.Range{}, false
	}
	return sought.getScannedRange(sample), true
}

// markRecords continues s, and once it is complete checks the leading records that it covers. It returns their number.
func (s *historySearch) markRecords(
	bucket *bucketReader, records []*dueRecord, scope Scope, isOverdue func() bool,
) (markedCount int, _ error) {
	if isComplete, err := s.advance(bucket, scope.Revision, isOverdue); !isComplete {
		return 0, err
	}
	isSpent := false
	for _, record := range records {
		found := s.findLocation(record)
		if found == nil {
			break
		}
		state := found.locationState
		if err := bucket.findLocationRelease(s.key, string(record.message.Location), &state); err != nil {
			return 0, err
		}
		record.isObsolete = record.isObsolete || state.supersedes(record.id.position())
		record.isOffered = found.isOffered.Load()
		// Only another search can decide an offered location.
		isSpent = isSpent || record.id.position() == s.last || (record.isOffered && !record.isObsolete)
		markedCount++
	}
	if isSpent {
		scope.Offers.removeHistorySearches(func(other *historySearch) bool { return other == s })
	}
	return markedCount, nil
}

var errOverdue = errors.New("the page of garbage is overdue")

// findHistorySearch returns nil unless a search covers record. l may be nil.
func (l *OfferLog) findHistorySearch(record *dueRecord) *historySearch {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, search := range l.historySearches {
		if search.findLocation(record) != nil {
			search.refusalCount = 0
			return search
		}
	}
	return nil
}

// addHistorySearch reports every later offer to search, unless all slots are in use. Displacing a search that is
// in use could keep every one from finishing.
func (l *OfferLog) addHistorySearch(search *historySearch, revision Revision) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.historySearches) == maxHistorySearchCount {
		l.historySearches = slices.DeleteFunc(l.historySearches, func(other *historySearch) bool {
			other.refusalCount++
			return other.refusalCount > maxRefusedSearchCount
		})
	}
	if len(l.historySearches) < maxHistorySearchCount {
		search.minRevision = max(revision, l.lastRevision)
		l.historySearches = append(l.historySearches, search)
	}
}

func (l *OfferLog) removeHistorySearches(isRemoved func(*historySearch) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.historySearches = slices.DeleteFunc(l.historySearches, isRemoved)
}

// removeSearches follows a change at revision that adds or reorders references of a bucket without an offer.
// l may be nil.
func (l *OfferLog) removeSearches(routingKey routing.Key, revision Revision) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	l.lastRevision = max(l.lastRevision, revision)
	l.mutex.Unlock()
	l.removeSearch(routingKey)
	l.removeHistorySearches(func(search *historySearch) bool { return search.routingKey == routingKey })
}
