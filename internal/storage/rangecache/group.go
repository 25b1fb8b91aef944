package rangecache

import (
	"bytes"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
)

const (
	// The overheads are the memory of an empty group, and of a loggedWrite without its row.
	groupOverhead       = 512
	loggedWriteOverhead = 64
	// maxUndeliveredSize is the size of logged writes at which the writer delivers them.
	maxUndeliveredSize = 8 << 10
	// maxUnreadWriteCount is the number of writes without a scan after which a group is removed.
	maxUnreadWriteCount = 1 << 18
)

// loggedWrite is an element of a list in order of version. A scan that retains one can
// therefore find every later write, however long it takes.
type loggedWrite struct {
	next    *loggedWrite
	version uint64
	encoded rows
}

func (w *loggedWrite) getSize() int { return loggedWriteOverhead + len(w.encoded) }

// group caches the ranges below one prefix. A write is only logged. The next scan delivers
// it to its segment, while that scan has the tree of segments in the CPU's caches anyway.
//
// Invariant: the writes that follow lastDelivered include all with a higher version than
// that. The rows of a segment, with its own writes and then the undelivered ones up to a
// version applied, are the contents of its bounds at that version, from the segment's version on.
type group struct {
	partition *Partition
	prefix    groupPrefix

	mutex                     sync.Mutex
	segments                  segmentTree
	lastDelivered, lastLogged *loggedWrite
	undeliveredSize           int
	unreadWriteCount          int
	wasRead                   bool
	// isClosed means that the group gets no more writes.
	isClosed bool
}

// newGroup returns a group that will get every write after version.
func newGroup(partition *Partition, prefix groupPrefix, version uint64) *group {
	start := &loggedWrite{version: version}
	g := &group{partition: partition, prefix: prefix, lastDelivered: start, lastLogged: start}
	g.segments = newSegmentTree(partition.cache, &g.mutex)
	partition.cache.addEntry(g, groupOverhead)
	return g
}

func (g *group) logWrite(write row, version uint64) (unreadWriteCount int) {
	encoded := make(rows, 0, rowHeaderSize+len(write.key)+len(write.value))
	logged := &loggedWrite{version: version, encoded: appendRow(encoded, write)}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return 0
	}
	if g.undeliveredSize > maxUndeliveredSize {
		g.deliverWritesLocked(version - 1)
	}
	g.lastLogged.next = logged
	g.lastLogged = logged
	g.addUndeliveredSizeLocked(logged.getSize())
	g.unreadWriteCount++
	return g.unreadWriteCount
}

func (g *group) addUndeliveredSizeLocked(size int) {
	g.undeliveredSize += size
	g.partition.cache.size.Add(int64(size))
}

func (g *group) deliverWritesLocked(lastVersion uint64) {
	for write := g.lastDelivered.next; write != nil && write.version <= lastVersion; write = write.next {
		g.segments.deliverWrite(write)
		g.addUndeliveredSizeLocked(-write.getSize())
		g.lastDelivered = write
	}
}

// findRun returns the run that contains bounds.Start at version. If there is none, the
// result has no rows, and its bounds are the part of bounds to read from the store.
func (g *group) findRun(bounds kv.Range, version uint64) (_ run, isCached bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.wasRead, g.unreadWriteCount = true, 0
	g.deliverWritesLocked(version)
	found := g.segments.findFirstEndingAfter(bounds.Start)
	if found == nil {
		return run{bounds: bounds}, false
	}
	uncached := kv.Range{Start: bounds.Start, End: found.bounds.Start}
	if bytes.Compare(found.bounds.Start, bounds.Start) <= 0 {
		found = g.segments.consolidate(found)
		found.wasRead = true
		if found.version <= version {
			return found.run, true
		}
		uncached.End = found.bounds.End
	}
	return run{bounds: bounds.Intersect(uncached)}, false
}

// findLogPosition returns an element that precedes every write after version, or nil.
func (g *group) findLogPosition(version uint64) *loggedWrite {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.lastDelivered.version > version {
		return nil
	}
	return g.lastDelivered
}

// addRuns offers runs that the store holds at version, for which findLogPosition returned position.
func (g *group) addRuns(runs []run, version uint64, position *loggedWrite) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return
	}
	for _, offered := range runs {
		g.segments.insertIfDisjoint(offered, version)
	}
	for position != g.lastDelivered {
		position = position.next
		g.segments.deliverWrite(position)
	}
}

func (g *group) removeIfUnread() bool {
	g.mutex.Lock()
	wasRead := g.wasRead
	g.wasRead = false
	g.mutex.Unlock()
	if !wasRead {
		g.partition.removeGroup(g)
	}
	return !wasRead
}

func (g *group) close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosed, g.lastDelivered = true, g.lastLogged
	g.addUndeliveredSizeLocked(-g.undeliveredSize)
	g.segments.removeAll()
}
