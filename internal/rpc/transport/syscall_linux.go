//go:build !race

package transport

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot block, so they bypass the scheduler. A regular system call
// on an otherwise idle process wakes the runtime's monitor thread, which adds
// 0.8 context switches and about 30% of CPU time to an unbatched exchange.
// Unlike read and write, they also bypass the kernel's layer for files.

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return callRaw(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return callRaw(unix.SYS_SENDTO, descriptor, buffer, unix.MSG_NOSIGNAL)
}

func callRaw(number, descriptor uintptr, buffer []byte, flags uintptr) (int, error) {
	count, _, errno := syscall.RawSyscall6(
		number,
		descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)),
		flags, 0, 0,
	)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
