package hugepage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Advise requests huge pages for the size bytes from start. It is only a hint: it
// accesses no memory, and a range that exceeds the allocation is harmless.
func Advise(start *byte, size int) {
	address := uintptr(unsafe.Pointer(start)) &^ uintptr(unix.Getpagesize()-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), unix.MADV_HUGEPAGE)
}
