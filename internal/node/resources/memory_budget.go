package resources

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strconv"

	"github.com/dustin/go-humanize"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	// budgetDivisor leaves half of the memory to the kernel, whose page cache holds compressed blocks.
	budgetDivisor = 2
	// The heap gets heapEighths eighths of a budget, and at least minHeapBytes.
	heapEighths  = 3
	minHeapBytes = 48 << 20
	// limitStepCount rounds the heap's limit, because each change stops the world.
	limitStepCount = 32
)

// MemoryBudget divides the memory of a node's process.
type MemoryBudget struct {
	// CacheBytes is for the caches and memtables of all stores.
	CacheBytes int64
	// HeapBytes is for everything else: connections, queues, log entries and garbage.
	HeapBytes int64
}

// NewMemoryBudget divides totalBytes so that the caches get cacheBytes. Zero selects the default of either.
func NewMemoryBudget(totalBytes, cacheBytes int64) (MemoryBudget, error) {
	return divideMemory(GetMemoryBytes(), totalBytes, cacheBytes)
}

func divideMemory(memoryBytes, totalBytes, cacheBytes int64) (MemoryBudget, error) {
	budgetBytes := cmp.Or(totalBytes, memoryBytes/budgetDivisor)
	heapBytes := max(budgetBytes/8*heapEighths, minHeapBytes)
	if totalBytes != 0 && cacheBytes != 0 {
		heapBytes = totalBytes - cacheBytes
	}
	budget := MemoryBudget{CacheBytes: cmp.Or(cacheBytes, budgetBytes-heapBytes), HeapBytes: heapBytes}
	switch {
	case budget.CacheBytes <= 0 || heapBytes < minHeapBytes:
		return MemoryBudget{}, fmt.Errorf("memory budget is %s, expected more than %s",
			formatBytes(budgetBytes), formatBytes(cacheBytes+minHeapBytes))
	case budget.CacheBytes > memoryBytes-heapBytes:
		return MemoryBudget{}, fmt.Errorf("memory budget is %s of cache and %s of heap, expected at most the %s of memory",
			formatBytes(budget.CacheBytes), formatBytes(heapBytes), formatBytes(memoryBytes))
	}
	return budget, nil
}

func formatBytes(size int64) string { return humanize.IBytes(uint64(size)) }

// LimitHeap keeps the Go runtime within what the C allocator's resident memory leaves
// of the budget, until ctx ends. It does nothing if the environment sets GOMEMLIMIT.
func (b MemoryBudget) LimitHeap(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	for currentLimit := int64(0); ctx.Err() == nil; concurrent.Sleep(ctx, tuningInterval) {
		if limit := b.chooseHeapLimit(measureExternalBytes()); limit != currentLimit {
			debug.SetMemoryLimit(limit)
			currentLimit = limit
		}
	}
}

// chooseHeapLimit has a floor, because a limit near the live heap makes the collector run continuously.
func (b MemoryBudget) chooseHeapLimit(externalBytes int64) int64 {
	totalBytes := b.CacheBytes + b.HeapBytes
	stepBytes := totalBytes / limitStepCount
	return max((totalBytes-externalBytes)/stepBytes*stepBytes, b.HeapBytes/2)
}

// measureExternalBytes returns the resident memory that the Go runtime does not manage, or 0 if that is unknown.
func measureExternalBytes() int64 {
	kibibytes, _ := strconv.ParseInt(readField(os.DirFS("/"), "proc/self/status", "RssAnon:"), 10, 64)
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return max(kibibytes<<10-int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()), 0)
}
