package rowcache

import (
	"encoding/binary"

	"github.com/vokara/cellindex/internal/base/kv"
)

// prefetchGroupSize is about the number of cache misses that a core can overlap.
const prefetchGroupSize = 32

// typicalRecordLineCount is the number of cache lines that the row of an object touches.
const typicalRecordLineCount = 4

// Prefetcher loads the memory that Get and Update need for some keys into the CPU's caches. Those alone
// wait for one miss at a time, because their atomic operations order them. See journal/saturated-cell.md.
// The zero Prefetcher does nothing.
type Prefetcher struct {
	partition *Partition
	hashes    [prefetchGroupSize]uint64
	count     int
}

// NewPrefetcher returns a Prefetcher for p, which may be nil. The caller must call Finish.
func (p *Partition) NewPrefetcher() Prefetcher { return Prefetcher{partition: p} }

// AddKey does not retain key.
func (f *Prefetcher) AddKey(key []byte) {
	if f.partition == nil || !f.partition.filledKeyspaces[kv.GetKeyspace(key)].Load() {
		return
	}
	id, _, _ := f.partition.locateKey(key)
	f.hashes[f.count] = id.hash
	if f.count++; f.count == prefetchGroupSize {
		f.Finish()
	}
}

// Finish loads the memory of the remaining keys.
func (f *Prefetcher) Finish() {
	if f.count > 0 {
		f.partition.cache.prefetchRecords(f.hashes[:f.count])
		f.count = 0
	}
}

// prefetchRecords reads without the shards' mutexes, which is harmless because any slot gives a valid
// offset. Its result only keeps the compiler from removing the loads.
//
//go:norace
//go:noinline
func (c *Cache) prefetchRecords(hashes []uint64) (sum byte) {
	for _, hash := range hashes {
		sum += c.shards[hash%shardCount].locateSet(hash)[0]
	}
	for _, hash := range hashes {
		shard := &c.shards[hash%shardCount]
		for set := shard.locateSet(hash); len(set) > 0; set = set[slotSize:] {
			if content := binary.LittleEndian.Uint64(set); content&^positionMask == (rowID{hash: hash}).tag() {
				offset := content & positionMask % uint64(len(shard.ring))
				for line := range uint64(typicalRecordLineCount) {
					sum += shard.ring[min(offset+line*setSize, uint64(len(shard.ring)-1))]
				}
			}
		}
	}
	return sum
}
