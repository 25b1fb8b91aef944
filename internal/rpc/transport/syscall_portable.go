//go:build unix && (!linux || race)

package transport

import (
	"syscall"
)

// The race detector needs these forms too: they tell it that a read follows its write.

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Write(int(descriptor), buffer)
}
