package storage

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/kv"
)

// effectBytesPerFilterWord gives a typical write about 16 bits of a filter.
const effectBytesPerFilterWord = 512

// writeFilter is a Bloom filter of the keys written between two flushes. One
// goroutine may add to it while others read it.
type writeFilter struct {
	seed  maphash.Seed
	words []atomic.Uint64
	// deletedKeyspaces has bit (first byte mod 64) set for each key in a deleted range.
	deletedKeyspaces atomic.Uint64
}

func (f *writeFilter) add(operation kv.Operation) {
	if operation.Kind != kv.OperationDeleteRange {
		word, mask := f.locateKey(operation.Key)
		word.Or(mask)
		return
	}
	for keyspace := kv.GetKeyspace(operation.Key); keyspace <= kv.GetKeyspace(operation.End); keyspace++ {
		f.deletedKeyspaces.Or(1 << (keyspace % 64))
	}
}

// mayContain is false for a nil filter.
func (f *writeFilter) mayContain(key []byte) bool {
	if f == nil {
		return false
	}
	word, mask := f.locateKey(key)
	return word.Load()&mask == mask || f.deletedKeyspaces.Load()&(1<<(kv.GetKeyspace(key)%64)) != 0
}

// locateKey puts all bits of a key in one word, so a test is one cache miss.
func (f *writeFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := maphash.Bytes(f.seed, key)
	return &f.words[(hash>>32*uint64(len(f.words)))>>32], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

// memtableFilter covers every write in a store's memtables. Pebble has no such
// filter, and searching a memtable's skip list is most of the cost of looking up
// an absent key.
type memtableFilter struct {
	// flushing covers the last flush that Apply began, and active all later writes.
	flushing, active *writeFilter
}

// rotate requires that the flush covered by f.flushing has finished.
func (f memtableFilter) rotate(flushThreshold int) memtableFilter {
	words := make([]atomic.Uint64, flushThreshold/effectBytesPerFilterWord)
	return memtableFilter{flushing: f.active, active: &writeFilter{seed: maphash.MakeSeed(), words: words}}
}

func (f memtableFilter) mayContain(key []byte) bool {
	return f.active.mayContain(key) || f.flushing.mayContain(key)
}
