package rangecache

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	// A cached scan saves about as much as writesPerScan writes spend on searching a large partition.
	writesPerScan = 8
	// maxCredit bounds Partition.credit on both sides, so that its sign follows the recent workload.
	maxCredit = 4096
	// A partition of cheapSegmentCount segments is searched within the CPU's caches.
	cheapSegmentCount = 24
)

// missHistory remembers about as many recent misses as the cache holds runs.
type missHistory struct {
	seed   maphash.Seed
	hashes []atomic.Uint64
}

func newMissHistory(cacheSize int64) missHistory {
	const minSlotCount = 256
	return missHistory{maphash.MakeSeed(), make([]atomic.Uint64, max(minSlotCount, cacheSize/maxRunSize))}
}

// admitsScan reports whether to cache a scan that has missed at key. A nearly
// full cache admits only a repeated miss, so that a single pass over a large
// bucket neither pays for copies nor evicts the ranges that are read again.
func (c *Cache) admitsScan(key []byte) bool {
	if c.size.Load() < c.maxSize-c.maxSize/16 {
		return true
	}
	hash := maphash.Bytes(c.misses.seed, key)
	return c.misses.hashes[hash%uint64(len(c.misses.hashes))].Swap(hash) == hash
}

func (p *Partition) creditScan() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.credit = min(p.credit+writesPerScan, maxCredit)
}

// debitWriteLocked shrinks a partition whose writes cost more than its scans save.
func (p *Partition) debitWriteLocked() {
	if p.credit > -maxCredit {
		p.credit--
	} else if p.segments.Len() > cheapSegmentCount {
		_, first, _ := p.segments.Min()
		p.removeLocked(first)
	}
}

func (p *Partition) mayGrow() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.credit >= 0 || p.segments.Len() < cheapSegmentCount
}
