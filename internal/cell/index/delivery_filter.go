package index

import (
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A new filter has a word for every recordsPerFilterWord garbage records of its bucket. It
	// is dropped after as many further deliveries, when about 0.5% of the offers match it falsely.
	recordsPerFilterWord = 2
	minFilterWordCount   = 1 << 9
	maxFilterWordCount   = 1 << 20
	// maxTotalFilterWordCount bounds the filters of a leader at 16 MiB.
	maxTotalFilterWordCount = 2 * maxFilterWordCount
	filterBitsPerRecord     = 6
)

// deliveryFilter is a blocked Bloom filter of the locations in a deliveredRange
// that exceeds the limits of deliveredRecords. The Evaluator adds each delivery after the
// filter's creation, and a Lookahead concurrently adds the earlier ones.
type deliveryFilter struct {
	words      []atomic.Uint64
	isComplete atomic.Bool
	// deliveryCount is accessed only by the Evaluator.
	deliveryCount int
}

func (f *deliveryFilter) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	for range filterBitsPerRecord {
		mask |= 1 << (hash % 64)
		hash /= 64
	}
	return &f.words[hash%uint64(len(f.words))], mask
}

func (f *deliveryFilter) addHash(hash uint64) {
	word, mask := f.locateBits(hash)
	word.Or(mask)
}

func (f *deliveryFilter) matchesHash(hash uint64) bool {
	word, mask := f.locateBits(hash)
	return word.Load()&mask == mask
}

// excludesOffer reports whether offered certainly has no delivered record. f may be nil.
func (f *deliveryFilter) excludesOffer(offered offer) bool {
	return f != nil && f.isComplete.Load() && !f.matchesHash(hashDelivery("", offered.location))
}

// addStoredRecords completes f. bucket must include every delivery before the creation of f.
func (f *deliveryFilter) addStoredRecords(bucket *bucketReader) error {
	if f.isComplete.Load() {
		return nil
	}
	addRecord := func(_ string, location []byte, _ recordPosition) { f.addHash(hashDelivery("", location)) }
	if err := bucket.scanDeliveredRecords(addRecord, func(sequence) error { return nil }); err != nil {
		return err
	}
	f.isComplete.Store(true)
	return nil
}

// deliveryFilters holds the filters of an Evaluator.
type deliveryFilters struct {
	buckets   map[routing.Position]*deliveryFilter
	wordCount int
}

// openFilter returns the filter of bucket. A new one is incomplete, and may evict others.
func (s *deliveryFilters) openFilter(bucket *bucketReader) *deliveryFilter {
	if filter := s.buckets[bucket.getStart()]; filter != nil {
		return filter
	}
	wordCount := int(min(max(bucket.usage.garbage.count/recordsPerFilterWord, minFilterWordCount), maxFilterWordCount))
	for evicted := range s.buckets {
		if s.wordCount+wordCount <= maxTotalFilterWordCount {
			break
		}
		s.removeFilter(evicted)
	}
	if s.buckets == nil {
		s.buckets = map[routing.Position]*deliveryFilter{}
	}
	filter := &deliveryFilter{words: make([]atomic.Uint64, wordCount)}
	s.buckets[bucket.getStart()] = filter
	s.wordCount += wordCount
	return filter
}

func (s *deliveryFilters) removeFilter(start routing.Position) {
	if filter := s.buckets[start]; filter != nil {
		s.wordCount -= len(filter.words)
		delete(s.buckets, start)
	}
}

func (s *deliveryFilters) addDelivery(start routing.Position, hash uint64) {
	filter := s.buckets[start]
	if filter == nil || filter.matchesHash(hash) {
		return
	}
	filter.addHash(hash)
	filter.deliveryCount++
	if filter.deliveryCount > recordsPerFilterWord*len(filter.words) {
		s.removeFilter(start)
	}
}
