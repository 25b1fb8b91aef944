// Package raftlog stores the Raft log and hard state of one replica.
//
// The log is a sequence of segment files that are filled with zeros in advance
// or recycled, because a sync that allocates no blocks is several times faster.
// Everything appended between two syncs forms one checksummed record, which a
// crash keeps or loses as a whole. No write touches the only copy of an earlier record.
//
// At most one record is unsynced, so an invalid record that is followed by a
// valid one is corruption and not a torn write. A syncMarker extends that test to
// the last record. A power loss can revert the marker, so the last record also survives the
// loss of any one block. See parity.go.
//
// A Sync waits for the duration of one sync of the disk, also when it changes the segment. See rotation.go.
//
// A log that a Journal has opened can instead commit small writes together with the node's other logs. They
// become part of its next record. See journaled.go.
//
// One goroutine at a time may call Append, Sync, RequestCommit, Reset and Close, and only Close after an
// error. One other may call Truncate meanwhile, but not during Close. The other methods are safe
// for concurrent use and see synced state. Of those, only Entries waits for I/O.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/storage/directio"
)

// maxIdleBufferSize bounds the memory that a log keeps after a large record.
const maxIdleBufferSize = 256 << 10

// Log is an open log.
type Log struct {
	fs        vfs.FS
	directory string
	// hasSavedJournal is true if Open found the result of Journal.SaveTo.
	hasSavedJournal bool
	// needsPreviousFormat may be nil. See JournalConfig.NeedsPreviousFormat.
	needsPreviousFormat func() bool

	// record is the next record: space for its header, then the journaled operations, then the unsynced ones.
	record []byte
	// isWriting is true from the start of a record's write until it has succeeded.
	isWriting bool
	// isOpen is false during Open and Close, whose records start no background work and name no stream.
	isOpen bool
	// journal and stream may be nil. link is that of the last record.
	journal *Journal
	stream  *stream
	link    journalLink
	// slot is the buffer in which a tail slot is encoded.
	slot   []byte
	spares sparePool
	marker syncMarker
	// active is the last of segments.
	active *segment
	// rotation is non-nil if the next record goes to a new segment.
	rotation *rotation
	// markerSync is nil or the last step of the rotation to active.
	markerSync *backgroundStep

	// filesMu is read-locked during reads of segment files, and locked to close one.
	filesMu sync.RWMutex
	// mu guards index, journaled, segments and their extents. It is never held during I/O. The
	// writer reads journaled and the extent of active without it.
	mu    sync.RWMutex
	index logIndex
	// journaled holds the operations that are durable only in the journal.
	journaled []byte
	// segments have consecutive sequence numbers. Records go to the last.
	segments []*segment
}

// Append buffers state, unless it is nil, and entries, which replace those with
// the same or a later index.
func (l *Log) Append(state *raftpb.HardState, entries []*raftpb.Entry) {
	for _, entry := range entries {
		// The spare blocks take the hard state, padding and parity, which would otherwise copy a large record again.
		l.record = slices.Grow(l.record, len(entry.Data)+3*blockSize)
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
func (l *Log) Sync() error { return l.SyncWithQueue(nil) }

// SyncWithQueue is Sync with its writes passed to queue where possible. queue may be nil.
func (l *Log) SyncWithQueue(queue *directio.Queue) error {
	if len(l.getUnsyncedOperations()) == 0 {
		return nil
	}
	l.appendLink()
	previous, target := l.rotation, l.active
	if previous != nil {
		if err := previous.header.wait(); err != nil {
			return fmt.Errorf("create %s: %w", l.getSegmentPath(target.sequence+1), err)
		}
		target, l.rotation = previous.next, nil
	}
	tail, err := l.writeRecord(queue, target)
	err = cmp.Or(err, l.markerSync.wait())
	if previous != nil {
		err = l.finishRotation(previous, err)
	}
	if err == nil {
		err = l.publishRecord(target, tail)
	}
	if err = l.finishSync(target, err); err == nil && l.rotation != nil {
		l.startNaming(l.rotation, target)
	}
	return err
}

// writeRecord makes l.record durable in target, and returns the new tail. It may start a rotation.
func (l *Log) writeRecord(queue *directio.Queue, target *segment) (tail []byte, _ error) {
	l.enableDirectIO(target, l.getSegmentPath(target.sequence))
	l.prepareSpareIfNeeded(target)
	isLastRecord := l.isLastRecord(target)
	write := l.prepareWrite(target)
	if isLastRecord {
		if err := l.startRotation(queue, target); err != nil {
			return nil, err
		}
	}
	return write.tail, target.writeDurably(queue, write.offset, write.parts[:]...)
}

// finishSync follows the attempt to add a record to active, whose result was err.
func (l *Log) finishSync(active *segment, err error) error {
	if err == nil {
		err = l.marker.recordSize(active)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", l.getSegmentPath(active.sequence), err)
	}
	l.isWriting = false
	return nil
}

// syncRecord makes l.record durable in active, and then visible.
func (l *Log) syncRecord(active *segment) error {
	write := l.prepareWrite(active)
	if err := active.writeDurably(nil, write.offset, write.parts[:]...); err != nil {
		return err
	}
	return l.publishRecord(active, write.tail)
}

// publishRecord makes the durable l.record visible.
func (l *Log) publishRecord(active *segment, tail []byte) error {
	l.releaseJournaled()
	l.mu.Lock()
	defer l.mu.Unlock()
	active.tail = tail
	return l.applyRecordLocked(active)
}

// applyRecordLocked adds l.record to the records of target, and empties it.
func (l *Log) applyRecordLocked(target *segment) error {
	l.index.moveJournaled(target.sequence, target.size+recordHeaderSize)
	target.size += int64(len(l.record))
	err := l.index.applyRecord(l.getUnsyncedOperations(), target.sequence, target.size)
	l.record, l.journaled = l.record[:recordHeaderSize], nil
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

	for range maxFreedCount {
		oldest := l.removeTruncatedSegment()
		if oldest == nil {
			break
		}
		if err := errors.Join(oldest.close(), l.recycleSegment(oldest)); err != nil {
			return fmt.Errorf("free %s: %w", l.getSegmentPath(oldest.sequence), err)
		}
	}
	return l.removeExcessSpare()
}

func (l *Log) hasTruncatedSegment() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return len(l.segments) > 1 && l.segments[1].header.LastIndex <= l.index.baseIndex
}

// removeTruncatedSegment returns the first segment after it has removed it, or nil if that holds an entry.
func (l *Log) removeTruncatedSegment() *segment {
	if !l.hasTruncatedSegment() {
		return nil
	}
	l.filesMu.Lock()
	defer l.filesMu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := l.segments[0]
	l.segments = l.segments[1:]
	return oldest
}

// Close discards the unsynced operations. It writes the journaled ones to the log's own files, unless a
// write has failed.
func (l *Log) Close() error {
	errs := []error{callWithoutPanic(l.leaveJournal)}
	l.awaitBackgroundSteps()
	l.filesMu.Lock()
	defer l.filesMu.Unlock()
	if l.marker.file != nil {
		errs = append(errs, l.marker.file.Close())
	}
	if l.rotation != nil && l.rotation.next != nil {
		errs = append(errs, l.rotation.next.close())
	}
	for _, segment := range l.segments {
		errs = append(errs, segment.close())
	}
	return errors.Join(errs...)
}
