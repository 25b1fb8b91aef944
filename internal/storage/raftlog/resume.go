package raftlog

import (
	"bytes"
	"slices"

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
// The operations that journal holds for the log are written too. journal may be nil.
func (l *Log) resumeWriting(journal *Journal) error {
	last := l.active
	if err := l.verifyMarker(); err != nil {
		return err
	}
	journaled, recordSize, err := l.readStream(journal)
	if err != nil {
		return err
	}
	if last.header.Version == formatVersion && last.loadedRecordCount >= settledRecordCount &&
		l.marker.getSequence() == last.sequence {
		finishRecord(l.record, last.header.Salt)
		blocks := slices.Concat(last.tail, l.record)
		switch isDurable, err := l.isLastRecordDurable(blocks); {
		case err != nil:
			return err
		case isDurable:
			if err := l.publishRecord(last, copyPartialBlock(blocks)); err != nil {
				return err
			}
			l.record = append(l.record, journaled...)
			return l.Sync()
		}
	}
	syncContent := (*segment).syncFile
	if l.record = append(l.record[:recordSize], journaled...); len(l.record) > recordHeaderSize {
		syncContent = l.syncRecord
	}
	return l.addSegment(last.sequence+1, last.size, syncContent)
}

// verifyMarker opens the marker, and fails if the loaded records end before the synced ones.
func (l *Log) verifyMarker() error {
	if err := l.openMarker(); err != nil {
		return err
	}
	validSize := l.active.size
	if len(l.record) > recordHeaderSize {
		validSize += int64(len(l.record))
	}
	return l.marker.verifySize(l.active, validSize)
}

// loadForReading opens a log that takes no writes, so its last record may be only in the page cache.
func (l *Log) loadForReading() error {
	if err := l.load(); err != nil {
		return err
	}
	if err := l.verifyMarker(); err != nil || len(l.record) == recordHeaderSize {
		return err
	}
	return l.publishRecord(l.active, copyPartialBlock(slices.Concat(l.active.tail, l.record)))
}

// isLastRecordDurable takes the last record, preceded by the earlier bytes of its first block.
func (l *Log) isLastRecordDurable(blocks []byte) (bool, error) {
	last := l.active
	offset, expected := last.getTailOffset(), blocks
	isMarked := l.marker.getSize(last) == uint64(offset)+uint64(len(blocks))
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
		offset, expected = getSlotOffset(last.lastSlot), appendSlot(nil, last.header.Salt, offset, blocks)
	}
	actual := make([]byte, len(expected))
	count, _ := direct.ReadAt(actual, offset) // After an error, the record moves.
	return count == len(actual) && bytes.Equal(expected, actual), nil
}
