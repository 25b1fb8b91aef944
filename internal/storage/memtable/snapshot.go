package memtable

import (
	"hash/maphash"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
)

// State is what a Snapshot says about a key.
type State byte

// The values of State. Older data decides an Unwritten key.
const (
	Unwritten State = iota
	Present
	Deleted
)

// Snapshot is the content of a Table at one time. Its zero value is empty. It, and the keys and values
// that it returns, are valid while the Table has a reference. It is safe for concurrent use.
type Snapshot struct {
	table *Table
	// end follows the snapshot's records.
	end       address
	deletions deletions
}

// Get returns the state of key, and its value if it is Present.
func (s *Snapshot) Get(key []byte) ([]byte, State) {
	if s.table == nil {
		return nil, Unwritten
	}
	deleted := s.deletions.findCovering(key)
	if record, _ := s.table.findKey(key, maphash.Bytes(s.table.seed, key)); record != 0 {
		if value, state := s.readRecord(record, deleted); state != Unwritten {
			return value, state
		}
	}
	if deleted != nil {
		return nil, Deleted
	}
	return nil, Unwritten
}

// QueueSlot adds the first memory that Get reads for key to queue.
func (s *Snapshot) QueueSlot(queue *prefetch.Queue, key []byte) {
	if t := s.table; t != nil {
		prefetch.AddValue(queue, &t.slots[t.locateSlot(maphash.Bytes(t.seed, key))])
	}
}

// readRecord returns Unwritten if the key has no version in s that follows deleted, which may be nil.
func (s *Snapshot) readRecord(record address, deleted *deletion) ([]byte, State) {
	version := s.table.arena.findVersion(record, s.end)
	if version == 0 || deleted != nil && version < deleted.end {
		return nil, Unwritten
	}
	return s.table.arena.getValue(version)
}

// Overlaps reports whether s has a write within bounds. It may take long.
func (s *Snapshot) Overlaps(bounds kv.Range) bool {
	var cursor Cursor
	cursor.Open(s, bounds, func() {})
	cursor.SeekGE(bounds.Start)
	return cursor.State != Unwritten || len(cursor.deletions) > 0
}

// Export passes the range deletions to writer, and then the last write of each key that they do not hide,
// in key order. It calls yield every few microseconds. The Table must get no further write.
func (s *Snapshot) Export(writer kv.Writer, yield func()) {
	for _, deleted := range s.deletions {
		writer.DeleteRange(deleted.Range)
	}
	arena := &s.table.arena
	for keyspace := range len(s.table.order.records) {
		sorted := arena.sortKeys(s.table.order.listRecords(keyspace), yield)
		for group := range slices.Chunk(sorted, prefetch.GroupSize) {
			arena.prefetchKeyRecords(group)
			arena.prefetchValues(group)
			for _, item := range group {
				s.exportRecord(writer, item.getRecord())
			}
			yield()
		}
	}
}

func (s *Snapshot) exportRecord(writer kv.Writer, record address) {
	key := s.table.arena.getKey(record)
	switch value, state := s.readRecord(record, s.deletions.findCovering(key)); state {
	case Present:
		writer.Set(key, value)
	case Deleted:
		writer.Delete(key)
	}
}
