//go:build !linux

package offheap

// Allocate returns zeroed memory of the Go heap.
func Allocate(size int) (memory []byte, free func()) { return make([]byte, size), func() {} }

// Populate does nothing.
func Populate([]byte) {}

// RequestHugePages does nothing.
func RequestHugePages([]byte) {}
