package rowcache

import (
	"encoding/binary"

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
		if err != nil || !p.filledKeyspaces[kv.GetKeyspace(write.Key)].Load() {
			continue
		}
		id, _, _ := p.locateKey(write.Key)
		hashes = append(hashes, id.hash)
		if len(hashes) == prefetchGroupSize {
			p.cache.prefetchRecords(hashes)
			hashes = hashes[:0]
		}
	}
	p.cache.prefetchRecords(hashes)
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
