package rangecache

import (
	"bytes"
	"sync"

	"github.com/RaduBerinde/btreemap"

	"github.com/vokara/cellindex/internal/base/kv"
)

const (
	treeDegree = 16
	// segmentOverhead is the memory of a segment without its bounds, rows and writes.
	segmentOverhead = 256
	// maxRunSize bounds the linear search of a seek, and the copy that follows a write.
	maxRunSize = 24 << 10
	// A segment loses its rows once its unread writes exceed them by maxExcessWriteSize,
	// or once insertions have grown them to maxGrownRunSize.
	maxExcessWriteSize = 1 << 10
	maxGrownRunSize    = 2 * maxRunSize
)

// run holds every key in bounds, sorted. It is immutable.
type run struct {
	bounds kv.Range
	rows   rows
}

// segment is a cached run.
type segment struct {
	tree *segmentTree
	run
	// writes holds the changes to rows, oldest first. The next read merges them.
	writes  rows
	version uint64
	wasRead bool
}

func (s *segment) setContents(sorted, writes rows) {
	if growth := cap(sorted) + cap(writes) - cap(s.rows) - cap(s.writes); growth != 0 {
		s.tree.cache.size.Add(int64(growth))
	}
	s.rows, s.writes = sorted, writes
}

func (s *segment) mergeWrites() {
	if len(s.writes) > 0 {
		s.setContents(s.rows.applyWrites(s.writes), nil)
	}
}

func (s *segment) removeIfUnread() bool {
	s.tree.mutex.Lock()
	defer s.tree.mutex.Unlock()
	if s.wasRead {
		s.wasRead = false
		return false
	}
	if s.tree.findContaining(s.bounds.Start) == s {
		s.tree.remove(s)
	}
	return true
}

// segmentTree holds disjoint segments. Its methods require that the caller holds mutex.
type segmentTree struct {
	cache *Cache
	mutex *sync.Mutex
	byEnd *btreemap.BTreeMap[[]byte, *segment]
}

// freeNodes is shared, because a list for each tree would exceed the size of a small one.
var freeNodes = btreemap.NewFreeList[[]byte, *segment](btreemap.DefaultFreeListSize)

func newSegmentTree(cache *Cache, mutex *sync.Mutex) segmentTree {
	return segmentTree{cache, mutex, btreemap.NewWithFreeList(treeDegree, bytes.Compare, freeNodes)}
}

// deliverWrite may get a write again, if all later ones follow it again too.
func (t *segmentTree) deliverWrite(write *loggedWrite) {
	var written row
	write.encoded.decodeFirst(&written)
	found := t.findContaining(written.key)
	if found == nil || write.version < found.version {
		return
	}
	found.version = write.version
	found.setContents(found.rows, append(found.writes, write.encoded...))
	if len(found.writes) > len(found.rows)+maxExcessWriteSize || len(found.rows) > maxGrownRunSize {
		t.truncateAtFirstKey(found)
	}
}

// truncateAtFirstKey keeps the empty start of a segment, which in the store can hold
// any number of tombstones.
func (t *segmentTree) truncateAtFirstKey(truncated *segment) {
	truncated.mergeWrites()
	if len(truncated.rows) == 0 {
		return
	}
	var first row
	truncated.rows.decodeFirst(&first)
	t.remove(truncated)
	empty := kv.Range{Start: truncated.bounds.Start, End: bytes.Clone(first.key)}
	t.insertIfDisjoint(run{bounds: empty}, truncated.version)
}

// consolidate merges the writes of current, and joins it with its successors while they are
// all empty. A scan after a mass deletion then does not visit every segment that once had
// keys. The result contains the bounds of current.
func (t *segmentTree) consolidate(current *segment) *segment {
	current.mergeWrites()
	for len(current.rows) == 0 {
		next := t.findContaining(current.bounds.End)
		if next == nil {
			break
		}
		next.mergeWrites()
		if len(next.rows) > 0 {
			break
		}
		t.remove(current)
		next.bounds.Start, next.version = current.bounds.Start, max(next.version, current.version)
		current = next
	}
	return current
}

func (t *segmentTree) insertIfDisjoint(added run, version uint64) {
	next := t.findFirstEndingAfter(added.bounds.Start)
	if added.bounds.IsEmpty() || (next != nil && bytes.Compare(next.bounds.Start, added.bounds.End) < 0) {
		return
	}
	inserted := &segment{tree: t, run: run{bounds: added.bounds}, version: version}
	inserted.setContents(added.rows, nil)
	t.byEnd.ReplaceOrInsert(added.bounds.End, inserted)
	t.cache.addEntry(inserted, segmentOverhead+len(added.bounds.Start)+len(added.bounds.End))
}

func (t *segmentTree) remove(removed *segment) {
	t.byEnd.Delete(removed.bounds.End)
	removed.setContents(nil, nil)
}

func (t *segmentTree) removeAll() {
	for _, first, found := t.byEnd.Min(); found; _, first, found = t.byEnd.Min() {
		t.remove(first)
	}
}

func (t *segmentTree) findContaining(key []byte) *segment {
	if found := t.findFirstEndingAfter(key); found != nil && bytes.Compare(found.bounds.Start, key) <= 0 {
		return found
	}
	return nil
}

func (t *segmentTree) findFirstEndingAfter(key []byte) (first *segment) {
	t.byEnd.AscendFunc(btreemap.GT(key), btreemap.Max[[]byte](), func(_ []byte, found *segment) bool {
		first = found
		return false
	})
	return first
}
