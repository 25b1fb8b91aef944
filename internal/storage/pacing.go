package storage

import (
	"bufio"
	"context"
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
	// A value counts as one more step per pacedStepSize bytes. The pacer would otherwise take the
	// time for pacedStepCount large values for a wait, and not charge it.
	pacedStepSize = 512
	// flushCategory is how Pebble labels the tables of a flush.
	flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// Budget returns the budget of the node's background work.
func (s *Store) Budget() *scheduling.Budget { return s.engine.config.Budget }

// NewBackgroundView is NewPacedView for scheduling.MaintenanceWork.
func (s *Store) NewBackgroundView() *View { return s.NewPacedView(scheduling.MaintenanceWork) }

// NewPacedView is NewView for long scans. Its iterators are charged to class, and yield the processor to other work.
func (s *Store) NewPacedView(class scheduling.WorkClass) *View {
	view := s.NewView()
	view.pacer = s.Budget().NewPacer(class)
	return view
}

// SetUrgency paces the later scans of v as scheduling.Budget.NewUrgentPacer does.
func (v *View) SetUrgency(class scheduling.WorkClass, urgency float64) {
	v.pacer = v.store.Budget().NewUrgentPacer(class, func() float64 { return urgency })
}

// NewPacedReader returns a reader of v whose iterators are like those of NewPacedView. It is valid until v is closed.
func (v *View) NewPacedReader(class scheduling.WorkClass) kv.Reader {
	paced := *v
	paced.pacer = v.store.Budget().NewPacer(class)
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
	if i.stepCount++; i.stepCount >= pacedStepCount {
		i.stepCount = 0
		i.pacer.YieldIfDue()
	}
	return i.Iterator.Next()
}

func (i *pacedIterator) Value() []byte {
	value := i.Iterator.Value()
	i.stepCount += len(value) / pacedStepSize
	return value
}

// pacedSourceFile charges the bytes that are read from it to scheduling.MaintenanceWork.
type pacedSourceFile struct {
	vfs.File
	budget *scheduling.Budget
}

func (f pacedSourceFile) waitForBudget(size int) {
	// The wait is short, and the context never ends.
	_ = f.budget.WaitForWork(context.Background(), scheduling.MaintenanceWork, scheduling.EstimateCopyTime(size))
}

func (f pacedSourceFile) Read(buffer []byte) (int, error) {
	f.waitForBudget(len(buffer))
	return f.File.Read(buffer)
}

func (f pacedSourceFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.waitForBudget(len(buffer))
	return f.File.ReadAt(buffer, offset)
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
	class := scheduling.CompactionWork
	if category == flushCategory {
		class = scheduling.FlushWork
	}
	pacer := s.Budget().NewUrgentPacer(class, func() float64 { return s.getTableUrgency(category) })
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
