// Package rangecache caches the complete contents of recently scanned key ranges.
//
// A scan of the LSM tree seeks in a memtable and in every level, merges them, and
// steps over overwritten values and tombstones. A cached range is one contiguous
// buffer of live keys. The ranges of all stores of a node share one Cache, and a
// Partition keeps one store's ranges consistent with its writes. Both are safe
// for concurrent use.
package rangecache

import (
	"sync"
	"sync/atomic"
)

// Cache limits the memory of its partitions with the CLOCK algorithm.
type Cache struct {
	maxSize int64
	size    atomic.Int64
	misses  missHistory

	// mutex is never held while locking a Partition.
	mutex sync.Mutex
	// queue holds every segment that counts toward size, oldest first.
	queue []*segment
}

// New returns a cache that holds about maxSize bytes of the Go heap.
func New(maxSize int64) *Cache { return &Cache{maxSize: maxSize, misses: newMissHistory(maxSize)} }

func (c *Cache) enqueueSegment(added *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = append(c.queue, added)
}

// dequeueSegment returns nil if the queue is empty.
func (c *Cache) dequeueSegment() (oldest *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) > 0 {
		oldest, c.queue[0] = c.queue[0], nil
		c.queue = c.queue[1:]
	}
	return oldest
}

// evictExcess requires that the caller holds no partition's mutex.
func (c *Cache) evictExcess() {
	for c.size.Load() > c.maxSize {
		oldest := c.dequeueSegment()
		if oldest == nil {
			return
		}
		if oldest.partition.removeIfUnread(oldest) {
			c.size.Add(-oldest.fixedSize)
		} else {
			c.enqueueSegment(oldest)
		}
	}
}
