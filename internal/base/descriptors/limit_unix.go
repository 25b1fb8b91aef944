//go:build unix

package descriptors

import (
	"math"

	"golang.org/x/sys/unix"
)

func getProcessLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}
