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
// absent. The parent of directory must exist. It has the newest format, so a node uses CreateWithOptions.
func Create(fs vfs.FS, directory string) (*Log, error) {
	return newLog(fs, directory, "create", (*Log).create)
}

// CreateWithOptions is Create in a format that options.Journal allows. The log does not use that journal.
func CreateWithOptions(fs vfs.FS, directory string, options OpenOptions) (*Log, error) {
	return newLog(fs, directory, "create", func(l *Log) error {
		l.needsPreviousFormat = options.Journal.needsPreviousFormat
		return l.create()
	})
}

// Open opens an existing log and verifies all of its records. It repairs one block of
// the last record, and otherwise discards that as torn. Other damage is an error that wraps kv.ErrCorruption, and a
// missing log one that wraps os.ErrNotExist.
func Open(fs vfs.FS, directory string) (*Log, error) {
	return OpenWithOptions(fs, directory, OpenOptions{})
}

// OpenOptions holds the optional arguments of OpenWithOptions.
type OpenOptions struct {
	// Journal completes the log, and then takes its small writes. Without it, a log that needs one is corrupt,
	// and a log keeps its format.
	Journal *Journal
	// LimitRead is called once. All reads of segments, and none of the syncs, happen inside read.
	LimitRead func(read func() error) error
}

// OpenWithOptions is Open with options.
func OpenWithOptions(fs vfs.FS, directory string, options OpenOptions) (*Log, error) {
	if options.LimitRead == nil {
		options.LimitRead = func(read func() error) error { return read() }
	}
	return newLog(fs, directory, "open", func(l *Log) error {
		l.needsPreviousFormat = options.Journal.needsPreviousFormat
		if err := options.LimitRead(l.load); err != nil {
			return err
		}
		if err := l.resumeWriting(options.Journal); err != nil {
			return err
		}
		if err := l.removeSavedJournal(); err != nil {
			return err
		}
		if l.journal = options.Journal; l.stream == nil {
			l.journal.removeStreams(directory)
			l.stream = l.journal.addStream(directory)
		}
		return nil
	})
}

func newLog(fs vfs.FS, directory, verb string, initialize func(*Log) error) (*Log, error) {
	l := &Log{fs: fs, directory: directory, record: make([]byte, recordHeaderSize)}
	if err := initialize(l); err != nil {
		return nil, errors.Join(fmt.Errorf("%s log %s: %w", verb, directory, err), l.Close())
	}
	l.isOpen = true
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
	if err := l.addSegment(1, 0, (*segment).syncFile); err != nil {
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
	l.hasSavedJournal = slices.Contains(names, savedJournalName)
	return l.loadFiles(names)
}

// loadFiles requires sorted names.
func (l *Log) loadFiles(names []string) error {
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			l.spares.addPath(l.fs.PathJoin(l.directory, name))
		} else if sequence, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64); err == nil {
			if err := l.loadSegment(sequence); err != nil {
				return fmt.Errorf("segment %s: %w", name, err)
			}
		}
	}
	if len(l.segments) == 0 {
		return fmt.Errorf("no segment: %w", os.ErrNotExist)
	}
	return nil
}

// loadSegment applies the records of a segment, except for the last, which it leaves in l.record.
func (l *Log) loadSegment(sequence uint64) error {
	loaded, err := l.openSegment(l.getSegmentPath(sequence), sequence)
	if err != nil {
		return err
	}
	l.activateSegment(loaded)
	content := make([]byte, loaded.capacity, loaded.capacity+blockSize)
	if count, err := loaded.file.ReadAt(content, 0); count < len(content) {
		return err
	}
	if loaded.header, err = decodeSegmentHeader(content); err != nil {
		return err
	}
	if loaded.header.hasParity() {
		content = content[:cap(content)] // The file can have lost its last block.
	}
	content, lastSlot, err := restoreTail(content, loaded.header)
	if err != nil {
		return err
	}
	if err := l.finishPreviousSegment(loaded); err != nil {
		return err
	}
	loaded.size = loaded.header.getRecordsOffset()
	lastPayload, err := l.index.applySegment(loaded, content)
	if err != nil {
		return err
	}
	l.record, loaded.tail = l.record[:recordHeaderSize], copyPartialBlock(content[:loaded.size])
	loaded.lastSlot = lastSlot.index
	if len(lastPayload) == 0 {
		return nil
	}
	end := loaded.size + int64(recordHeaderSize+len(lastPayload))
	l.record = append(l.record[:0], content[loaded.size:end]...)
	loaded.hasTornRecord = lastSlot.hasInvalidBlock || hasTornRecord(content, end, loaded.header.Salt)
	if end%blockSize != 0 {
		loaded.lacksRedundancy = lastSlot.validSize < loaded.header.getSlotSize()
	} else if loaded.header.hasParity() {
		syndrome := computeSyndrome(content[loaded.getTailOffset():end], loaded.header.Salt)
		loaded.lacksRedundancy = loaded.isRepaired || syndrome != block{}
	}
	return nil
}

// finishPreviousSegment applies the last record of the segment before loaded, unless Open has moved it.
func (l *Log) finishPreviousSegment(loaded *segment) error {
	header := loaded.header
	if len(l.segments) == 1 {
		l.index = logIndex{hardState: header.HardState, baseIndex: header.LastIndex, baseTerm: header.LastTerm}
		return nil
	}
	previous := l.segments[len(l.segments)-2]
	if uint64(previous.size) < header.PreviousSize && len(l.record) > recordHeaderSize && !previous.isRepaired {
		previous.tail = copyPartialBlock(slices.Concat(previous.tail, l.record))
		if err := l.applyRecordLocked(previous); err != nil {
			return err
		}
	}
	if previous.sequence != loaded.sequence-1 || uint64(previous.size) != header.PreviousSize {
		return fmt.Errorf("%w: it follows segment %d with %d valid bytes, expected segment %d with %d",
			kv.ErrCorruption, previous.sequence, previous.size, loaded.sequence-1, header.PreviousSize)
	}
	return nil
}

// applySegment applies the records in content from the size of source on, and advances that
// size. It returns the payload of the last record instead of applying it.
func (x *logIndex) applySegment(source *segment, content []byte) (lastPayload []byte, err error) {
	for offset := source.size; ; offset += int64(recordHeaderSize + len(lastPayload)) {
		rest := content[offset:]
		payload, valid := decodeRecord(rest, source.header.Salt)
		isRepaired := !valid && source.header.hasParity() && repairRecord(content, offset, source.header.Salt)
		if isRepaired {
			payload, valid = decodeRecord(rest, source.header.Salt)
		}
		if valid && source.isRepaired {
			return nil, newInvalidRecordError(source.size)
		}
		if !valid || len(payload) == 0 {
			if len(rest) > 0 && containsRecord(rest[1:], source.header.Salt) {
				return nil, newInvalidRecordError(offset)
			}
			return lastPayload, nil
		}
		if err := x.applyRecord(lastPayload, source.sequence, offset); err != nil {
			return nil, err
		}
		source.size, source.isRepaired, lastPayload = offset, isRepaired, payload
		source.loadedRecordCount++
	}
}
