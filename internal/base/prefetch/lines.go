//go:build amd64 || arm64

package prefetch

// loadRange prefetches each cache line that overlaps the size bytes at start. size must be positive.
func loadRange(start, size uintptr)

// loadList prefetches the cache lines of an array of count addresses. count must be positive.
//
//go:noescape
func loadList(addresses *uintptr, count int)
