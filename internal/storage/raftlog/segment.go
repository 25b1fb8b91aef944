package raftlog

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/storage/directio"
)

const (
	segmentSuffix = ".log"
	spareSuffix   = ".spare"
	// Segment capacity doubles from minSegmentCapacity to maxSegmentCapacity, so that an idle replica
	// takes little space.
	minSegmentCapacity = 64 << 10
	maxSegmentCapacity = 4 << 20
	// maxSpareCount is the limit of a log that is not busy. See getSpareLimit.
	maxSpareCount = 4
	// zeroSyncSize bounds the zeros that another log's sync can queue behind.
	zeroSyncSize = 512 << 10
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
}

// extent locates the synced records of a segment.
type extent struct {
	// size is the offset at which the records end.
	size int64
	// tail holds their last bytes, which the file has only in a slot. It is only appended to.
	tail []byte
}

func (e extent) getTailOffset() int64 { return e.size - int64(len(e.tail)) }

// writeDurably syncs the concatenation of parts at the start of a block.
func (s *segment) writeDurably(offset int64, parts ...[]byte) error {
	if direct := s.direct.Load(); direct != nil {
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
func (l *Log) enableDirectIO(active *segment) {
	active.directOnce.Do(func() {
		if direct, err := directio.Open(l.fs, l.getSegmentPath(active.sequence)); err == nil {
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

// sparePool holds the files that become the next segments.
type sparePool struct {
	paths []string
	// prepared is non-nil from the start of filling the last file in the
	// background until its result is received.
	prepared chan error
}

func (p *sparePool) awaitPreparation() (err error) {
	if p.prepared != nil {
		err, p.prepared = <-p.prepared, nil
	}
	return err
}

func (l *Log) getSegmentPath(sequence uint64) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%012d%s", sequence, segmentSuffix))
}

// newSparePath returns an unused file name.
func (l *Log) newSparePath() string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%016x%s", rand.Uint64(), spareSuffix))
}

// prepareActiveSegment returns the segment for the next record.
func (l *Log) prepareActiveSegment() (*segment, error) {
	active := l.segments[len(l.segments)-1]
	if active.size >= active.capacity/2 && len(l.spares.paths) == 0 {
		l.prepareSpare(min(max(2*active.capacity, minSegmentCapacity), maxSegmentCapacity))
	}
	if active.size < active.capacity {
		return active, nil
	}
	if err := l.disableDirectIO(active); err != nil {
		return nil, err
	}
	l.rotationTime = time.Now()
	next, err := l.addSegment(active.sequence+1, active.size, (*segment).syncFile)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", l.getSegmentPath(active.sequence+1), err)
	}
	return next, nil
}

func (l *Log) prepareSpare(capacity int64) {
	path, prepared := l.newSparePath(), make(chan error, 1)
	l.spares = sparePool{paths: []string{path}, prepared: prepared}
	go func() { prepared <- createZeroedFile(l.fs, path, capacity) }()
}

func createZeroedFile(fs vfs.FS, path string, size int64) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Large writes would make Linux cache the file in large folios, and each
	// record would then count as hundreds of KiB of dirty memory.
	zeros := make([]byte, 4<<10)
	for written := int64(0); written < size && err == nil; {
		_, err = file.WriteAt(zeros, written)
		written += int64(len(zeros))
		if err == nil && (written%zeroSyncSize == 0 || written >= size) {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}

// addSegment turns a spare into the last segment. It calls syncContent before the
// file gets its name, so a segment with an invalid header is corrupt.
func (l *Log) addSegment(sequence uint64, previousSize int64, syncContent func(*segment) error) (*segment, error) {
	if len(l.spares.paths) == 0 {
		l.prepareSpare(minSegmentCapacity)
	}
	if err := l.spares.awaitPreparation(); err != nil {
		return nil, err
	}
	sparePath := l.spares.paths[0]
	l.spares.paths = l.spares.paths[1:]
	added, err := l.openSegment(sparePath, sequence)
	if err != nil {
		return nil, err
	}
	lastIndex := l.index.lastIndex()
	added.header = segmentHeader{
		Magic: segmentMagic, Version: formatVersion, Salt: rand.Uint64(), PreviousSize: uint64(previousSize),
		LastIndex: lastIndex, LastTerm: l.index.getTerm(lastIndex), HardState: l.index.hardState,
	}
	prefix := make([]byte, recordsOffset)
	copy(prefix, added.header.encode())
	for slot := range slotCount {
		copy(prefix[getSlotOffset(slot):], appendSlot(nil, added.header.Salt, recordsOffset, nil))
	}
	if _, err := added.file.WriteAt(prefix, 0); err != nil {
		return nil, err
	}
	if err := syncContent(added); err != nil {
		return nil, err
	}
	if err := l.fs.Rename(sparePath, l.getSegmentPath(sequence)); err != nil {
		return nil, err
	}
	if err := atomicfile.SyncDirectory(l.fs, l.directory); err != nil {
		return nil, err
	}
	return added, l.marker.recordSegment(added)
}

// openSegment appends the file at path to the segments, without any records.
func (l *Log) openSegment(path string, sequence uint64) (*segment, error) {
	info, err := l.fs.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	opened := &segment{sequence: sequence, file: file, extent: extent{size: recordsOffset}, capacity: info.Size()}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, opened)
	return opened, nil
}

// recycleSegment makes a closed segment a spare, or deletes it. Syncing the
// directory keeps the remaining segments consecutive after a crash.
func (l *Log) recycleSegment(closed *segment) (err error) {
	path := l.getSegmentPath(closed.sequence)
	if closed.capacity < maxSegmentCapacity || len(l.spares.paths) >= l.getSpareLimit() {
		err = l.fs.Remove(path)
	} else {
		sparePath := l.newSparePath()
		l.spares.paths = append(l.spares.paths, sparePath)
		err = l.fs.Rename(path, sparePath)
	}
	if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(l.fs, l.directory)
}
