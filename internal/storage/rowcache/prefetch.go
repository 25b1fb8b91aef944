package rowcache

import (
	"encoding/binary"
	"iter"

	"github.com/vokara/cellindex/internal/base/kv"
)

// prefetchGroupSize is about the number of cache misses that a core can overlap.
const prefetchGroupSize = 32

// PrefetchUpdates loads the memory that Update needs for writes into the CPU's caches.
// Update alone waits for one miss at a time, because its atomic operations order them.
// See journal/saturated-cell.md.
func (p *Partition) PrefetchUpdates(writes kv.Batch) {
	hashes := make([]uint64, 0, prefetchGroupSize)
	for write, err := range writes.All() {
		if err == nil && p.filledKeyspaces[kv.GetKeyspace(write.Key)].Load() {
			hashes = p.addToGroup(hashes, write.Key)
		}
	}
	p.cache.prefetchRecords(hashes)
}

// PrefetchRows is PrefetchUpdates for a Get of each of keys.
func (p *Partition) PrefetchRows(keys iter.Seq[[]byte]) {
	hashes := make([]uint64, 0, prefetchGroupSize)
	for key := range keys {
		hashes = p.addToGroup(hashes, key)
	}
	p.cache.prefetchRecords(hashes)
}

// addToGroup appends the hash of key to hashes. It prefetches and empties a full group.
func (p *Partition) addToGroup(hashes []uint64, key []byte) []uint64 {
	id, _, _ := p.locateKey(key)
	hashes = append(hashes, id.hash)
	if len(hashes) < prefetchGroupSize {
		return hashes
	}
	p.cache.prefetchRecords(hashes)
	return hashes[:0]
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
				sum += shard.ring[offset] + shard.ring[min(offset+setSize, uint64(len(shard.ring)-1))]
			}
		}
	}
	return sum
}
