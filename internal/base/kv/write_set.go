package kv

import (
	"bytes"
	"slices"
	"sync"
)

// WriteSet is an index of the keys that a Batch can change. It is safe for concurrent use.
type WriteSet struct {
	groups []*keyGroup
	ranges []Range
}

// keyGroup holds the written keys of one keyspace. Reads depend on few of the
// keyspaces, so the first search sorts keys.
type keyGroup struct {
	keyspace int
	keys     [][]byte
	sortOnce sync.Once
}

// NewWriteSet indexes batch, and aliases it. A table or a malformed operation can change any key.
func NewWriteSet(batch Batch) *WriteSet {
	set := &WriteSet{}
	for operation, err := range batch.All() {
		switch {
		case err != nil, operation.Kind == OperationTableChunk, operation.Kind == OperationIngestTable:
			return &WriteSet{ranges: []Range{AllKeys()}}
		case operation.Kind != OperationDeleteRange:
			set.addKey(operation.Key)
		default:
			set.ranges = append(set.ranges, Range{Start: operation.Key, End: operation.End})
		}
	}
	return set
}

func (s *WriteSet) addKey(key []byte) {
	keyspace := GetKeyspace(key)
	index := slices.IndexFunc(s.groups, func(group *keyGroup) bool { return group.keyspace == keyspace })
	if index < 0 {
		index, s.groups = len(s.groups), append(s.groups, &keyGroup{keyspace: keyspace})
	}
	s.groups[index].keys = append(s.groups[index].keys, key)
}

// Affects reports whether the writes can change a key in reads.
func (s *WriteSet) Affects(reads []Range) bool { return slices.ContainsFunc(reads, s.overlaps) }

func (s *WriteSet) overlaps(read Range) bool {
	firstKeyspace, lastKeyspace := GetKeyspace(read.Start), GetKeyspace(read.End)
	for _, group := range s.groups {
		if group.keyspace >= firstKeyspace && group.keyspace <= lastKeyspace && group.overlaps(read) {
			return true
		}
	}
	return slices.ContainsFunc(s.ranges, func(deleted Range) bool { return !deleted.Intersect(read).IsEmpty() })
}

func (g *keyGroup) overlaps(read Range) bool {
	g.sortOnce.Do(func() { slices.SortFunc(g.keys, bytes.Compare) })
	index, _ := slices.BinarySearchFunc(g.keys, read.Start, bytes.Compare)
	return index < len(g.keys) && read.Contains(g.keys[index])
}
