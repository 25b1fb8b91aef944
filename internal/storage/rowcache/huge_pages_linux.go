package rowcache

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// AdviseHugePages requests huge pages for the size bytes from start. It is only a hint: it
// accesses no memory, and a range that exceeds the allocation is harmless.
//
// In a virtual machine the first touch of a huge page can take 10 ms. They
// therefore suit memory that is small or reused, and not a cache that fills for
// minutes. See journal/tail-latency.md.
func AdviseHugePages(start *byte, size int) {
	address := uintptr(unsafe.Pointer(start)) &^ uintptr(unix.Getpagesize()-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), unix.MADV_HUGEPAGE)
}
