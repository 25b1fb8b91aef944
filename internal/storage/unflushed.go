package storage

import "sync/atomic"

// unflushedCounter measures the effects that were applied since the start of the
// latest finished flush. It is safe for concurrent use.
type unflushedCounter struct {
	// appliedSize counts from the opening of the store.
	appliedSize atomic.Uint64
	lastFlush   atomic.Pointer[flushMark]
	// isAwaited is set while Apply waits for the last flush.
	isAwaited atomic.Bool
}

// flushProgress is a value of appliedSize, and the applied index at that time.
type flushProgress struct{ size, index uint64 }

// flushMark holds what is durable before and after one flush.
type flushMark struct {
	before, after flushProgress
	// nextFlushSize is about the size of the effects that make the next flush due.
	nextFlushSize uint64
	done          <-chan struct{}
}

func (m *flushMark) isDone() bool {
	select {
	case <-m.done:
		return true
	default:
		return false
	}
}

// start must precede all other calls.
func (c *unflushedCounter) start(flushedIndex uint64) {
	done := make(chan struct{})
	close(done)
	c.lastFlush.Store(&flushMark{after: flushProgress{index: flushedIndex}, done: done})
}

// recordFlush requires that the last flush is done. unusedSize is what the memtable could still have taken.
func (c *unflushedCounter) recordFlush(appliedIndex, unusedSize uint64, done <-chan struct{}) {
	before, after := c.getLastFlush().after, flushProgress{c.appliedSize.Load(), appliedIndex}
	c.lastFlush.Store(&flushMark{before, after, after.size - before.size + unusedSize, done})
}

func (c *unflushedCounter) getLastFlush() *flushMark { return c.lastFlush.Load() }

func (c *unflushedCounter) getFlushed() flushProgress {
	mark := c.getLastFlush()
	if mark.isDone() {
		return mark.after
	}
	return mark.before
}

// getFlushUrgency reaches 1 when the next flush is half due while the last still runs.
func (c *unflushedCounter) getFlushUrgency() float64 {
	mark := c.getLastFlush()
	if mark == nil || mark.isDone() {
		return 0
	}
	if c.isAwaited.Load() {
		return 1
	}
	return 2 * float64(c.appliedSize.Load()-mark.after.size) / float64(max(mark.nextFlushSize, 1))
}

// UnflushedSize returns the bytes of effects that a restart would replay. It does not block.
func (s *Store) UnflushedSize() uint64 {
	// appliedSize only grows, so reading it last keeps the difference positive.
	flushedSize := s.unflushed.getFlushed().size
	return s.unflushed.appliedSize.Load() - flushedSize
}
