package rangecache

import (
	"bytes"
	"slices"
	"sync"

	"github.com/RaduBerinde/btreemap"

	"github.com/vokara/cellindex/internal/base/kv"
)

const (
	treeDegree = 16
	// segmentOverhead exceeds the memory of an empty segment, to also limit the
	// number of objects that the garbage collector marks.
	segmentOverhead = 1 << 10
	// A segment is removed once its unread writes exceed its rows by maxExcessWriteSize.
	maxExcessWriteSize = 1 << 10
)

// run holds every key in bounds, sorted. It is immutable.
type run struct {
	bounds kv.Range
	rows   rows
}

// segment is a cached run. The mutex of its partition guards it.
type segment struct {
	partition *Partition
	run
	// writes holds the changes to rows, oldest first. The next read merges them,
	// so a write only appends.
	writes  rows
	version uint64
	wasRead bool
	// fixedSize is constant, and counts until the segment leaves Cache.queue.
	fixedSize int64
}

func (s *segment) setContents(sorted, writes rows) {
	if growth := cap(sorted) + cap(writes) - cap(s.rows) - cap(s.writes); growth != 0 {
		s.partition.cache.size.Add(int64(growth))
	}
	s.rows, s.writes = sorted, writes
}

// Partition caches ranges of a store whose states have increasing versions. The
// store must report each write before its version becomes readable.
//
// Invariant: segments are disjoint, and the rows of each, with its writes
// applied, are the contents of its bounds at every readable version from its
// version on. recordWrite and Invalidate maintain it, and addRuns refuses a run
// that a write has overtaken.
type Partition struct {
	cache *Cache

	mutex sync.Mutex
	// segments is ordered by the ends of their bounds.
	segments *btreemap.BTreeMap[[]byte, *segment]
	// scannedKeyspaces saves the search for a write to any other keyspace.
	scannedKeyspaces [256]bool
	recentWrites     writeLog
	// credit is what recent scans could save, less what recent writes cost, in units of one write.
	credit int
}

// NewPartition returns an empty partition. The ranges of an abandoned one age out.
func (c *Cache) NewPartition() *Partition {
	return &Partition{cache: c, segments: btreemap.New[[]byte, *segment](treeDegree, bytes.Compare)}
}

// Set records that key has value from version on.
func (p *Partition) Set(key, value []byte, version uint64) {
	p.recordWrite(row{key: key, value: value}, version)
}

// Delete records that key is absent from version on.
func (p *Partition) Delete(key []byte, version uint64) {
	p.recordWrite(row{key: key, isDeleted: true}, version)
}

// Invalidate records that any key in bounds may change at version.
func (p *Partition) Invalidate(bounds kv.Range, version uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recentWrites.addWrite(version, bounds.Start, bounds.End)
	for found := p.findOverlapLocked(bounds); found != nil; found = p.findOverlapLocked(bounds) {
		p.removeLocked(found)
	}
}

func (p *Partition) recordWrite(write row, version uint64) {
	defer p.cache.evictExcess()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recentWrites.addWrite(version, write.key, nil)
	if !p.scannedKeyspaces[kv.GetKeyspace(write.key)] {
		return
	}
	p.debitWriteLocked()
	switch found := p.findContainingLocked(write.key); {
	case found == nil:
	case len(found.writes) > len(found.rows)+maxExcessWriteSize:
		p.removeLocked(found)
	default:
		found.version = version
		found.setContents(found.rows, appendRow(found.writes, write))
	}
}

// findRun returns the run that contains key at version, if it is cached.
func (p *Partition) findRun(key []byte, version uint64) (_ run, isCached bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	found := p.findContainingLocked(key)
	if found == nil {
		return run{}, false
	}
	found = p.consolidateLocked(found)
	found.wasRead = true
	return found.run, found.version <= version
}

// consolidateLocked merges the writes of current. While that leaves it empty, it
// is joined with an adjacent successor, so that a listing after a mass deletion does
// not visit every segment that once had keys. The result contains current's bounds.
func (p *Partition) consolidateLocked(current *segment) *segment {
	for {
		if len(current.writes) > 0 {
			current.setContents(current.rows.applyWrites(current.writes), nil)
		}
		if len(current.rows) > 0 {
			return current
		}
		next := p.findContainingLocked(current.bounds.End)
		if next == nil {
			return current
		}
		p.removeLocked(current)
		next.bounds.Start, next.version = current.bounds.Start, max(next.version, current.version)
		current = next
	}
}

// addRuns offers runs within bounds that the store holds at version.
func (p *Partition) addRuns(runs []run, bounds kv.Range, version uint64) {
	defer p.cache.evictExcess()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	changes := p.recentWrites.findChanges(bounds, version)
	for _, offered := range runs {
		if !slices.ContainsFunc(changes, func(changed kv.Range) bool { return !changed.Intersect(offered.bounds).IsEmpty() }) {
			p.insertLocked(offered, version)
		}
	}
}

// insertLocked replaces the segments that lie within added, and ends added at
// the first one that does not.
func (p *Partition) insertLocked(added run, version uint64) {
	for found := p.findOverlapLocked(added.bounds); found != nil; found = p.findOverlapLocked(added.bounds) {
		switch {
		case found.bounds.Contains(added.bounds.Start):
			return
		case bytes.Compare(found.bounds.End, added.bounds.End) <= 0:
			p.removeLocked(found)
		default:
			before, _ := added.rows.splitAt(found.bounds.Start)
			added.rows, added.bounds.End = slices.Clone(before), found.bounds.Start
		}
	}
	inserted := &segment{partition: p, run: run{bounds: added.bounds}, version: version}
	inserted.fixedSize = int64(segmentOverhead + len(added.bounds.Start) + len(added.bounds.End))
	inserted.setContents(added.rows, nil)
	p.segments.ReplaceOrInsert(added.bounds.End, inserted)
	for keyspace := kv.GetKeyspace(added.bounds.Start); keyspace <= kv.GetKeyspace(added.bounds.End); keyspace++ {
		p.scannedKeyspaces[keyspace] = true
	}
	p.cache.size.Add(inserted.fixedSize)
	p.cache.enqueueSegment(inserted)
}

// removeIfUnread reports whether candidate has had no read since the last call, and is now removed.
func (p *Partition) removeIfUnread(candidate *segment) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if candidate.wasRead {
		candidate.wasRead = false
		return false
	}
	if p.findContainingLocked(candidate.bounds.Start) == candidate {
		p.removeLocked(candidate)
	}
	return true
}

func (p *Partition) removeLocked(removed *segment) {
	p.segments.Delete(removed.bounds.End)
	removed.setContents(nil, nil)
}

func (p *Partition) findContainingLocked(key []byte) *segment {
	if found := p.findFirstEndingAfterLocked(key); found != nil && bytes.Compare(found.bounds.Start, key) <= 0 {
		return found
	}
	return nil
}

// findOverlapLocked returns the first segment that overlaps bounds, or nil.
func (p *Partition) findOverlapLocked(bounds kv.Range) *segment {
	if found := p.findFirstEndingAfterLocked(bounds.Start); found != nil && bytes.Compare(found.bounds.Start, bounds.End) < 0 {
		return found
	}
	return nil
}

func (p *Partition) findFirstEndingAfterLocked(key []byte) (first *segment) {
	p.segments.AscendFunc(btreemap.GT(key), btreemap.Max[[]byte](), func(_ []byte, found *segment) bool {
		first = found
		return false
	})
	return first
}
