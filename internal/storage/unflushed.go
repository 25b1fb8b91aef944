package storage

import "sync/atomic"

// unflushedCounter measures the effects that were applied since the start of the
// latest finished flush. It is safe for concurrent use.
type unflushedCounter struct {
	// appliedSize counts from the opening of the store.
	appliedSize atomic.Uint64
	lastFlush   atomic.Pointer[flushMark]
}

// flushMark holds the durable part of appliedSize before and after one flush.
type flushMark struct {
	sizeBefore, sizeAfter uint64
	done                  <-chan struct{}
}

func (c *unflushedCounter) getFlushedSize() uint64 {
	mark := c.lastFlush.Load()
	if mark == nil {
		return 0
	}
	select {
	case <-mark.done:
		return mark.sizeAfter
	default:
		return mark.sizeBefore
	}
}

// getFlushUrgency reaches 1 when the next flush is half due while the last still runs.
func (c *unflushedCounter) getFlushUrgency() float64 {
	mark := c.lastFlush.Load()
	if mark == nil || c.getFlushedSize() >= mark.sizeAfter {
		return 0
	}
	return 2 * float64(c.appliedSize.Load()-mark.sizeAfter) / float64(max(mark.sizeAfter-mark.sizeBefore, 1))
}

// startFlush returns a channel that is closed once every applied entry is durable.
func (s *Store) startFlush() (<-chan struct{}, error) {
	flushedSize, appliedSize := s.unflushed.getFlushedSize(), s.unflushed.appliedSize.Load()
	done, err := s.db.AsyncFlush()
	s.unflushed.lastFlush.Store(&flushMark{flushedSize, appliedSize, done})
	return done, err
}

// UnflushedSize returns the bytes of effects that a restart would replay. It does
// not block. It ignores the flushes that Pebble starts, and so can be too high.
func (s *Store) UnflushedSize() uint64 {
	// appliedSize only grows, so reading it last keeps the difference positive.
	flushedSize := s.unflushed.getFlushedSize()
	return s.unflushed.appliedSize.Load() - flushedSize
}
