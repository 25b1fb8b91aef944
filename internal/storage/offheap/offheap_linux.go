package offheap

import "golang.org/x/sys/unix"

// Allocate maps zeroed memory that does not raise the garbage collector's
// heap goal.
func Allocate(size int) (memory []byte, free func()) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return make([]byte, size), func() {}
	}
	return memory, func() { _ = unix.Munmap(memory) }
}

// Populate takes the page faults of mapped memory in advance. An old kernel ignores it.
func Populate(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }

// RequestHugePages saves TLB misses. Use it only for memory that is populated in advance,
// because the first touch of a huge page can take 10 ms. The kernel may ignore it.
func RequestHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
