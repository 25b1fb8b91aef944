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
	// Free memory at the top of the heap is the reserve of Engine.MaintainBlockReserve.
	mallopt(M_TRIM_THRESHOLD, -1);
#endif
}

static void trim_heap(void) {
#ifdef __GLIBC__
	malloc_trim(0);
#endif
}
*/
import "C"

import (
	"context"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// releaseFreeMemory returns the free pages of the heap to the kernel, also those between allocated blocks.
func releaseFreeMemory() { C.trim_heap() }

// populateHeap makes size bytes of free memory in the heap resident. It frees them first, so that
// the cache can use each page at once. Populating a page does not change it, and fails if it has been unmapped.
func (e *Engine) populateHeap(ctx context.Context, size int64) {
	const chunkSize = 64 << 10
	pacer := e.config.Budget.NewPacer(scheduling.MaintenanceWork)
	var chunks []unsafe.Pointer
	for ; size > 0 && ctx.Err() == nil; size -= chunkSize {
		chunks = append(chunks, C.malloc(chunkSize))
		pacer.YieldIfDue()
	}
	for _, chunk := range chunks {
		C.free(chunk)
	}
	pacer = e.config.Budget.NewPacer(scheduling.OptionalWork)
	pageMask := uintptr(os.Getpagesize() - 1)
	for i := 0; i < len(chunks) && ctx.Err() == nil; i++ {
		start := uintptr(chunks[i])
		// A kernel before 5.14 refuses the advice, which costs only speed.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start&^pageMask, start&pageMask+chunkSize, unix.MADV_POPULATE_WRITE)
		pacer.YieldIfDue()
	}
}
