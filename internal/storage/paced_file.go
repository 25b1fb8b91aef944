package storage

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/scheduling"
)

// tableBufferSize replaces Pebble's one system call per block.
const tableBufferSize = 128 << 10

// pacedFile is a table that a flush or compaction writes. Pebble builds the next
// block only after the previous one is written, so pacing the writes paces the work.
type pacedFile struct {
	vfs.File
	buffer *bufio.Writer
	pacer  *scheduling.Pacer
}

func (fs guardedFS) newPacedFile(file vfs.File) *pacedFile {
	isUrgent := func() bool { return fs.scheduler.hasBacklog() || fs.store.unflushed.isFlushOverdue() }
	pacer := scheduling.NewPacer(&fs.store.engine.idle, isUrgent)
	return &pacedFile{file, bufio.NewWriterSize(file, tableBufferSize), pacer}
}

func (f *pacedFile) Write(data []byte) (int, error) {
	f.pacer.YieldIfDue()
	return f.buffer.Write(data)
}

func (f *pacedFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *pacedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f *pacedFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f *pacedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
