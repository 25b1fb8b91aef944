package memtable

import (
	"bytes"

	"github.com/vokara/cellindex/internal/base/kv"
)

// Cursor visits the last write of each key of a Snapshot within bounds, in key order. It omits the
// writes that a range deletion hides.
type Cursor struct {
	// State is Unwritten before the first seek and after the last key.
	State      State
	Key, Value []byte

	snapshot  *Snapshot
	end       []byte
	deletions deletions
	// remaining holds the part of each of runs that follows Key.
	runs, remaining []run
}

// Open retains snapshot and bounds. It calls prepareToBlock before it sorts many keys.
func (c *Cursor) Open(snapshot *Snapshot, bounds kv.Range, prepareToBlock func()) {
	*c = Cursor{snapshot: snapshot, end: bounds.End}
	if snapshot.table == nil || bounds.IsEmpty() {
		return
	}
	c.deletions, _ = snapshot.deletions.selectOverlapping(bounds)
	lastKeyspace := kv.GetKeyspace(bounds.End)
	if len(bounds.End) == 1 && lastKeyspace > 0 {
		lastKeyspace--
	}
	for keyspace := kv.GetKeyspace(bounds.Start); keyspace <= lastKeyspace; keyspace++ {
		c.runs = snapshot.table.appendRuns(c.runs, keyspace, prepareToBlock)
	}
}

// HasRangeDeletions reports whether FindDeletionEnd can return a key.
func (c *Cursor) HasRangeDeletions() bool { return len(c.deletions) > 0 }

// FindDeletionEnd returns the end of a deleted range that contains key, or nil. key must be within the bounds.
func (c *Cursor) FindDeletionEnd(key []byte) []byte {
	if deleted := c.deletions.findCovering(key); deleted != nil {
		return deleted.End
	}
	return nil
}

// SeekGE moves to the first write at or after key, which must not precede the bounds.
func (c *Cursor) SeekGE(key []byte) {
	isFirstSeek := c.remaining == nil
	if c.remaining = append(c.remaining[:0], c.runs...); len(c.runs) > 0 {
		arena := &c.snapshot.table.arena
		arena.seekRuns(c.remaining, key)
		if isFirstSeek { // A scan with further seeks reads few keys after each.
			arena.prefetchFirstRecords(c.remaining, c.end)
		}
	}
	c.Next()
}

// Next moves to the following write.
func (c *Cursor) Next() {
	for c.State = Unwritten; c.State == Unwritten; {
		record := c.takeFirstRecord()
		if record == 0 {
			return
		}
		if c.Key = c.snapshot.table.arena.getKey(record); bytes.Compare(c.Key, c.end) >= 0 {
			c.remaining = c.remaining[:0]
			return
		}
		c.Value, c.State = c.snapshot.readRecord(record, c.deletions.findCovering(c.Key))
	}
}

// takeFirstRecord returns 0 if no entry remains.
func (c *Cursor) takeFirstRecord() address {
	var first *run
	for i, entries := range c.remaining {
		if len(entries) > 0 && (first == nil || c.snapshot.table.arena.compareEntries(&entries[0], &(*first)[0]) < 0) {
			first = &c.remaining[i]
		}
	}
	if first == nil {
		return 0
	}
	record := (*first)[0].record
	*first = (*first)[1:]
	return record
}
