//go:build unix

package transport

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"
)

const (
	// 1/descriptorReserveDivisor of the file descriptors is reserved for files and outgoing connections.
	descriptorReserveDivisor = 16
	maxDescriptorReserve     = 1024
)

// isNearDescriptorLimit reports whether fewer file descriptors than the reserve are free. It counts them from the
// limit downward. The kernel allocates the lowest free number, so one poll usually finds enough.
func isNearDescriptorLimit() bool {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	end := int(min(limit.Cur, math.MaxInt32))
	missingCount := min(end/descriptorReserveDivisor, maxDescriptorReserve)
	batch := make([]unix.PollFd, missingCount)
	for ; end > 0 && missingCount > 0; end -= len(batch) {
		for i := range batch {
			batch[i] = unix.PollFd{Fd: int32(end - 1 - i)} // poll ignores a negative number.
		}
		// EINTR implies that no entry has a result.
		if _, err := unix.Poll(batch, 0); err != nil && !errors.Is(err, unix.EINTR) {
			return false
		}
		for _, entry := range batch {
			if entry.Revents&unix.POLLNVAL != 0 {
				missingCount--
			}
		}
	}
	return missingCount > 0
}
