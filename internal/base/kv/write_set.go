package kv

import (
	"bytes"
	"hash/maphash"
	"slices"
)

const (
	// typicalWriteSize is a lower bound for most batches, and so saves growing a list.
	typicalWriteSize = 80
	// batchBytesPerFilterWord gives a typical write 32 bits of the filter.
	batchBytesPerFilterWord = 2 * typicalWriteSize
)

var keySeed = maphash.MakeSeed()

// hashKey never returns 0.
func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) | 1<<20 }

// WriteSet is an index of the keys that a Batch can change. It is safe for concurrent use.
//
// Most dependencies are single keys that the batch lacks, which a Bloom filter excludes.
// The others are too few to repay sorting the writes.
type WriteSet struct {
	batch  Batch
	writes []keyWrite
	filter []uint64
	ranges []Range
}

// keyWrite locates a set, or the deletion of one key, in the batch.
type keyWrite struct {
	offset int
	// hash is part of hashKey.
	hash     uint32
	keyspace byte
}

// NewWriteSet indexes batch, and aliases it. A table or a malformed operation can change any key.
func NewWriteSet(batch Batch) *WriteSet {
	set := &WriteSet{
		batch:  batch,
		writes: make([]keyWrite, 0, len(batch)/typicalWriteSize+1),
		filter: make([]uint64, len(batch)/batchBytesPerFilterWord+1),
	}
	for remaining := batch; len(remaining) > 0; {
		operation, next, isValid := decodeOperation(remaining)
		switch {
		case !isValid, operation.Kind == OperationTableChunk, operation.Kind == OperationIngestTable:
			set.ranges = []Range{AllKeys()}
			return set
		case operation.Kind != OperationDeleteRange:
			hash := hashKey(operation.Key)
			word, mask := set.locateHash(hash)
			*word |= mask
			write := keyWrite{len(batch) - len(remaining), uint32(hash), byte(GetKeyspace(operation.Key))}
			set.writes = append(set.writes, write)
		default:
			set.ranges = append(set.ranges, Range{Start: operation.Key, End: operation.End})
		}
		remaining = next
	}
	return set
}

func (s *WriteSet) locateHash(hash uint64) (word *uint64, mask uint64) {
	return &s.filter[hash>>32*uint64(len(s.filter))>>32], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

// Affects reports whether the writes can change a result that depends on reads.
func (s *WriteSet) Affects(reads []Dependency) bool {
	for i := range reads {
		read := &reads[i]
		isOverlapping := func(deleted Range) bool { return !deleted.Intersect(read.Range).IsEmpty() }
		if s.hasWriteAffecting(read) || slices.ContainsFunc(s.ranges, isOverlapping) {
			return true
		}
	}
	return false
}

func (s *WriteSet) hasWriteAffecting(read *Dependency) bool {
	isOneKey := read.keyHash != 0
	if word, mask := s.locateHash(read.keyHash); isOneKey && *word&mask != mask {
		return false
	}
	firstKeyspace, lastKeyspace := byte(GetKeyspace(read.Start)), byte(GetKeyspace(read.End))
	for _, candidate := range s.writes {
		if isOneKey && candidate.hash != uint32(read.keyHash) ||
			candidate.keyspace < firstKeyspace || candidate.keyspace > lastKeyspace {
			continue
		}
		write, _ := s.batch[candidate.offset:].DecodeFirst()
		if read.Contains(write.Key) && (len(read.valuePrefix) == 0 || !bytes.HasPrefix(write.Value, read.valuePrefix)) {
			return true
		}
	}
	return false
}
