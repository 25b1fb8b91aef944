//go:build !linux || !cgo

package storage

import "context"

// populateHeap has no allocator to configure on this platform.
func (*Engine) populateHeap(context.Context, int64) {}

// releaseFreeMemory leaves free memory to the allocator of this platform.
func releaseFreeMemory() {}
