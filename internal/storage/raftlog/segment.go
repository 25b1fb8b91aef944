package raftlog

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/storage/directio"
)

const (
	segmentSuffix = ".log"
	// Segment capacity doubles from minSegmentCapacity to maxSegmentCapacity, so that an idle replica
	// takes little space.
	minSegmentCapacity = 64 << 10
	maxSegmentCapacity = 4 << 20
)

// segment is one open file of the log.
type segment struct {
	sequence uint64
	header   segmentHeader
	file     vfs.File
	// direct, if set, replaces file from the first append on. A replay before that reads the page cache.
	direct     atomic.Pointer[directio.File]
	directOnce sync.Once
	extent
	// capacity is the file's size when it was opened. The last record may extend the file.
	capacity int64
	// lastSlot is the slot that was written last.
	lastSlot int
	// loadedRecordCount is the number of records that Open found.
	loadedRecordCount int
	// isRepaired is true if the file has a damaged block of the last of them. lacksRedundancy is also true if only
	// the redundant block of that record is damaged.
	isRepaired, lacksRedundancy bool
	// hasTornRecord is true if Open has discarded a record that a further write could complete.
	hasTornRecord bool
}

// extent locates the synced records of a segment.
type extent struct {
	// size is the offset at which the records end.
	size int64
	// tail holds their last bytes, which the file has only in a slot. It is only appended to.
	tail []byte
}

func (e extent) getTailOffset() int64 { return e.size - int64(len(e.tail)) }

// writeDurably syncs the concatenation of parts at the start of a block. queue may be nil.
func (s *segment) writeDurably(queue *directio.Queue, offset int64, parts ...[]byte) error {
	switch direct := s.direct.Load(); {
	case queue.CanWrite(direct):
		result := make(chan error, 1)
		queue.StartWrite(direct, func(err error) { result <- err }, offset, parts...)
		return <-result
	case direct != nil:
		return direct.WriteBlocks(offset, parts...)
	}
	if _, err := s.file.WriteAt(slices.Concat(parts...), offset); err != nil {
		return err
	}
	return s.file.SyncData()
}

// getReader avoids the page cache once writes bypass it.
func (s *segment) getReader() io.ReaderAt {
	if direct := s.direct.Load(); direct != nil {
		return direct
	}
	return s.file
}

func (s *segment) syncFile() error { return s.file.SyncData() }

func (s *segment) close() error { return errors.Join(s.closeDirect(), s.file.Close()) }

func (s *segment) closeDirect() error {
	direct := s.direct.Swap(nil)
	if direct != nil {
		return direct.Close()
	}
	return nil
}

// enableDirectIO leaves active buffered if the system lacks direct I/O, or if the
// log's file system is a wrapper, whose faults must not be bypassed.
func (l *Log) enableDirectIO(active *segment, path string) {
	active.directOnce.Do(func() {
		if direct, err := directio.Open(l.fs, path); err == nil {
			active.direct.Store(direct)
		}
	})
}

// disableDirectIO frees the buffer and the descriptor of a segment that takes no more records.
func (l *Log) disableDirectIO(full *segment) error {
	l.filesMu.Lock()
	defer l.filesMu.Unlock()
	return full.closeDirect()
}

func (l *Log) getSegmentPath(sequence uint64) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%012d%s", sequence, segmentSuffix))
}

// openSegment returns the file at path as a segment without records.
func (l *Log) openSegment(path string, sequence uint64) (*segment, error) {
	info, err := l.fs.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &segment{sequence: sequence, file: file, capacity: info.Size()}, nil
}

// activateSegment appends added to the segments.
func (l *Log) activateSegment(added *segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments, l.active = append(l.segments, added), added
}

// getNextVersion returns the format version of a new segment.
func (l *Log) getNextVersion() uint64 {
	if (l.active == nil || !l.active.header.hasParity()) && l.needsPreviousFormat != nil && l.needsPreviousFormat() {
		return slotsVersion
	}
	return formatVersion
}

// setNewHeader makes s an empty segment that follows previousSize bytes, whose result is index.
func (s *segment) setNewHeader(version uint64, index *logIndex, previousSize int64) {
	s.header = segmentHeader{
		Magic: segmentMagic, Version: version, Salt: rand.Uint64(), PreviousSize: uint64(previousSize),
		LastIndex: index.lastIndex(), LastTerm: index.getTerm(index.lastIndex()), HardState: index.hardState,
	}
	s.size = s.header.getRecordsOffset()
}

// encodePrefix returns the blocks that precede the records of a new segment.
func (h segmentHeader) encodePrefix() []byte {
	prefix := make([]byte, h.getRecordsOffset())
	copy(prefix, h.encode())
	for slot := range slotCount {
		copy(prefix[h.getSlotOffset(slot):], h.appendSlot(nil, h.getRecordsOffset(), nil))
	}
	return prefix
}

// nameSegment durably renames the spare at sparePath. The content of added must be synced, so that
// a segment with an invalid header is corrupt.
func (l *Log) nameSegment(added *segment, sparePath string) error {
	if err := l.fs.Rename(sparePath, l.getSegmentPath(added.sequence)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(l.fs, l.directory)
}

// addSegment turns a spare into the active segment of a log that is being opened.
func (l *Log) addSegment(sequence uint64, previousSize int64, syncContent func(*segment) error) error {
	sparePath := l.spares.takePath()
	if sparePath == "" {
		// syncContent covers the zeros.
		sparePath = l.newSparePath()
		skipSync := func(vfs.File) error { return nil }
		if err := createZeroedFile(l.fs, sparePath, minSegmentCapacity, skipSync); err != nil {
			return err
		}
	}
	added, err := l.openSegment(sparePath, sequence)
	if err != nil {
		return err
	}
	added.setNewHeader(l.getNextVersion(), &l.index, previousSize)
	l.activateSegment(added)
	if _, err := added.file.WriteAt(added.header.encodePrefix(), 0); err != nil {
		return err
	}
	if err := syncContent(added); err != nil {
		return err
	}
	if err := l.nameSegment(added, sparePath); err != nil {
		return err
	}
	return l.marker.syncSize(added)
}
