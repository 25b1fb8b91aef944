package storage

import (
	"cmp"
	"math/rand/v2"
)

const (
	// A memtable starts at 256 KiB and doubles up to its store's limit. Only a cache that
	// would lose more than half of its size to them has limits below smallMemtableSize.
	minMemtableSize   = 512 << 10
	smallMemtableSize = 1 << 20
	maxMemtableSize   = 48 << 20
	// memtablesPerStore counts the active memtable, and one that is flushed or recycled.
	memtablesPerStore = 2
	// spareStoreCount leaves memory for the replicas that a repair adds to a node.
	spareStoreCount = 2
	// memtableBytesPerEffectByte is the overhead of a skip list for typical effects.
	memtableBytesPerEffectByte = 1.7

	// The effects applied since the last flush began are what a restart replays.
	// A node's stores divide maxNodeUnflushedSize.
	maxNodeUnflushedSize = 128 << 20
)

// chooseMemtableSize returns the limit for the memtables of a store that is about
// to be opened. Pebble cannot change it afterwards.
func (e *Engine) chooseMemtableSize(storeCount int64) int {
	predictedCount := int64(cmp.Or(e.config.PredictStoreCount(), typicalStoreCount))
	memtableCount := memtablesPerStore * (max(storeCount, predictedCount) + spareStoreCount)
	size := max(
		e.config.CacheSize/memtableDivisor/memtableCount,
		min(e.config.CacheSize/2/memtableCount, smallMemtableSize),
	)
	return int(min(max(size, minMemtableSize), maxMemtableSize))
}

// drawFlushThreshold returns the size of effects after which a store flushes
// next. It is random so that a cell's replicas, which apply the same effects,
// do not all flush and compact at the same moment.
func (s *Store) drawFlushThreshold() int {
	nodeShare := maxNodeUnflushedSize / int(s.engine.storeCount.Load())
	limit := min(nodeShare, int(float64(s.memtableSize)/memtableBytesPerEffectByte))
	return limit - rand.IntN(limit/4)
}
