package storage

import (
	"errors"
	"math/bits"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readFromPageCache reports whether it has filled buffer. It does not wait for the disk.
func readFromPageCache(file vfs.File, buffer []byte, offset int64) bool {
	count, err := unix.Preadv2(int(file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EOPNOTSUPP) && isInMemory(file) {
		count, err = unix.Pread(int(file.Fd()), buffer, offset)
	}
	return err == nil && count == len(buffer)
}

// isInMemory reports whether file is in a tmpfs, which has no disk, and yet refuses RWF_NOWAIT.
func isInMemory(file vfs.File) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.TMPFS_MAGIC
}

// readFromDisk reports whether it has filled buffer. It releases the caller's Go processor at once. An
// ordinary system call keeps it for up to 20 ms, so a node could wait for only one read per processor.
func readFromDisk(file vfs.File, buffer []byte, offset int64) bool {
	var pinner runtime.Pinner
	pinner.Pin(unsafe.SliceData(buffer))
	defer pinner.Unpin()
	address, size := uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer))
	// A 32-bit system passes the offset in two arguments.
	return bits.UintSize == 64 && callBlocking(unix.SYS_PREAD64, file.Fd(), address, size, uintptr(offset)) == size
}

//go:nosplit
//go:norace
func callBlocking(number, first, second, third, fourth uintptr) (result uintptr) {
	enterBlockingSyscall()
	result, _, _ = syscall.RawSyscall6(number, first, second, third, fourth, 0, 0)
	exitSyscall()
	return result
}

// The Go runtime promises to keep these two functions; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
