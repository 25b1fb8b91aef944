//go:build !race

package transport

import (
	"syscall"
	"unsafe"
)

// These calls cannot block, so they bypass the scheduler. A regular system call
// on an otherwise idle process wakes the runtime's monitor thread, which adds
// 0.8 context switches and about 30% of CPU time to an unbatched exchange.

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return callRaw(syscall.SYS_READ, descriptor, buffer)
}

func writeNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return callRaw(syscall.SYS_WRITE, descriptor, buffer)
}

func callRaw(number, descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(
		number,
		descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)),
	)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
