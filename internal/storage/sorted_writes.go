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
	return slices.BinarySearchFunc(s.offsets, key, func(offset int, key []byte) int {
		return bytes.Compare(s.transaction.decodeWrite(offset).Key, key)
	})
}

// searchRange returns the positions that delimit the writes in bounds.
func (s sortedWrites) searchRange(bounds kv.Range) (start, end int) {
	start, _ = s.search(bounds.Start)
	end, _ = s.search(bounds.End)
	return start, max(start, end)
}

// add replaces the writes that the later one at offset overrides.
func (s *sortedWrites) add(offset int) {
	write := s.transaction.decodeWrite(offset)
	if write.Kind == kv.OperationDeleteRange {
		start, end := s.searchRange(kv.Range{Start: write.Key, End: write.End})
		s.offsets = slices.Delete(s.offsets, start, end)
	} else if position, found := s.search(write.Key); found {
		s.offsets[position] = offset
	} else {
		s.offsets = slices.Insert(s.offsets, position, offset)
	}
}

// listWritesIn returns the last write of each key in bounds, unless a later range
// deletion covers it. Each write is sorted once, by the first call after it, so a
// transaction without iterators sorts nothing and one with many is not quadratic.
func (t *Transaction) listWritesIn(bounds kv.Range) sortedWrites {
	for _, offset := range t.unsorted {
		t.sorted.add(offset)
	}
	t.unsorted = t.unsorted[:0]
	start, end := t.sorted.searchRange(bounds)
	return sortedWrites{t, slices.Clone(t.sorted.offsets[start:end])}
}
