package kv

import (
	"bytes"
	"slices"
	"sync"
)

// WriteSet is an index of the keys that a Batch can change. It is safe for concurrent use.
type WriteSet struct {
	groups []*writeGroup
	ranges []Range
}

// writeGroup holds the writes to one keyspace. Reads depend on few of the
// keyspaces, so the first search sorts writes.
type writeGroup struct {
	keyspace int
	writes   []keyWrite
	sortOnce sync.Once
}

// keyWrite has no value if it deletes key.
type keyWrite struct{ key, value []byte }

// NewWriteSet indexes batch, and aliases it. A table or a malformed operation can change any key.
func NewWriteSet(batch Batch) *WriteSet {
	set := &WriteSet{}
	for operation, err := range batch.All() {
		switch {
		case err != nil, operation.Kind == OperationTableChunk, operation.Kind == OperationIngestTable:
			return &WriteSet{ranges: []Range{AllKeys()}}
		case operation.Kind != OperationDeleteRange:
			set.addWrite(keyWrite{operation.Key, operation.Value})
		default:
			set.ranges = append(set.ranges, Range{Start: operation.Key, End: operation.End})
		}
	}
	return set
}

func (s *WriteSet) addWrite(write keyWrite) {
	keyspace := GetKeyspace(write.key)
	index := slices.IndexFunc(s.groups, func(group *writeGroup) bool { return group.keyspace == keyspace })
	if index < 0 {
		index, s.groups = len(s.groups), append(s.groups, &writeGroup{keyspace: keyspace})
	}
	s.groups[index].writes = append(s.groups[index].writes, write)
}

// Affects reports whether the writes can change a result that depends on reads.
func (s *WriteSet) Affects(reads []Dependency) bool { return slices.ContainsFunc(reads, s.affectsRead) }

func (s *WriteSet) affectsRead(read Dependency) bool {
	firstKeyspace, lastKeyspace := GetKeyspace(read.Start), GetKeyspace(read.End)
	for _, group := range s.groups {
		if group.keyspace >= firstKeyspace && group.keyspace <= lastKeyspace && group.affectsRead(read) {
			return true
		}
	}
	return slices.ContainsFunc(s.ranges, func(deleted Range) bool { return !deleted.Intersect(read.Range).IsEmpty() })
}

func (g *writeGroup) affectsRead(read Dependency) bool {
	compareKey := func(write keyWrite, key []byte) int { return bytes.Compare(write.key, key) }
	g.sortOnce.Do(func() { slices.SortFunc(g.writes, func(a, b keyWrite) int { return compareKey(a, b.key) }) })
	index, _ := slices.BinarySearchFunc(g.writes, read.Start, compareKey)
	for ; index < len(g.writes) && read.Contains(g.writes[index].key); index++ {
		if len(read.valuePrefix) == 0 || !bytes.HasPrefix(g.writes[index].value, read.valuePrefix) {
			return true
		}
	}
	return false
}
