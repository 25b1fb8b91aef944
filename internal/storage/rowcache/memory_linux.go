package rowcache

import "golang.org/x/sys/unix"

// minHugePageCacheSize is the size from which the first touched huge pages of
// each shard are a small part of the cache.
const minHugePageCacheSize = 128 << 20

// allocateMemory maps zeroed memory that does not raise the garbage collector's
// heap goal. Huge pages save a TLB miss on most accesses.
func allocateMemory(size int) (memory []byte, free func()) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return make([]byte, size), func() {}
	}
	if size >= minHugePageCacheSize {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Only a hint.
	}
	return memory, func() { _ = unix.Munmap(memory) }
}
