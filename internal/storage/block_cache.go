package storage

import (
	_ "unsafe" // Required by go:linkname.

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// Each block that enters a shard excludes the readers of the shard's index and filter
	// blocks. With few shards, the calls of a cold replica spend most of their time in those waits.
	shardsPerAddedProcessor = 64
	minShardCount           = 4
	// minShardSize leaves room for many filter blocks beside the memtables' share.
	minShardSize = 16 << 20
	// maxShrinkDivisor gives a share of EngineConfig.CacheSize that leaves room for blocks beside typical memtables.
	maxShrinkDivisor = 3
)

// newBlockCache returns a cache of size bytes, with more shards than pebble.NewCache
// chooses. See journal/request-path.md.
func newBlockCache(size int64) *pebble.Cache {
	shardCount := min(shardsPerAddedProcessor*(scheduling.GetCoreCount()-1), int(size/minShardSize))
	return newCacheWithShards(size, max(shardCount, minShardCount))
}

// ShrinkBlockCache lowers the capacity of the block cache by size bytes, or by as much as it can spare, and
// returns the freed memory to the kernel. Each call replaces the previous one, and must not overlap it or Close.
func (e *Engine) ShrinkBlockCache(size int64) {
	e.restoreBlockCapacity()
	e.restoreBlockCapacity = e.blocks.Reserve(int(min(size, e.config.CacheSize/maxShrinkDivisor)))
	if size > 0 {
		releaseFreeMemory()
	}
}

// Pebble exports this constructor only from an internal package.
//
//go:linkname newCacheWithShards github.com/cockroachdb/pebble/v2/internal/cache.NewWithShards
func newCacheWithShards(size int64, shardCount int) *pebble.Cache
