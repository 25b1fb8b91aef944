package resources

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	tuningInterval = 2 * time.Second
	// The heap may grow by headroomBytesPerCore for each core between two
	// collections, and by at most 1/headroomDivisor of the memory.
	headroomBytesPerCore = 128 << 20
	headroomDivisor      = 16
	minGCPercent         = 50
	maxGCPercent         = 800
	// runtimeOverheadBytes covers what counts toward the memory limit besides the heap.
	runtimeOverheadBytes = 16 << 20
	// excessHoldDuration keeps a heap whose size fluctuates from emptying and refilling the caches.
	excessHoldDuration = time.Minute
)

// TuneGarbageCollector adjusts GOGC and GOMEMLIMIT until ctx ends. The environment can
// fix GOGC, and can only lower GOMEMLIMIT.
//
// A server's live heap is usually tens of megabytes, so GOGC=100 collects many
// times per second. A fixed high value is unsafe, because the heap grows under
// overload, and holds the block cache in a build without cgo. The tuner keeps
// the headroom constant in bytes instead. See journal/garbage-collector.md.
func TuneGarbageCollector(ctx context.Context) {
	MemoryBudget{HeapBytes: GetMemoryBytes()}.TuneGarbageCollector(ctx)
}

// TuneGarbageCollector is like the function, but also keeps the heap within b.HeapBytes
// while its live part allows that.
func (b MemoryBudget) TuneGarbageCollector(ctx context.Context) {
	b.BalanceHeapAndCaches(ctx, func(int64) {})
}

// BalanceHeapAndCaches is TuneGarbageCollector for a process with caches. Before it lets the heap exceed
// its share, it passes the excess to shrinkCaches. Each call of that replaces the previous one.
func (b MemoryBudget) BalanceHeapAndCaches(ctx context.Context, shrinkCaches func(excessBytes int64)) {
	excess := heapExcess{shrinkCaches: shrinkCaches}
	isPercentFixed := os.Getenv("GOGC") != ""
	maxLimit := debug.SetMemoryLimit(-1) // A negative argument only reads the limit.
	headroomBytes := min(GetMemoryBytes()/headroomDivisor, int64(scheduling.GetCoreCount())*headroomBytesPerCore)
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	targetBytes := b.HeapBytes - b.HeapBytes/reserveDivisor
	for currentPercent, currentLimit := 0, int64(0); ctx.Err() == nil; concurrent.SleepUntilTick(ctx, tuningInterval) {
		metrics.Read(liveHeap)
		liveBytes, scannedBytes := int64(liveHeap[0].Value.Uint64()), int64(liveHeap[1].Value.Uint64())
		percent := chooseGCPercent(liveBytes, min(headroomBytes, targetBytes-liveBytes))
		if percent != currentPercent && !isPercentFixed {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		limit := min(chooseMemoryLimit(liveBytes, scannedBytes, targetBytes), maxLimit)
		excess.updateSize(max(limit-targetBytes, 0))
		if limit != currentLimit {
			debug.SetMemoryLimit(limit)
			currentLimit = limit
		}
	}
}

// heapExcess is the memory that the caches have given up. It rises at once, and falls after excessHoldDuration.
type heapExcess struct {
	shrinkCaches func(excessBytes int64)
	currentBytes int64
	// lastNeededTime is when the heap last needed all of currentBytes.
	lastNeededTime time.Time
}

func (e *heapExcess) updateSize(neededBytes int64) {
	if neededBytes < e.currentBytes && time.Since(e.lastNeededTime) < excessHoldDuration {
		return
	}
	if neededBytes != e.currentBytes {
		e.shrinkCaches(neededBytes)
	}
	e.currentBytes, e.lastNeededTime = neededBytes, time.Now()
}

// chooseGCPercent moves in powers of two, because each change stops the world.
func chooseGCPercent(liveBytes, headroomBytes int64) int {
	percent := maxGCPercent
	for percent > minGCPercent && liveBytes*int64(percent)/100 > headroomBytes {
		percent /= 2
	}
	return percent
}

// chooseMemoryLimit bounds a heap that grows between two adjustments of GOGC. It stays well
// above liveBytes, because the runtime spends half of the CPU collecting near its limit.
//
// The cost of a collection follows scannedBytes, which excludes buffers such as large log entries.
func chooseMemoryLimit(liveBytes, scannedBytes, targetBytes int64) int64 {
	limit, headroomBytes := targetBytes, min(max(scannedBytes, liveBytes*minGCPercent/100), liveBytes)
	for limit < liveBytes+headroomBytes+runtimeOverheadBytes {
		limit += limit / 4
	}
	return limit
}
