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
#endif
}
*/
import "C"
