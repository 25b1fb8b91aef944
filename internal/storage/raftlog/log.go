// Package raftlog stores the Raft log and hard state of one replica.
//
// The log is a sequence of segment files that are filled with zeros in advance
// or recycled, because a sync that allocates no blocks is several times faster.
// Everything appended between two syncs forms one checksummed record, which a
// crash keeps or loses as a whole. No write touches the only copy of an earlier record.
//
// At most one record is unsynced, so an invalid record that is followed by a
// valid one is corruption and not a torn write. A syncMarker extends that test to
// the last record.
//
// One goroutine at a time may call Append, Sync, Reset, Truncate and Close, and
// only Close after an error. The other methods are safe for concurrent use and
// see synced state. Of those, only Entries waits for I/O.
package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// maxIdleBufferSize bounds the memory that a log keeps after a large record.
const maxIdleBufferSize = 256 << 10

// Log is an open log.
type Log struct {
	fs        vfs.FS
	directory string

	// record is the next record: space for its header, then the unsynced operations.
	record []byte
	// slot is the buffer in which a tail slot is encoded.
	slot   []byte
	spares sparePool
	marker syncMarker
	// rotationTime is when the last segment became full.
	rotationTime time.Time

	// filesMu is read-locked during reads of segment files, and locked to close one.
	filesMu sync.RWMutex
	// mu guards index, segments and their extents. It is never held during I/O. The
	// writer reads those fields without it.
	mu    sync.RWMutex
	index logIndex
	// segments have consecutive sequence numbers. Records go to the last.
	segments []*segment
}

// Append buffers state, unless it is nil, and entries, which replace those with
// the same or a later index.
func (l *Log) Append(state *raftpb.HardState, entries []*raftpb.Entry) {
	for _, entry := range entries {
		// The spare blocks take the hard state and the padding, which would otherwise copy a large record again.
		l.record = slices.Grow(l.record, len(entry.Data)+2*blockSize)
		l.record = newEntryOperation(entry).appendTo(l.record)
	}
	if state != nil {
		numbers := [3]uint64{state.GetTerm(), state.GetVote(), state.GetCommit()}
		l.record = operation{kind: operationHardState, numbers: numbers}.appendTo(l.record)
	}
}

// Reset durably discards all entries, so that the next one follows (index, term).
func (l *Log) Reset(index, term uint64) error {
	l.record = operation{kind: operationReset, numbers: [3]uint64{index, term}}.appendTo(l.record)
	return l.Sync()
}

// Sync atomically makes all appended state durable.
func (l *Log) Sync() error {
	if len(l.record) == recordHeaderSize {
		return nil
	}
	active, err := l.prepareActiveSegment()
	if err != nil {
		return err
	}
	l.enableDirectIO(active)
	return l.finishSync(active, l.syncRecord(active))
}

// finishSync follows the attempt to add a record to active, whose result was err.
func (l *Log) finishSync(active *segment, err error) error {
	if err == nil {
		err = l.marker.recordSize(active)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", l.getSegmentPath(active.sequence), err)
	}
	return nil
}

// syncRecord makes l.record durable in active, and then visible.
func (l *Log) syncRecord(active *segment) error {
	write := l.prepareWrite(active)
	if err := active.writeDurably(write.offset, write.parts[:]...); err != nil {
		return err
	}
	return l.publishRecord(active, write.tail)
}

// publishRecord makes the durable l.record visible.
func (l *Log) publishRecord(active *segment, tail []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	active.tail = tail
	return l.applyRecordLocked(active)
}

// applyRecordLocked adds l.record to the records of target, and empties it.
func (l *Log) applyRecordLocked(target *segment) error {
	target.size += int64(len(l.record))
	err := l.index.applyRecord(l.record[recordHeaderSize:], target.sequence, target.size)
	l.record = l.record[:recordHeaderSize]
	if cap(l.record) > maxIdleBufferSize {
		l.record = make([]byte, recordHeaderSize)
	}
	return err
}

// Truncate discards the entries up to index, and frees a few of the segments that
// hold no other; later calls free the rest. Some discarded entries can reappear
// when the log is opened again.
func (l *Log) Truncate(index uint64) error {
	l.mu.Lock()
	l.index.truncate(min(max(index, l.index.baseIndex), l.index.lastIndex()))
	l.mu.Unlock()

	for i := 0; i < maxFreedCount && len(l.segments) > 1 && l.segments[1].header.LastIndex <= l.index.baseIndex; i++ {
		oldest := l.segments[0]
		l.filesMu.Lock()
		l.mu.Lock()
		l.segments = l.segments[1:]
		l.mu.Unlock()
		l.filesMu.Unlock()
		if err := errors.Join(oldest.close(), l.recycleSegment(oldest)); err != nil {
			return fmt.Errorf("free %s: %w", l.getSegmentPath(oldest.sequence), err)
		}
	}
	return l.removeExcessSpare()
}

// Close closes the files without syncing.
func (l *Log) Close() error {
	_ = l.spares.awaitPreparation() // A spare holds no data.
	l.filesMu.Lock()
	defer l.filesMu.Unlock()
	var errs []error
	if l.marker.file != nil {
		errs = append(errs, l.marker.file.Close())
	}
	for _, segment := range l.segments {
		errs = append(errs, segment.close())
	}
	return errors.Join(errs...)
}
