package storage

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	// minReserveGrowth is the shortfall from which the reserve grows.
	minReserveGrowth     = 32 << 20
	reserveCheckInterval = time.Second
)

// MaintainBlockReserve makes the C allocator's memory resident in idle time, before the block cache
// needs it, until ctx ends. The first touch of a page takes up to 20 µs in a virtual machine, and the
// cache grows fastest when a cell has just become busy. The reserve follows Store.MeasureStats.
func (e *Engine) MaintainBlockReserve(ctx context.Context) {
	for populatedSize := int64(0); concurrent.SleepUntilTick(ctx, reserveCheckInterval); {
		if size := chooseBlockReserveSize(e.blocks.MaxSize(), e.diskSize.Load(), populatedSize); size > 0 {
			e.populateHeap(ctx, size-e.blocks.Size())
			populatedSize = size
		}
	}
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
