package storage

import (
	"bytes"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
)

// sortedWrites lists sets and deletions of one transaction in key order, by their
// offsets in its effects. No key appears twice.
type sortedWrites struct {
	transaction *Transaction
	offsets     []int
}

// search returns the position of the first write at or after key.
func (s sortedWrites) search(key []byte) (position int, found bool) {
	// A batch of deletions usually ascends.
	if count := len(s.offsets); count == 0 || s.compareKey(s.offsets[count-1], key) < 0 {
		return count, false
	}
	return slices.BinarySearchFunc(s.offsets, key, s.compareKey)
}

func (s sortedWrites) compareKey(offset int, key []byte) int {
	return bytes.Compare(s.transaction.decodeWrite(offset).Key, key)
}

// searchRange returns the positions that delimit the writes in bounds.
func (s sortedWrites) searchRange(bounds kv.Range) (start, end int) {
	start, _ = s.search(bounds.Start)
	end, _ = s.search(bounds.End)
	return start, max(start, end)
}

// addWrite replaces the earlier writes that write, which is at offset, overrides.
func (s *sortedWrites) addWrite(write kv.Operation, offset int) {
	if write.Kind == kv.OperationDeleteRange {
		start, end := s.searchRange(kv.Range{Start: write.Key, End: write.End})
		s.offsets = slices.Delete(s.offsets, start, end)
	} else if position, found := s.search(write.Key); found {
		s.offsets[position] = offset
	} else {
		s.offsets = slices.Insert(s.offsets, position, offset)
	}
}

// scannedWrites holds the writes to the keyspaces that a transaction's iterators have covered.
type scannedWrites struct {
	sortedWrites
	hasKeyspaces                bool
	firstKeyspace, lastKeyspace int
	// visitedCount is the number of the transaction's writes that sortedWrites reflects.
	visitedCount int
}

func (s *scannedWrites) reset() { s.offsets, s.hasKeyspaces, s.visitedCount = s.offsets[:0], false, 0 }

// includeKeyspaces starts again unless s covers bounds.
func (s *scannedWrites) includeKeyspaces(bounds kv.Range) {
	first, last := kv.GetKeyspace(bounds.Start), kv.GetKeyspace(bounds.End)
	if s.hasKeyspaces {
		if first >= s.firstKeyspace && last <= s.lastKeyspace {
			return
		}
		first, last = min(first, s.firstKeyspace), max(last, s.lastKeyspace)
	}
	s.reset()
	s.hasKeyspaces, s.firstKeyspace, s.lastKeyspace = true, first, last
}

// listWritesIn returns the last write of each key in bounds, unless a later range
// deletion covers it. Each write is sorted by the first call after it, so a
// transaction without iterators sorts nothing and one with many is not quadratic.
func (t *Transaction) listWritesIn(bounds kv.Range) sortedWrites {
	s := &t.scanned
	s.includeKeyspaces(bounds)
	for _, offset := range t.offsets[s.visitedCount:] {
		write := t.decodeWrite(offset)
		keyspace := kv.GetKeyspace(write.Key)
		if write.Kind == kv.OperationDeleteRange || (keyspace >= s.firstKeyspace && keyspace <= s.lastKeyspace) {
			s.addWrite(write, offset)
		}
	}
	s.visitedCount = len(t.offsets)
	start, end := s.searchRange(bounds)
	return sortedWrites{t, slices.Clone(s.offsets[start:end])}
}
