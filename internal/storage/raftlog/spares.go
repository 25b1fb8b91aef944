package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/storage/directio"
)

const (
	spareSuffix = ".spare"
	// A log is busy for busyDuration after it fills a segment. It then keeps up to maxBusySpareCount
	// spares, as many as one flush frees during an incoming move, and otherwise maxSpareCount.
	busyDuration      = 10 * time.Second
	maxBusySpareCount = 32
	maxSpareCount     = 4
	// A spare is prepared once half of the segment, or room for fewer than spareLeadCount records, remains.
	// A slow disk makes the records large, and the preparation takes several of its syncs.
	spareLeadCount = 16
	// zeroSyncSize bounds the zeros that another log's sync can queue behind.
	zeroSyncSize = directio.MaxZeroWriteSize
)

// sparePool holds the files that become the next segments.
type sparePool struct {
	// preparation is nil or the latest creation of a file. Only the writer uses it.
	preparation *backgroundStep
	// isPreparationEarly means that it began while the segment had room.
	isPreparationEarly bool

	mutex sync.Mutex
	// paths lists the files that are ready.
	paths []string
	// takeTime is when the log last took one.
	takeTime time.Time
}

func (p *sparePool) addPath(path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.paths = append(p.paths, path)
}

// takePath returns "" if no file is ready.
func (p *sparePool) takePath() (path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.paths) > 0 {
		path, p.paths, p.takeTime = p.paths[0], p.paths[1:], time.Now()
	}
	return path
}

// takeExcessPath returns "" unless the pool exceeds its limit.
func (p *sparePool) takeExcessPath() (path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.paths) - 1; last >= p.getLimitLocked() {
		path, p.paths = p.paths[last], p.paths[:last]
	}
	return path
}

func (p *sparePool) countPaths() (count, limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.paths), p.getLimitLocked()
}

func (p *sparePool) getLimitLocked() int {
	if time.Since(p.takeTime) < busyDuration {
		return maxBusySpareCount
	}
	return maxSpareCount
}

// newSparePath returns an unused file name.
func (l *Log) newSparePath() string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%016x%s", rand.Uint64(), spareSuffix))
}

// prepareSpareIfNeeded precedes the write of l.record to active. A running attempt prevents another. One that has
// failed early is repeated once the segment is full, because its cause may have ended long before.
func (l *Log) prepareSpareIfNeeded(active *segment) {
	if l.spares.isPreparationEarly && l.isLastRecord(active) && l.spares.preparation.isDone() {
		l.spares.preparation = nil
	}
	// Journaled operations make the record large, but it took many syncs to collect them.
	leadSize := int64(spareLeadCount*(len(l.record)-len(l.journaled)) + 2*len(l.journaled))
	hasRoom := active.capacity-active.size > max(active.capacity/2, leadSize)
	if hasRoom && !l.isOutdated(active) || !l.spares.preparation.hasSucceeded() {
		return
	}
	if count, _ := l.spares.countPaths(); count > 0 || !l.isOpen {
		return
	}
	capacity := max(2*active.capacity, minSegmentCapacity)
	for capacity < leadSize {
		capacity *= 2
	}
	l.spares.isPreparationEarly = !l.isLastRecord(active)
	l.spares.preparation = startBackgroundStep(func() error {
		path := l.newSparePath()
		if err := createSpare(l.fs, path, min(capacity, maxSegmentCapacity)); err != nil {
			return err
		}
		l.spares.addPath(path)
		return nil
	})
}

// createSpare bypasses the page cache if it can. Each record would otherwise have to evict the zeros that it replaces.
func createSpare(fs vfs.FS, path string, size int64) error {
	if err := createZeroedFile(fs, path, 0, vfs.File.Sync); err != nil {
		return err
	}
	direct, err := directio.Open(fs, path)
	if err != nil {
		return createZeroedFile(fs, path, size, vfs.File.Sync)
	}
	for offset := int64(0); offset < size && err == nil; offset += zeroSyncSize {
		err = direct.WriteZeros(offset, int(min(size, zeroSyncSize)))
	}
	return errors.Join(err, direct.Close())
}

func createZeroedFile(fs vfs.FS, path string, size int64, syncFile func(vfs.File) error) error {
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
			err = syncFile(file)
		}
	}
	return errors.Join(err, file.Close())
}

// recycleSegment makes a closed segment a spare, or deletes it. Syncing the
// directory keeps the remaining segments consecutive after a crash.
func (l *Log) recycleSegment(closed *segment) error {
	path := l.getSegmentPath(closed.sequence)
	if count, limit := l.spares.countPaths(); closed.capacity < maxSegmentCapacity || count >= limit {
		return errors.Join(l.fs.Remove(path), atomicfile.SyncDirectory(l.fs, l.directory))
	}
	sparePath := l.newSparePath()
	if err := errors.Join(l.fs.Rename(path, sparePath), atomicfile.SyncDirectory(l.fs, l.directory)); err != nil {
		return err
	}
	l.spares.addPath(sparePath)
	return nil
}

// removeExcessSpare removes at most one.
func (l *Log) removeExcessSpare() error {
	if path := l.spares.takeExcessPath(); path != "" {
		return l.fs.Remove(path)
	}
	return nil
}
