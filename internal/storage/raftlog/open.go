package raftlog

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
)

// Create durably creates an empty log in directory, which must be empty or
// absent. The parent of directory must exist.
func Create(fs vfs.FS, directory string) (*Log, error) {
	return newLog(fs, directory, "create", (*Log).create)
}

// Open opens an existing log and verifies all of its records. It discards a torn
// last record. Other damage is an error that wraps kv.ErrCorruption, and a
// missing log one that wraps os.ErrNotExist.
func Open(fs vfs.FS, directory string) (*Log, error) {
	return newLog(fs, directory, "open", (*Log).load)
}

func newLog(fs vfs.FS, directory, verb string, initialize func(*Log) error) (*Log, error) {
	l := &Log{fs: fs, directory: directory, record: make([]byte, recordHeaderSize)}
	if err := initialize(l); err != nil {
		return nil, errors.Join(fmt.Errorf("%s log %s: %w", verb, directory, err), l.Close())
	}
	return l, nil
}

func (l *Log) create() error {
	if err := l.fs.MkdirAll(l.directory, 0o755); err != nil {
		return err
	}
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return os.ErrExist
	}
	if err := l.openMarker(); err != nil {
		return err
	}
	l.prepareSpare(minSegmentCapacity)
	if _, err := l.addSegment(1, 0); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(l.fs, l.fs.PathDir(l.directory))
}

func (l *Log) load() error {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			l.spares.paths = append(l.spares.paths, l.fs.PathJoin(l.directory, name))
		} else if sequence, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64); err == nil {
			if err := l.loadSegment(sequence); err != nil {
				return fmt.Errorf("segment %s: %w", name, err)
			}
		}
	}
	if len(l.segments) == 0 {
		return fmt.Errorf("no segment: %w", os.ErrNotExist)
	}
	return l.repairTail()
}

func (l *Log) repairTail() error {
	active := l.segments[len(l.segments)-1]
	if err := l.openMarker(); err != nil {
		return err
	}
	if err := l.marker.verifySize(active); err != nil {
		return err
	}
	// An empty record destroys a torn one, which a later write could otherwise complete.
	// Its sync also covers a process that died between a write and its sync.
	if _, err := active.writeRecord(make([]byte, recordHeaderSize)); err != nil {
		return err
	}
	if err := l.marker.recordSize(active, active.size); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(l.fs, l.directory)
}

func (l *Log) loadSegment(sequence uint64) error {
	loaded, err := l.openSegment(l.getSegmentPath(sequence), sequence)
	if err != nil {
		return err
	}
	content := make([]byte, loaded.capacity)
	if count, err := loaded.file.ReadAt(content, 0); count < len(content) {
		return err
	}
	if loaded.header, err = decodeSegmentHeader(content); err != nil {
		return err
	}
	if header, count := loaded.header, len(l.segments); count == 1 {
		l.index = logIndex{hardState: header.HardState, baseIndex: header.LastIndex, baseTerm: header.LastTerm}
	} else if previous := l.segments[count-2]; previous.sequence != sequence-1 || uint64(previous.size) != header.PreviousSize {
		return fmt.Errorf("%w: it follows segment %d with %d valid bytes, expected segment %d with %d",
			kv.ErrCorruption, previous.sequence, previous.size, sequence-1, header.PreviousSize)
	}
	return l.index.applySegment(loaded, content)
}

// applySegment applies the records in content and sets the size of source.
func (x *logIndex) applySegment(source *segment, content []byte) error {
	for {
		rest := content[source.size:]
		payload, valid := decodeRecord(rest, source.header.Salt)
		if !valid || len(payload) == 0 {
			if len(rest) > 0 && containsRecord(rest[1:], source.header.Salt) {
				return newInvalidRecordError(source.size)
			}
			return nil
		}
		source.size += int64(recordHeaderSize + len(payload))
		if err := x.applyRecord(payload, source.sequence, source.size); err != nil {
			return err
		}
	}
}
