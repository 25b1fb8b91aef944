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
	for operation := range batch.All() {
		switch operation.Kind {
		case OperationSet, OperationDelete:
			set.keys = append(set.keys, operation.Key)
		case OperationDeleteRange:
			set.ranges = append(set.ranges, Range{Start: operation.Key, End: operation.End})
		default:
			return &WriteSet{ranges: []Range{AllKeys()}}
		}
	}
	slices.SortFunc(set.keys, bytes.Compare)
	return set
}

// Affects reports whether the writes can change a result that reads has returned.
func (s *WriteSet) Affects(reads *ReadSet) bool {
	return slices.ContainsFunc(reads.ranges, s.overlaps)
}

func (s *WriteSet) overlaps(read Range) bool {
	index, _ := slices.BinarySearchFunc(s.keys, read.Start, bytes.Compare)
	return index < len(s.keys) && read.Contains(s.keys[index]) ||
		slices.ContainsFunc(s.ranges, func(deleted Range) bool { return !deleted.Intersect(read).IsEmpty() })
}
