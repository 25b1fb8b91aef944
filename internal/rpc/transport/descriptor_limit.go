//go:build unix

package transport

import (
	"math"
	"syscall"
)

// GetDescriptorLimit returns the current limit on the file descriptors of this process.
func GetDescriptorLimit() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}
