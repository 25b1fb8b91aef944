package storage

import (
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/storage/memtable"
)

const (
	minMemtableSize = 512 << 10
	maxMemtableSize = 128 << 20
	// memtablesPerStore counts the active memtable, and one that is flushed.
	memtablesPerStore = 2
	// The divisors give shares of EngineConfig.CacheSize. A store gets its equal part of the
	// first or its part of the second by written bytes, as far as all stores stay within the third.
	equalMemtablesDivisor   = 3
	writtenMemtablesDivisor = 6
	allMemtablesDivisor     = 2
	// A store's fraction of the writes is rounded, so that equally busy stores get equal sizes.
	writeFractionStepCount = 8
	// memtableBytesPerEffectByte leaves room for the hash table and the headers of typical effects.
	memtableBytesPerEffectByte = 1.7
	// typicalStoreCount is that of a node in a full region. A node with fewer keeps memory for the others.
	typicalStoreCount = 25

	// The effects applied since the last flush began are what a restart replays. A node's stores divide
	// maxNodeUnflushedSize by their writes: a store flushes once its first unflushed effect is no longer among the
	// node's last maxUnflushedAge bytes. It may keep its equal part of maxOldUnflushedSize for any time.
	maxNodeUnflushedSize = 128 << 20
	maxOldUnflushedSize  = maxNodeUnflushedSize / 16
	maxUnflushedAge      = maxNodeUnflushedSize - maxOldUnflushedSize
)

// memtableBudget divides memory among the memtables of a node's stores. Small memtables
// multiply the work of compactions, so a store with most of the writes gets more than the
// others. It is safe for concurrent use.
type memtableBudget struct {
	cacheSize int64
	// assignedSize is the sum of the stores' limits, and appliedSize that of their effects.
	storeCount, assignedSize, appliedSize atomic.Int64
}

// memtableShare is one store's part of a memtableBudget.
type memtableShare struct {
	budget *memtableBudget
	// size is the limit of each memtable.
	size int64
	// appliedSize counts the store's effects since the budget's count was nodeAppliedSize.
	appliedSize, nodeAppliedSize int64
	// maxAge is at most maxUnflushedAge.
	maxAge int64
}

// addStore expects that more stores follow.
func (b *memtableBudget) addStore() *memtableShare {
	share := &memtableShare{budget: b, nodeAppliedSize: b.appliedSize.Load()}
	share.setSize(share.chooseSize(max(b.storeCount.Add(1), typicalStoreCount)))
	return share
}

func (s *memtableShare) release() {
	s.setSize(0)
	s.budget.storeCount.Add(-1)
}

func (s *memtableShare) setSize(size int64) {
	s.budget.assignedSize.Add(size - s.size)
	s.size = size
}

func (s *memtableShare) recordEffects(size int) {
	s.appliedSize += int64(size)
	s.budget.appliedSize.Add(int64(size))
}

// chooseSize returns the limit that suits the writes since the previous call.
func (s *memtableShare) chooseSize(storeCount int64) int64 {
	nodeAppliedSize := s.budget.appliedSize.Load()
	writeFraction := float64(s.appliedSize) / float64(max(nodeAppliedSize-s.nodeAppliedSize, 1))
	unflushedSize := maxNodeUnflushedSize * max(writeFraction, 1/float64(storeCount))
	writeFraction = math.Round(writeFraction*writeFractionStepCount) / writeFractionStepCount
	s.appliedSize, s.nodeAppliedSize = 0, nodeAppliedSize

	capacity := s.budget.cacheSize / memtablesPerStore
	othersSize := s.budget.assignedSize.Load() - s.size + max(typicalStoreCount-storeCount, 0)*minMemtableSize
	size := min(
		max(capacity/equalMemtablesDivisor/storeCount, int64(writeFraction*float64(capacity/writtenMemtablesDivisor))),
		capacity/allMemtablesDivisor-othersSize,
		int64(memtableBytesPerEffectByte*unflushedSize),
		maxMemtableSize,
	)
	return max(size, minMemtableSize)
}

// drawFlushThresholds sets maxAge, and returns the size of effects after which a store flushes
// next. Both are random so that a cell's replicas, which apply the same effects,
// do not all flush and compact at the same moment.
func (s *memtableShare) drawFlushThresholds() int {
	s.maxAge = maxUnflushedAge - rand.Int64N(maxUnflushedAge/8)
	limit := int(float64(s.size) / memtableBytesPerEffectByte)
	return limit - rand.IntN(limit/4)
}

// isTooOld reports whether the store must flush before it applies addedSize bytes.
func (s *memtableShare) isTooOld(addedSize int) bool {
	age := s.budget.appliedSize.Load() - s.nodeAppliedSize + int64(addedSize)
	return age > s.maxAge && s.appliedSize+int64(addedSize) > maxOldUnflushedSize/s.budget.storeCount.Load()
}

// createMemtable sets the active memtable, with space for first.
func (s *Store) createMemtable(first memtable.Demand) {
	// The first one keeps the size of addStore.
	if s.unflushed.appliedSize.Load() > 0 {
		s.memtables.setSize(s.memtables.chooseSize(s.engine.memtables.storeCount.Load()))
	}
	s.active = memtable.New(int(s.memtables.size), first, s.reserveMemtableMemory)
	s.sizeUntilFlush = s.memtables.drawFlushThresholds()
}

// reserveMemtableMemory takes the memory from the block cache.
func (s *Store) reserveMemtableMemory(size int) (release func()) {
	unreserve := s.engine.blocks.Reserve(size)
	s.memtableSize.Add(int64(size))
	return func() {
		s.memtableSize.Add(-int64(size))
		unreserve()
	}
}
