package storage

// Pebble allocates blocks and memtables with malloc. glibc gives each thread an arena,
// and no arena reuses what another has freed. Goroutines change threads at every disk read,
// so the process grew to a multiple of its cache. See journal/memory-budget.md.

/*
#include <malloc.h>

// A constructor runs before the Go runtime starts its threads.
__attribute__((constructor)) static void configure_malloc(void) {
#ifdef __GLIBC__
	mallopt(M_ARENA_MAX, 1);
	// With a fixed threshold, freed memtables and filters leave no holes among the blocks.
	mallopt(M_MMAP_THRESHOLD, 128 << 10);
	// Free memory at the top of the heap is the blockReserve.
	mallopt(M_TRIM_THRESHOLD, 256 << 20);
#endif
}
*/
import "C"

import (
	"context"
	"unsafe"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// populateHeap allocates, touches and frees size bytes.
func populateHeap(ctx context.Context, size int64, pacer *scheduling.Pacer) {
	const chunkSize = 32 << 10
	var chunks []unsafe.Pointer
	for ; size > 0 && ctx.Err() == nil; size -= chunkSize {
		chunk := C.malloc(chunkSize)
		clear(unsafe.Slice((*byte)(chunk), chunkSize))
		chunks = append(chunks, chunk)
		pacer.YieldIfDue()
	}
	for _, chunk := range chunks {
		C.free(chunk)
	}
}
