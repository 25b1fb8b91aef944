//go:build !linux || !cgo

package storage

import (
	"context"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// populateHeap has no allocator to configure on this platform.
func populateHeap(context.Context, int64, *scheduling.Pacer) {}
