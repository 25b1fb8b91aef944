package rangecache

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/kv"
)

// GroupPrefixSize is the length of the prefix that all keys of a cached scan share. In
// the index that is a keyspace and a routing key.
const GroupPrefixSize = 17

type groupPrefix [GroupPrefixSize]byte

// Partition caches ranges of a store whose states have increasing versions. Before a
// version becomes readable, one goroutine must call BeginVersion and report its writes.
//
// Its ranges are divided into groups by prefix, so a write costs one hash lookup
// and, if its group is cached, one append.
type Partition struct {
	cache *Cache
	// scannedKeyspaces saves the lookup for a write to any other keyspace.
	scannedKeyspaces [256]atomic.Bool
	// scanCredit rises with each scan, and falls with each write to a scanned keyspace.
	scanCredit atomic.Int32

	// mutex precedes that of a group.
	mutex       sync.Mutex
	groups      map[groupPrefix]*group
	lastVersion uint64
}

// NewPartition returns an empty partition of a store at version. The ranges of an abandoned one age out.
func (c *Cache) NewPartition(version uint64) *Partition {
	return &Partition{cache: c, groups: map[groupPrefix]*group{}, lastVersion: version}
}

// BeginVersion sets the version of the following writes.
func (p *Partition) BeginVersion(version uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastVersion = version
}

// Set records that key has value.
func (p *Partition) Set(key, value []byte) { p.recordWrite(row{key: key, value: value}) }

// Delete records that key is absent.
func (p *Partition) Delete(key []byte) { p.recordWrite(row{key: key, isDeleted: true}) }

// Invalidate records that any key in bounds may change.
func (p *Partition) Invalidate(bounds kv.Range) {
	isScanned := false
	for keyspace := kv.GetKeyspace(bounds.Start); keyspace <= kv.GetKeyspace(bounds.End); keyspace++ {
		isScanned = isScanned || p.scannedKeyspaces[keyspace].Load()
	}
	if !isScanned {
		return
	}
	firstPrefix := bounds.Start[:min(len(bounds.Start), GroupPrefixSize)]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for prefix, cached := range p.groups {
		if (kv.Range{Start: firstPrefix, End: bounds.End}).Contains(prefix[:]) {
			p.removeGroupLocked(cached)
		}
	}
}

func (p *Partition) recordWrite(write row) {
	if len(write.key) < GroupPrefixSize || !p.scannedKeyspaces[kv.GetKeyspace(write.key)].Load() {
		return
	}
	p.chargeWrite()
	written := p.findGroup(write.key)
	if written == nil {
		return
	}
	unreadWriteCount := written.logWrite(write, p.lastVersion)
	if unreadWriteCount > maxUnreadWriteCount {
		p.removeGroup(written)
	}
	p.cache.evictExcess()
}

func (p *Partition) markKeyspaceScanned(key []byte) {
	if isScanned := &p.scannedKeyspaces[kv.GetKeyspace(key)]; !isScanned.Load() {
		isScanned.Store(true)
	}
}

func isWithinGroup(bounds kv.Range) bool {
	return len(bounds.Start) >= GroupPrefixSize && bytes.HasPrefix(bounds.End, bounds.Start[:GroupPrefixSize])
}

// findGroup returns nil unless the group of key is cached.
func (p *Partition) findGroup(key []byte) *group {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.groups[groupPrefix(key)]
}

func (p *Partition) findOrAddGroup(key []byte) *group {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	prefix := groupPrefix(key)
	if p.groups[prefix] == nil {
		p.markKeyspaceScanned(key)
		p.groups[prefix] = newGroup(p, prefix, p.lastVersion)
	}
	return p.groups[prefix]
}

func (p *Partition) removeGroup(removed *group) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeGroupLocked(removed)
}

func (p *Partition) removeGroupLocked(removed *group) {
	if p.groups[removed.prefix] == removed {
		delete(p.groups, removed.prefix)
		removed.close()
	}
}
