package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
)

const markerName = "synced"

// syncMarker is a file with one record, which has the salt of a segment and, as
// its payload, the size up to which that segment is synced. It is written after
// each sync and never synced itself, so it can be old, torn or empty, but never
// claims too much.
type syncMarker struct {
	file   vfs.File
	record [recordHeaderSize + 8]byte
}

func (l *Log) openMarker() (err error) {
	l.marker.file, err = l.fs.OpenReadWrite(l.fs.PathJoin(l.directory, markerName), vfs.WriteCategoryUnspecified)
	return err
}

func (m *syncMarker) recordSize(synced *segment) error {
	binary.LittleEndian.PutUint64(m.record[recordHeaderSize:], uint64(synced.size))
	finishRecord(m.record[:], synced.header.Salt)
	_, err := m.file.WriteAt(m.record[:], 0)
	return err
}

// verifySize fails if the valid records of loaded, which end at size, end before the synced ones.
func (m *syncMarker) verifySize(loaded *segment, size int64) error {
	count, err := m.file.ReadAt(m.record[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if payload, valid := decodeRecord(m.record[:count], loaded.header.Salt); valid && len(payload) == 8 {
		if expected := binary.LittleEndian.Uint64(payload); uint64(size) < expected {
			return fmt.Errorf("%w: segment %d has %d valid bytes, expected at least %d",
				kv.ErrCorruption, loaded.sequence, size, expected)
		}
	}
	return nil
}
