//go:build !linux || !cgo

package storage

import "context"

// populateHeap has no allocator to configure on this platform.
func (*Engine) populateHeap(context.Context, int64) {}
