package resources

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	tuningInterval = 2 * time.Second
	// The heap may grow by headroomBytesPerCore for each core between two
	// collections, and by at most 1/headroomDivisor of the memory.
	headroomBytesPerCore = 128 << 20
	headroomDivisor      = 16
	minGCPercent         = 50
	maxGCPercent         = 800
)

// TuneGarbageCollector adjusts GOGC until ctx ends, unless the environment sets it.
//
// A server's live heap is usually tens of megabytes, so GOGC=100 collects many
// times per second. A fixed high value is unsafe, because the heap grows under
// overload, and holds the block cache in a build without cgo. The tuner keeps
// the headroom constant in bytes instead. See journal/garbage-collector.md.
func TuneGarbageCollector(ctx context.Context) {
	MemoryBudget{HeapBytes: GetMemoryBytes()}.TuneGarbageCollector(ctx)
}

// TuneGarbageCollector is like the function, but also shrinks the headroom as the live heap
// nears b.HeapBytes. The runtime's own memory limit would take half of the CPU there.
func (b MemoryBudget) TuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	headroomBytes := min(GetMemoryBytes()/headroomDivisor, int64(runtime.GOMAXPROCS(0))*headroomBytesPerCore)
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for currentPercent := 0; ctx.Err() == nil; concurrent.Sleep(ctx, tuningInterval) {
		metrics.Read(liveHeap)
		liveBytes := int64(liveHeap[0].Value.Uint64())
		if percent := chooseGCPercent(liveBytes, min(headroomBytes, b.HeapBytes-liveBytes)); percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
	}
}

// chooseGCPercent moves in powers of two, because each change stops the world.
func chooseGCPercent(liveBytes, headroomBytes int64) int {
	percent := maxGCPercent
	for percent > minGCPercent && liveBytes*int64(percent)/100 > headroomBytes {
		percent /= 2
	}
	return percent
}
