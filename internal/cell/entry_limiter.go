package cell

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxPeriodicEntryCount = 2
	// After entrySlotTimeout, an entry no longer delays those of other cells.
	entrySlotTimeout = 2 * time.Second
)

// EntryLimiter limits the periodic log entries that the leaders of a node have in flight, so that a slow disk slows
// them down. Without it, those of idle cells alone can keep a disk too slow for any write. Nil has no limit.
type EntryLimiter struct{ slots *semaphore.Weighted }

// NewEntryLimiter returns a limiter that is safe for concurrent use.
func NewEntryLimiter() *EntryLimiter {
	return &EntryLimiter{semaphore.NewWeighted(maxPeriodicEntryCount)}
}

// RunEntry runs commit after the earlier ones have started and a slot is free, unless ctx ends first.
func (l *EntryLimiter) RunEntry(ctx context.Context, commit func()) {
	if l != nil {
		if l.slots.Acquire(ctx, 1) != nil {
			return
		}
		release := sync.OnceFunc(func() { l.slots.Release(1) })
		defer release()
		defer time.AfterFunc(entrySlotTimeout, release).Stop()
	}
	commit()
}
