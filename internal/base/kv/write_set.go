package kv

import (
	"bytes"
	"slices"
)

// WriteSet is an immutable index of the keys that a Batch can change.
type WriteSet struct {
	// keys is sorted.
	keys   [][]byte
	ranges []Range
}

// NewWriteSet indexes batch, and aliases it. A table or a malformed operation can change any key.
func NewWriteSet(batch Batch) *WriteSet {
	set := &WriteSet{}
	for operation, err := range batch.All() {
		switch {
		case err != nil, operation.Kind == OperationTableChunk, operation.Kind == OperationIngestTable:
			return &WriteSet{ranges: []Range{AllKeys()}}
		case operation.Kind != OperationDeleteRange:
			set.keys = append(set.keys, operation.Key)
		default:
			set.ranges = append(set.ranges, Range{Start: operation.Key, End: operation.End})
		}
	}
	slices.SortFunc(set.keys, bytes.Compare)
	return set
}

// Affects reports whether the writes can change a key in reads.
func (s *WriteSet) Affects(reads []Range) bool { return slices.ContainsFunc(reads, s.overlaps) }

func (s *WriteSet) overlaps(read Range) bool {
	index, _ := slices.BinarySearchFunc(s.keys, read.Start, bytes.Compare)
	return index < len(s.keys) && read.Contains(s.keys[index]) ||
		slices.ContainsFunc(s.ranges, func(deleted Range) bool { return !deleted.Intersect(read).IsEmpty() })
}
