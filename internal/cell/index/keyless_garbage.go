package index

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/kv"
)

const (
	// These bound the searches of a leader at about 5 MiB each.
	maxKeylessSearchCount   = 4
	maxKeylessLocationCount = 1 << 16
	// searchStepSize is the number of rows per keyspace after which a search checks its timeout.
	searchStepSize = 1024

	endOfChunks sequence = math.MaxUint64
)

// keylessSearch decides which garbage records of format version 1 are obsolete. They name
// no key, so it scans their whole bucket, once for many pages of records.
//
// A large bucket takes several FetchGarbage calls, each with a newer view. No reference
// escapes: a step reads all rows of its object keys from one view, a reference that is removed
// earlier leaves a garbage record, which is scanned last, and a new reference needs an offer.
type keylessSearch struct {
	// locations holds those of the keyless records in covered. Both fields are constant.
	covered   deliveredRange
	locations searchedLocations

	mutex sync.Mutex
	// revision is that of the latest view.
	revision Revision
	// nextKey ends as afterUTF8, and then nextChunk as endOfChunks.
	nextKey   string
	nextChunk sequence
}

type searchedLocations map[locationHash]*searchedLocation

type searchedLocation struct {
	locationState
	isOffered atomic.Bool
}

// markKeylessRecords checks consecutive records that name no key. If isOverdue interrupts
// it, it returns false, and the next call for the same records continues the search.
func (b *bucketReader) markKeylessRecords(
	records []*dueRecord, scope Scope, isOverdue func() bool,
) (isComplete bool, err error) {
	first, last := records[0].id.position(), records[len(records)-1].id.position()
	search := scope.Offers.findSearch(b.routingKey)
	if search == nil || !search.covered.contains(first) || !search.covered.contains(last) {
		search, err = b.newKeylessSearch(first.chunk, last.chunk)
		if err != nil {
			return false, err
		}
		if err := scope.Offers.addSearch(b.routingKey, search, scope.Revision); err != nil {
			return false, err
		}
	}
	isComplete, err = search.advance(b, scope.Revision, isOverdue)
	if !isComplete {
		return false, err
	}
	for _, record := range records {
		location := search.locations[hashLocation(b.routingKey, record.message.Location)]
		// The location is unknown if the search began after the record's acknowledgement.
		record.isObsolete = location == nil || location.supersedes(record.id.position())
		record.isOffered = location != nil && location.isOffered.Load()
	}
	if last == search.covered.last {
		scope.Offers.removeSearch(b.routingKey)
	}
	return true, nil
}

// newKeylessSearch covers at least the chunks from firstChunk to minLastChunk.
func (b *bucketReader) newKeylessSearch(firstChunk, minLastChunk sequence) (*keylessSearch, error) {
	search := &keylessSearch{locations: searchedLocations{}, nextChunk: firstChunk}
	hasReachedKeys := false
	addRecord := func(key, location []byte, record recordPosition) {
		hasReachedKeys = len(key) > 0
		if !hasReachedKeys {
			search.covered.extendTo(record)
			search.locations[hashLocation(b.routingKey, location)] = new(searchedLocation)
		}
	}
	return search, b.scanGarbage(firstChunk, endOfChunks, addRecord, func(chunk sequence) error {
		if chunk > minLastChunk && (hasReachedKeys || len(search.locations) >= maxKeylessLocationCount) {
			return kv.ErrStopScan
		}
		return nil
	})
}

func (s searchedLocations) addOffer(hash locationHash) {
	if location := s[hash]; location != nil {
		location.isOffered.Store(true)
	}
}

// advance takes at least one step, unless a concurrent call has used a newer view than that of bucket.
func (s *keylessSearch) advance(
	bucket *bucketReader, revision Revision, isOverdue func() bool,
) (isComplete bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for mayStep := revision >= s.revision; mayStep && s.nextChunk != endOfChunks; mayStep = !isOverdue() {
		s.revision = revision
		if s.nextKey == afterUTF8 {
			err = s.scanNextChunks(bucket)
		} else {
			err = s.scanNextKeys(bucket)
		}
		if err != nil {
			return false, err
		}
	}
	return s.nextChunk == endOfChunks, nil
}

func (s *keylessSearch) scanNextKeys(bucket *bucketReader) error {
	addReference := func(location []byte, _ int32) {
		if found := s.locations[hashLocation(bucket.routingKey, location)]; found != nil {
			found.isReferenced = true
		}
	}
	end := afterUTF8
	for _, space := range []keyspace{currentKeyspace, historyKeyspace, uploadKeyspace} {
		var err error
		end, err = bucket.scanReferences(space, s.nextKey, end, addReference)
		if err != nil {
			return err
		}
	}
	s.nextKey = end
	return nil
}

// scanReferences visits the locations that space has for the object keys in [start, end). It
// stops at the first object key after searchStepSize rows, and returns the end that it reached.
func (b *bucketReader) scanReferences(space keyspace, start, end string, visit locationVisitor) (string, error) {
	bounds := kv.Range{Start: encodeCurrentKey(b.routingKey, start), End: encodeCurrentKey(b.routingKey, end)}
	if space != currentKeyspace {
		bounds = encodeShiftedRange(space, b.routingKey, start, end)
	}
	rowCount := 0
	err := kv.Scan(b.reader, bounds, func(storageKey, value []byte) (err error) {
		key := storageKey[keyPrefixSize:]
		if space != currentKeyspace {
			if key, _, err = decodeShiftedKey(nil, storageKey); err != nil {
				return err
			}
		}
		if rowCount++; rowCount > searchStepSize && string(key) != start {
			end = string(key)
			return kv.ErrStopScan
		}
		if space == uploadKeyspace {
			return b.visitUploadLocations(key, value, visit)
		}
		var scanned version
		if err := scanned.decode(value); err != nil || scanned.isNullPointer {
			return err
		}
		return b.visitLocations(key, scanned.location, scanned.upload, visit)
	})
	return end, err
}

func (s *keylessSearch) scanNextChunks(bucket *bucketReader) error {
	recordCount, end := 0, endOfChunks
	addRelease := func(_, location []byte, record recordPosition) {
		recordCount++
		if found := s.locations[hashLocation(bucket.routingKey, location)]; found != nil {
			found.addRelease(record)
		}
	}
	err := bucket.scanGarbage(s.nextChunk, endOfChunks, addRelease, func(chunk sequence) error {
		if recordCount < searchStepSize {
			return nil
		}
		end = chunk
		return kv.ErrStopScan
	})
	if err == nil {
		s.nextChunk = end
	}
	return err
}
