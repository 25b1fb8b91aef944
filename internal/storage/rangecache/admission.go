package rangecache

// This file decides which scans use the cache. A cached range saves an ordinary page about what
// writesPerScan writes to its group cost. See journal/direct-scans.md.

import (
	"hash/maphash"

	"github.com/vokara/cellindex/internal/base/kv"
)

const (
	writesPerScan = 8
	// maxScanCredit exceeds the writes of a typical log entry by far, so that bursts do not change the decision.
	maxScanCredit = 4096
)

// AdmitScan counts a scan of bounds, and reports whether it should use NewIterator instead of the store's
// iterator. That holds while the store has few writes per scan, and after RecordCostlyScan.
func (p *Partition) AdmitScan(bounds kv.Range) bool {
	p.markKeyspaceScanned(bounds.Start)
	credit := p.scanCredit.Load()
	if credit < maxScanCredit {
		p.scanCredit.Add(writesPerScan)
	}
	hash := p.cache.hashBounds(bounds)
	return credit > maxScanCredit/2 || p.cache.costlyBounds.locateSlot(hash).Load() == hash
}

// RecordCostlyScan reports that a scan of bounds from start on, which AdmitScan had refused, took many
// seeks or crossed many tombstones.
func (p *Partition) RecordCostlyScan(bounds kv.Range, start []byte) {
	hash := p.cache.hashBounds(bounds)
	p.cache.costlyBounds.locateSlot(hash).Store(hash)
	p.cache.recordMiss(start)
}

func (p *Partition) chargeWrite() {
	if p.scanCredit.Load() > 0 {
		p.scanCredit.Add(-1)
	}
}

func (c *Cache) hashBounds(bounds kv.Range) uint64 {
	return maphash.Bytes(c.seed, bounds.Start) + 3*maphash.Bytes(c.seed, bounds.End)
}
