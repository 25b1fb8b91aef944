package rowcache

// This file loads the memory of many keys together. Get and Update alone wait for one cache miss at a time,
// because their atomic operations order them. See journal/overlapped-misses.md.

import (
	"encoding/binary"

	"github.com/vokara/cellindex/internal/base/prefetch"
)

// prefetchedRecordSize covers a typical object.
const prefetchedRecordSize = 3 * prefetch.LineSize

// PrefetchRows loads what Get needs for keys into the CPU's caches. It returns the keys that are probably
// not cached, in the memory of keys.
func (p *Partition) PrefetchRows(keys [][]byte) (uncached [][]byte) {
	var queue prefetch.Queue
	hashes := make([]uint64, 0, prefetch.GroupSize)
	for _, key := range keys {
		id, shard := p.locateKey(key)
		queue.AddBytes(shard.locateSet(id.hash))
		hashes = append(hashes, id.hash)
	}
	queue.Flush()
	uncached = keys[:0]
	for i, hash := range hashes {
		if isCached := p.cache.queueRecord(&queue, hash); !isCached {
			uncached = append(uncached, keys[i])
		}
	}
	queue.Flush()
	return uncached
}

// queueRecord reads the set of hash without the shard's mutex, which is harmless because any slot gives a
// valid offset.
//
//go:norace
func (c *Cache) queueRecord(queue *prefetch.Queue, hash uint64) (isCached bool) {
	shard := &c.shards[hash%shardCount]
	for set := shard.locateSet(hash); len(set) > 0; set = set[slotSize:] {
		if content := binary.LittleEndian.Uint64(set); content&^positionMask == (rowID{hash: hash}).tag() {
			record := shard.ring[content&positionMask%uint64(len(shard.ring)):]
			queue.AddBytes(record[:min(len(record), prefetchedRecordSize)])
			isCached = true
		}
	}
	return isCached
}
