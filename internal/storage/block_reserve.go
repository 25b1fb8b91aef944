package storage

import (
	"context"
	"sync"
	"sync/atomic"
)

const (
	// The reserve is at most maxBlockReserveSize, and 1/blockReserveDivisor of the block cache.
	maxBlockReserveSize = 128 << 20
	blockReserveDivisor = 8
	// minRefillSize is the shortfall from which the reserve is refilled.
	minRefillSize = 32 << 20
)

// blockReserve keeps resident memory in the C allocator for the growth of the block cache. The
// first touch of a page takes up to 20 µs in a virtual machine, and the cache grows fastest when
// a cell has just become busy. It is safe for concurrent use.
type blockReserve struct {
	// diskSize is that of all open stores, and so about what the cache could hold.
	diskSize atomic.Int64
	// refilling guards populatedSize, which is the size to which the cache can grow without page faults.
	refilling     sync.Mutex
	populatedSize int64
}

// refillBlockReserve yields the processor to other work, and returns early once ctx has ended.
func (e *Engine) refillBlockReserve(ctx context.Context) {
	reserve := &e.blockReserve
	if !reserve.refilling.TryLock() {
		return
	}
	defer reserve.refilling.Unlock()
	cachedSize := e.blocks.Size()
	size := chooseBlockReserveSize(cachedSize, e.blocks.MaxSize(), reserve.diskSize.Load())
	if size >= minRefillSize && cachedSize+size >= reserve.populatedSize+minRefillSize {
		reserve.populatedSize = cachedSize + size
		populateHeap(ctx, size, e.NewBackgroundPacer())
	}
}

// chooseBlockReserveSize leaves out the half of the cache that memtables may occupy.
func chooseBlockReserveSize(cachedSize, capacity, diskSize int64) int64 {
	return min(maxBlockReserveSize, capacity/blockReserveDivisor, min(capacity/2, diskSize)-cachedSize)
}
