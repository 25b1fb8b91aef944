package storage

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// tableBufferSize replaces Pebble's one system call per block.
	tableBufferSize = 128 << 10
	// pacedStepCount is the number of iterator steps between two reads of the clock.
	pacedStepCount = 16
	// flushCategory is how Pebble labels the tables of a flush.
	flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// NewBackgroundView is NewView for long scans that no call waits for. Its
// iterators yield the processor to other work.
func (s *Store) NewBackgroundView() *View {
	view := s.NewView()
	view.pacer = s.engine.newBackgroundPacer()
	return view
}

// newBackgroundPacer returns a pacer for work that no call waits for. It is valid until e is closed.
func (e *Engine) newBackgroundPacer() *scheduling.Pacer {
	return scheduling.NewPacer(&e.idle, func() float64 { return 0 })
}

// newIdlePacer is newBackgroundPacer for work that only prepares caches.
func (e *Engine) newIdlePacer() *scheduling.Pacer {
	return scheduling.NewIdlePacer(&e.idle)
}

// NewPacedReader returns a reader of v whose iterators yield the processor to other
// work, with the urgency of a scheduling.Pacer. It is valid until v is closed.
func (v *View) NewPacedReader(urgency float64) kv.Reader {
	if v.iterator == nil && v.err == nil {
		v.iterator, v.err = v.openIterator(v.store.newLookupOptions())
	}
	paced := *v
	paced.pacer = scheduling.NewPacer(&v.store.engine.idle, func() float64 { return urgency })
	// The copy must retain no iterator of its own, which Close would miss.
	paced.filter, paced.idleIterator = nil, nil
	return &paced
}

type pacedIterator struct {
	kv.Iterator
	pacer     *scheduling.Pacer
	stepCount int
}

func (i *pacedIterator) SeekGE(key []byte) bool {
	i.pacer.YieldIfDue()
	return i.Iterator.SeekGE(key)
}

func (i *pacedIterator) Next() bool {
	i.stepCount++
	if i.stepCount%pacedStepCount == 0 {
		i.pacer.YieldIfDue()
	}
	return i.Iterator.Next()
}

// pacedFile is a table that a flush or compaction writes. Pebble builds the next
// block only after the previous one is written, so pacing the writes paces the work.
type pacedFile struct {
	vfs.File
	health *health
	buffer *bufio.Writer
	pacer  *scheduling.Pacer
}

func (s *Store) newPacedFile(file vfs.File, category vfs.DiskWriteCategory) *pacedFile {
	pacer := scheduling.NewPacer(&s.engine.idle, func() float64 { return s.getTableUrgency(category) })
	return &pacedFile{file, s.health, bufio.NewWriterSize(file, tableBufferSize), pacer}
}

func (s *Store) getTableUrgency(category vfs.DiskWriteCategory) float64 {
	if category == flushCategory {
		return s.unflushed.getFlushUrgency()
	}
	return s.scheduler.getInheritedUrgency()
}

func (f *pacedFile) Write(data []byte) (_ int, err error) {
	defer f.health.containPanic(&err)
	f.pacer.YieldIfDue()
	return f.buffer.Write(data)
}

func (f *pacedFile) Sync() error     { return f.runAfterFlush(f.File.Sync) }
func (f *pacedFile) SyncData() error { return f.runAfterFlush(f.File.SyncData) }
func (f *pacedFile) Close() error    { return f.runAfterFlush(f.File.Close) }

func (f *pacedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.runAfterFlush(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}

func (f *pacedFile) runAfterFlush(operation func() error) (err error) {
	defer f.health.containPanic(&err)
	return errors.Join(f.buffer.Flush(), operation())
}
