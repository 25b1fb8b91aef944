// Package rangecache caches the complete contents of key ranges that are scanned repeatedly.
//
// A scan of the LSM tree seeks in a memtable and in every level, merges them, and
// steps over overwritten values and tombstones. A cached range is one contiguous
// buffer of live keys, which writes update instead of invalidating it. The ranges of
// all stores of a node share one Cache, and a Partition keeps one store's ranges
// consistent with its writes. Both are safe for concurrent use.
package rangecache

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const (
	// The cache remembers about as many misses as it holds ranges of typicalRangeSize.
	typicalRangeSize = 8 << 10
	minMissSlotCount = 256
)

// Cache limits the memory of its partitions with the CLOCK algorithm.
type Cache struct {
	maxSize int64
	size    atomic.Int64

	seed       maphash.Seed
	missHashes hashSet
	// costlyBounds holds the bounds of scans that took many seeks, or crossed many tombstones.
	costlyBounds hashSet

	// mutex is never held while locking a Partition or a group.
	mutex sync.Mutex
	// queue holds every entry that counts toward size, oldest first.
	queue []queuedEntry
}

// entry is a group or a segment.
type entry interface {
	// removeIfUnread reports whether the entry has had no read since the last call, and is now removed.
	removeIfUnread() bool
}

type queuedEntry struct {
	entry
	// fixedSize is the memory that the queue retains also after the entry's removal.
	fixedSize int64
}

// New returns a cache that holds about maxSize bytes of the Go heap.
func New(maxSize int64) *Cache {
	slotCount := max(minMissSlotCount, maxSize/typicalRangeSize)
	return &Cache{
		maxSize:      maxSize,
		seed:         maphash.MakeSeed(),
		missHashes:   make(hashSet, slotCount),
		costlyBounds: make(hashSet, slotCount),
	}
}

// hashSet is direct-mapped, so an addition may displace another element.
type hashSet []atomic.Uint64

func (s hashSet) locateSlot(hash uint64) *atomic.Uint64 { return &s[hash%uint64(len(s))] }

// recordMiss reports whether a recent scan has missed at key too. Only then is a scan
// cached, so one pass over a large range neither pays for copies nor evicts other ranges.
func (c *Cache) recordMiss(key []byte) (isRepeated bool) {
	hash := maphash.Bytes(c.seed, key)
	return c.missHashes.locateSlot(hash).Swap(hash) == hash
}

func (c *Cache) addEntry(added entry, fixedSize int) {
	c.size.Add(int64(fixedSize))
	c.enqueueEntry(queuedEntry{added, int64(fixedSize)})
}

func (c *Cache) enqueueEntry(newest queuedEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = append(c.queue, newest)
}

func (c *Cache) dequeueEntry() (oldest queuedEntry, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) == 0 {
		return queuedEntry{}, false
	}
	oldest, c.queue[0] = c.queue[0], queuedEntry{}
	c.queue = c.queue[1:]
	return oldest, true
}

// evictExcess requires that the caller holds no mutex.
func (c *Cache) evictExcess() {
	for c.size.Load() > c.maxSize {
		oldest, found := c.dequeueEntry()
		if !found {
			return
		}
		isRemoved := oldest.removeIfUnread()
		if isRemoved {
			c.size.Add(-oldest.fixedSize)
		} else {
			c.enqueueEntry(oldest)
		}
	}
}
