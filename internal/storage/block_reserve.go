package storage

import (
	"context"
	"sync"
	"sync/atomic"
)

// minReserveGrowth is the shortfall from which the reserve grows.
const minReserveGrowth = 32 << 20

// blockReserve makes the C allocator's memory resident in idle time, before the block cache needs it.
// The first touch of a page takes up to 20 µs in a virtual machine, and the cache grows fastest when
// a cell has just become busy. It is safe for concurrent use.
type blockReserve struct {
	// diskSize is that of all open stores, and so about what the cache could hold.
	diskSize atomic.Int64
	// populatedSize is the size to which the cache can grow without page faults, once growth has ended.
	populatedSize atomic.Int64
	// growing is locked until growth has ended.
	growing sync.Mutex
}

// growBlockReserve starts a goroutine in group if the reserve is too small. That returns early once ctx has ended.
func (e *Engine) growBlockReserve(ctx context.Context, group *sync.WaitGroup) {
	reserve := &e.blockReserve
	size := chooseBlockReserveSize(e.blocks.MaxSize(), reserve.diskSize.Load(), reserve.populatedSize.Load())
	if size == 0 || !reserve.growing.TryLock() {
		return
	}
	reserve.populatedSize.Store(size)
	group.Go(func() {
		defer reserve.growing.Unlock()
		e.populateHeap(ctx, size-e.blocks.Size())
	})
}

// chooseBlockReserveSize returns 0 if populatedSize suffices. It leaves out the half of the cache's
// capacity that memtables may occupy.
func chooseBlockReserveSize(capacity, diskSize, populatedSize int64) int64 {
	size := min(capacity/2, diskSize)
	if size < populatedSize+minReserveGrowth {
		return 0
	}
	return size
}
