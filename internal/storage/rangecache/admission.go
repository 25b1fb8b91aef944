package rangecache

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	// searchesPerScan searches of a large partition cost about as much as one scan of the store.
	searchesPerScan = 32
	maxSearchCredit = 1 << 16
	// A partition of cheapSegmentCount segments is searched within the CPU's caches.
	cheapSegmentCount = 128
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

// earnSearchCreditLocked is called for each run that is read or added.
func (p *Partition) earnSearchCreditLocked() {
	p.searchCredit = min(p.searchCredit+searchesPerScan, maxSearchCredit)
}

// spendSearchCreditLocked is called before the search for a write. It shrinks a
// partition whose writes cost more than its scans save.
func (p *Partition) spendSearchCreditLocked() {
	if p.searchCredit > 0 {
		p.searchCredit--
	} else if p.segments.Len() > cheapSegmentCount {
		_, first, _ := p.segments.Min()
		p.removeLocked(first)
	}
}
