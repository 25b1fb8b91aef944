package resources

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"
)

const (
	// budgetDivisor leaves half of the memory to the kernel, whose page cache holds compressed blocks.
	budgetDivisor = 2
	// The heap gets heapEighths eighths of a budget, and at least minHeapBytes.
	heapEighths  = 3
	minHeapBytes = 48 << 20
	// The Go runtime leaves 1/reserveDivisor of HeapBytes for codeBytes, the resident part of
	// the executable, and for the C allocator, which adds 1/allocatorOverheadDivisor to the caches.
	reserveDivisor           = 4
	codeBytes                = 48 << 20
	allocatorOverheadDivisor = 8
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
	budget := MemoryBudget{CacheBytes: budgetBytes - heapBytes, HeapBytes: heapBytes}
	budget.CacheBytes = cmp.Or(cacheBytes, budget.CacheBytes-budget.computeUnreservedOverhead())
	switch {
	case budget.CacheBytes <= 0 || heapBytes < minHeapBytes:
		return MemoryBudget{}, fmt.Errorf("memory budget is %s, expected more than %s",
			formatBytes(budgetBytes), formatBytes(cacheBytes+minHeapBytes))
	case budget.CacheBytes > memoryBytes-heapBytes:
		return MemoryBudget{}, fmt.Errorf(
			"memory budget is %s of cache and %s of heap, expected at most the %s of memory",
			formatBytes(budget.CacheBytes), formatBytes(heapBytes), formatBytes(memoryBytes))
	}
	return budget, nil
}

// computeUnreservedOverhead returns the overhead that exceeds the heap's reserve, up to half of CacheBytes.
func (b MemoryBudget) computeUnreservedOverhead() int64 {
	overheadBytes := codeBytes + b.CacheBytes/allocatorOverheadDivisor
	return max(min(overheadBytes-b.HeapBytes/reserveDivisor, b.CacheBytes/2), 0)
}

func formatBytes(size int64) string { return humanize.IBytes(uint64(size)) }
