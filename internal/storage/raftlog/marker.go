package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
)

const (
	// MarkerName is the one file that a log rewrites in place at every sync, and never replaces.
	MarkerName       = "synced"
	markerRecordSize = recordHeaderSize + 8
	// sequenceSalt is constant, so that a segment's sequence is readable without that segment.
	sequenceSalt = 1
)

// syncMarker is a file with two records. The first has the salt of a segment and, as its
// payload, the size up to which that segment is synced. The second has the segment's sequence.
// The file is written after each sync, and is itself synced only before a segment's first record
// counts as synced. It can be old, torn or empty, but never claims too much.
type syncMarker struct {
	file    vfs.File
	content [2 * markerRecordSize]byte
}

func (l *Log) openMarker() (err error) {
	l.marker.file, err = l.fs.OpenReadWrite(l.fs.PathJoin(l.directory, MarkerName), vfs.WriteCategoryUnspecified)
	return err
}

func (m *syncMarker) recordSize(synced *segment) error {
	encodeMarkerRecord(m.content[:markerRecordSize], synced.header.Salt, uint64(synced.size))
	encodeMarkerRecord(m.content[markerRecordSize:], sequenceSalt, synced.sequence)
	_, err := m.file.WriteAt(m.content[:], 0)
	return err
}

func (m *syncMarker) syncSize(synced *segment) error {
	if err := m.recordSize(synced); err != nil {
		return err
	}
	return m.file.SyncData()
}

func (m *syncMarker) load() error {
	if _, err := m.file.ReadAt(m.content[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// verifySize fails if the log, whose valid records end at size in last, ends before the synced ones.
func (m *syncMarker) verifySize(last *segment, size int64) error {
	if expected := m.getSequence(); last.sequence < expected {
		return fmt.Errorf("%w: the last segment is %d, expected at least %d", kv.ErrCorruption, last.sequence, expected)
	}
	if expected := m.getSize(last.header); uint64(size) < expected {
		return fmt.Errorf("%w: segment %d has %d valid bytes, expected at least %d",
			kv.ErrCorruption, last.sequence, size, expected)
	}
	return nil
}

func (m *syncMarker) getSequence() uint64 {
	return decodeMarkerRecord(m.content[markerRecordSize:], sequenceSalt)
}

// getSize returns 0 if the marker is that of another segment.
func (m *syncMarker) getSize(synced segmentHeader) uint64 {
	return decodeMarkerRecord(m.content[:], synced.Salt)
}

func encodeMarkerRecord(record []byte, salt, value uint64) {
	binary.LittleEndian.PutUint64(record[recordHeaderSize:], value)
	finishRecord(record, salt)
}

// decodeMarkerRecord returns 0 unless content starts with a valid record that has salt.
func decodeMarkerRecord(content []byte, salt uint64) uint64 {
	if payload, valid := decodeRecord(content, salt); valid && len(payload) == 8 {
		return binary.LittleEndian.Uint64(payload)
	}
	return 0
}
