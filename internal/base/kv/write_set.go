package kv

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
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
	prefix keyPrefix
	offset int
	// hash is part of hashKey.
	hash uint32
}

// keyPrefix holds the first bytes of a key, padded with zeros. They tell buckets apart, so the check of a scan decodes
// few writes. No key has a higher prefix than a key that follows it.
type keyPrefix struct{ high, low uint64 }

func newKeyPrefix(key []byte) keyPrefix {
	var padded [16]byte
	if len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	return keyPrefix{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

// subtract wraps around, so p is within [first, last] if p-first does not exceed last-first.
func (p keyPrefix) subtract(other keyPrefix) keyPrefix {
	low, borrow := bits.Sub64(p.low, other.low, 0)
	return keyPrefix{p.high - other.high - borrow, low}
}

func (p keyPrefix) exceeds(other keyPrefix) bool {
	return p.high > other.high || p.high == other.high && p.low > other.low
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
			write := keyWrite{newKeyPrefix(operation.Key), len(batch) - len(remaining), uint32(hash)}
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
	first := newKeyPrefix(read.Start)
	width := newKeyPrefix(read.End).subtract(first)
	for _, candidate := range s.writes {
		if candidate.prefix.subtract(first).exceeds(width) || isOneKey && candidate.hash != uint32(read.keyHash) {
			continue
		}
		write, _ := s.batch[candidate.offset:].DecodeFirst()
		if read.Contains(write.Key) && (len(read.valuePrefix) == 0 || !bytes.HasPrefix(write.Value, read.valuePrefix)) {
			return true
		}
	}
	return false
}
