// Package kvtest provides an in-memory kv.Transaction for tests of state
// machines, and as the reference model of the real store.
package kvtest

import (
	"bytes"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
)

// Pair is a stored key and its value.
type Pair struct {
	Key, Value []byte
}

// Store is a sorted in-memory kv.Transaction whose writes take effect
// immediately. The zero value is empty. It is not safe for concurrent use.
type Store struct {
	// ReadError, if not nil, is returned by every Get and NewIterator.
	ReadError error

	pairs []Pair
	// openIteratorCount counts the iterators that alias pairs. A write copies
	// pairs first if there is one, so an iterator never sees later writes.
	openIteratorCount *int
}

// NewStore returns an empty Store.
func NewStore() *Store { return &Store{} }

// Clone returns an independent copy of the store.
func (s *Store) Clone() *Store { return &Store{pairs: s.Pairs()} }

// Len returns the number of keys.
func (s *Store) Len() int { return len(s.pairs) }

// Pairs returns the contents in key order, or nil if the store is empty.
func (s *Store) Pairs() []Pair { return append([]Pair(nil), s.pairs...) }

// Get implements kv.Reader.
func (s *Store) Get(key []byte) ([]byte, bool, error) {
	index, found := searchPairs(s.pairs, key)
	if !found || s.ReadError != nil {
		return nil, false, s.ReadError
	}
	return s.pairs[index].Value, true, nil
}

// NewIterator implements kv.Reader.
func (s *Store) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	if s.ReadError != nil {
		return nil, s.ReadError
	}
	if s.openIteratorCount == nil {
		s.openIteratorCount = new(int)
	}
	*s.openIteratorCount++
	start, end := s.locateRange(bounds)
	return &iterator{pairs: s.pairs[start:end], openCount: s.openIteratorCount}, nil
}

// Set implements kv.Writer.
func (s *Store) Set(key, value []byte) {
	s.detachIterators()
	pair := Pair{Key: bytes.Clone(key), Value: append([]byte{}, value...)}
	if index, found := searchPairs(s.pairs, key); found {
		s.pairs[index] = pair
	} else {
		s.pairs = slices.Insert(s.pairs, index, pair)
	}
}

// Delete implements kv.Writer.
func (s *Store) Delete(key []byte) {
	s.DeleteRange(kv.Range{Start: key, End: kv.Successor(key)})
}

// DeleteRange implements kv.Writer.
func (s *Store) DeleteRange(bounds kv.Range) {
	s.detachIterators()
	start, end := s.locateRange(bounds)
	s.pairs = slices.Delete(s.pairs, start, end)
}

func (s *Store) detachIterators() {
	if s.openIteratorCount != nil && *s.openIteratorCount > 0 {
		s.pairs, s.openIteratorCount = s.Pairs(), nil
	}
}

func (s *Store) locateRange(bounds kv.Range) (start, end int) {
	start, _ = searchPairs(s.pairs, bounds.Start)
	end, _ = searchPairs(s.pairs, bounds.End)
	return start, max(start, end)
}

func searchPairs(pairs []Pair, key []byte) (int, bool) {
	return slices.BinarySearchFunc(pairs, key, func(pair Pair, key []byte) int {
		return bytes.Compare(pair.Key, key)
	})
}

type iterator struct {
	pairs     []Pair
	index     int
	openCount *int
}

func (i *iterator) SeekGE(key []byte) bool {
	i.index, _ = searchPairs(i.pairs, key)
	return i.index < len(i.pairs)
}

func (i *iterator) Next() bool {
	i.index++
	return i.index < len(i.pairs)
}

func (i *iterator) Key() []byte   { return i.pairs[i.index].Key }
func (i *iterator) Value() []byte { return i.pairs[i.index].Value }

func (i *iterator) Close() error {
	*i.openCount--
	return nil
}
