package raftlog

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/directio"
)

// settledRecordCount is the number of records that proves that the name of a segment and its marker are durable.
// The third is written only after the rotation has ended.
const settledRecordCount = 3

// resumeWriting makes the last record, which is in l.record, durable and visible.
//
// After a failed sync the page cache can hold that record although the disk does not, and a further sync does
// not write it. Rewriting it in place could destroy it. Unless the disk is known to have it, it therefore
// moves to a new segment, which takes three syncs.
//
// It then adds the operations that journal holds for the log. journal may be nil.
func (l *Log) resumeWriting(journal *Journal) error {
	last := l.active
	namesSpare, err := l.verifyMarker()
	if err == nil && namesSpare {
		err = l.marker.syncSize(last) // The spare can then be used again.
	}
	if err != nil {
		return err
	}
	link, recordSize, err := l.findLastLink()
	if err != nil {
		return err
	}
	if l.hasSavedJournal && link.streamID != 0 {
		if journal, err = l.readSavedJournal(); err != nil {
			return err
		}
	}
	operations, err := journal.findOperations(link)
	if err != nil {
		return err
	}
	if l.hasSettledSegment() && !l.isOutdated(last) && !last.hasTornRecord {
		blocks := slices.Concat(last.tail, l.record)
		switch isDurable, err := l.isLastRecordDurable(blocks); {
		case err != nil:
			return err
		case isDurable:
			if err := l.publishRecord(last, copyPartialBlock(blocks)); err != nil {
				return err
			}
			return l.resumeStream(journal, link, operations)
		}
	}
	l.record = l.record[:recordSize]
	l.appendStream(link, operations)
	syncContent := (*segment).syncFile
	if len(l.record) > recordHeaderSize {
		syncContent = l.syncRecord
	}
	return l.addSegment(last.sequence+1, last.size, syncContent)
}

// verifyMarker opens the marker, and fails if the loaded records end before the synced ones.
// namesSpare means that a crash has interrupted a rotation between the marker's sync and the rename.
func (l *Log) verifyMarker() (namesSpare bool, _ error) {
	if err := l.openMarker(); err != nil {
		return false, err
	}
	if err := l.marker.load(); err != nil {
		return false, err
	}
	validSize := l.active.size
	if len(l.record) > recordHeaderSize {
		validSize += int64(len(l.record))
	}
	if l.marker.getSequence() == l.active.sequence+1 {
		for _, path := range l.spares.paths {
			header, err := readSegmentHeader(l.fs, path)
			if err != nil && !errors.Is(err, kv.ErrCorruption) {
				return false, err
			}
			if err == nil && l.marker.getSize(header) > 0 && header.PreviousSize == uint64(validSize) {
				return true, nil
			}
		}
	}
	return false, l.marker.verifySize(l.active, validSize)
}

// loadForReading opens a log that takes no writes. Unless isDurable, its last record may be only in the page cache.
func (l *Log) loadForReading() (isDurable bool, _ error) {
	if err := l.load(); err != nil {
		return false, err
	}
	if _, err := l.verifyMarker(); err != nil || len(l.record) == recordHeaderSize {
		return false, err
	}
	// The record is read from memory, because its file may have a damaged block.
	blocks := slices.Concat(l.active.tail, l.record)
	if l.hasSettledSegment() {
		isDurable, _ = l.isLastRecordDurable(blocks) // After an error, it is not known to be.
	}
	return isDurable, l.publishRecord(l.active, blocks)
}

// hasSettledSegment reports whether the name of the last loaded segment and its marker are known to be durable.
func (l *Log) hasSettledSegment() bool {
	last := l.active
	return last.header.Version >= slotsVersion && last.loadedRecordCount >= settledRecordCount &&
		l.marker.getSequence() == last.sequence
}

// isLastRecordDurable takes the last record, preceded by the earlier bytes of its first block.
// A record counts only with its redundant block.
func (l *Log) isLastRecordDurable(blocks []byte) (bool, error) {
	last := l.active
	if last.lacksRedundancy {
		return false, nil
	}
	offset, expected := last.getTailOffset(), blocks
	isMarked := l.marker.getSize(last.header) == uint64(offset)+uint64(len(blocks))
	if isMarked {
		return true, nil
	}
	// A power loss drops the latest writes of the marker.
	direct, err := directio.Open(l.fs, l.getSegmentPath(last.sequence))
	if err != nil {
		return false, nil
	}
	defer direct.Close()
	if err := last.syncFile(); err != nil {
		return false, err
	}
	if len(blocks)%blockSize != 0 {
		offset, expected = last.header.getSlotOffset(last.lastSlot), last.header.appendSlot(nil, offset, blocks)
	}
	actual := make([]byte, len(expected))
	count, _ := direct.ReadAt(actual, offset) // After an error, the record moves.
	return count == len(actual) && bytes.Equal(expected, actual), nil
}
