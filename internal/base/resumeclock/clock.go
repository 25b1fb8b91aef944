// Package resumeclock bounds the span times that a region has had since its first recovery, without a wall clock.
//
// Each node has a Clock. A recovery raises those of most nodes to the time at which its spans resume, and gossip
// spreads the maximum. A Clock runs faster than span time, by the monotonic clock. It therefore exceeds the time
// of a lost cell if any node has run beside that cell, even without a connection to it.
package resumeclock

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

const (
	// The interval between two writes of the file grows with the time since the last large raise, so
	// that a crash loses at most about a fifth of it.
	minSaveInterval = time.Second
	maxSaveInterval = 10 * time.Minute
	encodedSize     = 8
)

// Clock is safe for concurrent use.
type Clock struct {
	// raised has a value if the file must be written at once.
	raised chan struct{}

	mutex sync.Mutex
	// base is the time at baseTime, or 0 before the first Raise.
	base     time.Duration
	baseTime time.Time
}

// New returns a Clock that stays at 0 until it is raised.
func New() *Clock { return &Clock{raised: make(chan struct{}, 1)} }

// Open returns the Clock that Persist has stored in file. Other nodes replace the time of an unreadable file.
func Open(file atomicfile.ChecksummedFile, logger *slog.Logger) *Clock {
	c := New()
	content, err := file.ReadContent()
	if err == nil && len(content) == encodedSize {
		c.Raise(time.Duration(binary.BigEndian.Uint64(content)))
	} else if !errors.Is(err, os.ErrNotExist) {
		logger.Warn("ignoring an unreadable resume clock", "size", len(content), "error", err)
	}
	return c
}

// ReadTime returns a time that exceeds every argument of Raise by 1.5 times the running time since. That rate
// covers the loss in a crash, and stays below the rate of the resume times that correct wall clocks give.
func (c *Clock) ReadTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readTimeLocked()
}

func (c *Clock) readTimeLocked() time.Duration {
	if c.base == 0 {
		return 0
	}
	elapsed := time.Since(c.baseTime)
	return c.base + elapsed + elapsed/2
}

// Raise sets the clock to spanTime, unless it is already later.
func (c *Clock) Raise(spanTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.readTimeLocked()
	if spanTime <= current {
		return
	}
	c.base, c.baseTime = spanTime, time.Now()
	if spanTime-current > minSaveInterval {
		select {
		case c.raised <- struct{}{}:
		default:
		}
	}
}

// Persist stores the time in file, from the first Raise until ctx ends.
func (c *Clock) Persist(ctx context.Context, file atomicfile.ChecksummedFile, logger *slog.Logger) {
	var due <-chan time.Time
	for interval := minSaveInterval; ; due = time.After(interval) {
		select {
		case <-ctx.Done():
			return
		case <-c.raised:
			interval = minSaveInterval
		case <-due:
			interval = min(interval+interval/4, maxSaveInterval)
		}
		if err := file.WriteContent(binary.BigEndian.AppendUint64(nil, uint64(c.ReadTime()))); err != nil {
			logger.Error("failed to persist the resume clock", "error", err)
		}
	}
}
