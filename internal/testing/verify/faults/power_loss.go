package faults

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/vokara/cellindex/internal/storage/directio"
)

// PowerLossSignal makes a process that uses NewFS lose power.
const PowerLossSignal = syscall.SIGUSR2

// powerLossFS is the real file system, plus what is needed to undo each write
// that has not been synced. SIGKILL alone loses nothing, because the page cache
// survives it. Directory operations are not undone.
type powerLossFS struct {
	vfs.FS
	// power is held for reading during each write, and exclusively once the power is lost.
	power sync.RWMutex
	mutex sync.Mutex
	// unsynced is in order of execution.
	unsynced   []undoRecord
	writeCount int
}

type undoRecord struct {
	writeNumber int
	target      *undoTarget
	offset      int64
	oldContent  []byte
	oldSize     int64
}

// undoTarget is a second descriptor of a file, which outlives Close and Rename.
// The garbage collector closes it.
type undoTarget struct {
	*os.File
	identity fs.FileInfo
}

func openUndoTarget(name string) (*undoTarget, error) {
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	identity, err := file.Stat()
	return &undoTarget{file, identity}, err
}

// exitOnPowerLoss makes the process revert its unsynced writes and exit on PowerLossSignal.
func (f *powerLossFS) exitOnPowerLoss() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, PowerLossSignal)
	go func() {
		<-signals
		slog.Warn("simulated power loss", "error", f.losePower())
		os.Exit(1)
	}()
}

func (f *powerLossFS) losePower() (err error) {
	f.power.Lock()
	f.mutex.Lock()
	for _, record := range slices.Backward(f.unsynced) {
		_, writeErr := record.target.WriteAt(record.oldContent, record.offset)
		err = errors.Join(err, writeErr)
		// Any truncation frees the blocks that are reserved past the end, which a power loss keeps.
		if info, statErr := record.target.Stat(); statErr != nil || info.Size() != record.oldSize {
			err = errors.Join(err, record.target.Truncate(record.oldSize))
		}
	}
	return err
}

// recordUndo precedes a write of size bytes at offset.
func (f *powerLossFS) recordUndo(target *undoTarget, offset int64, size int) error {
	info, err := target.Stat()
	if err != nil {
		return err
	}
	oldContent := make([]byte, max(0, min(int64(size), info.Size()-offset)))
	if _, err := target.ReadAt(oldContent, offset); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writeCount++
	f.unsynced = append(f.unsynced, undoRecord{f.writeCount, target, offset, oldContent, info.Size()})
	return nil
}

// InterceptDirectWrites implements directio.Interceptor. A direct write is durable only
// if the kernel reports O_DSYNC for its file; otherwise it may be in the disk's cache.
func (f *powerLossFS) InterceptDirectWrites(write directio.WriteFunc) directio.WriteFunc {
	return func(file *os.File, data []byte, offset int64) error {
		f.power.RLock()
		defer f.power.RUnlock()
		flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
		if err != nil {
			return err
		}
		if flags&unix.O_DSYNC == 0 {
			target, err := openUndoTarget(file.Name())
			if err != nil {
				return err
			}
			if err := f.recordUndo(target, offset, len(data)); err != nil {
				return err
			}
		}
		return write(file, data, offset)
	}
}

func (f *powerLossFS) Unwrap() vfs.FS { return f.FS }

func (f *powerLossFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return f.wrapFile(name, file, err)
}

func (f *powerLossFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(name, file, err)
}

func (f *powerLossFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return f.wrapFile(newName, file, err)
}

func (f *powerLossFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	target, err := openUndoTarget(name)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &powerLossFile{File: file, fs: f, target: target}, nil
}

type powerLossFile struct {
	vfs.File
	fs     *powerLossFS
	target *undoTarget
	// offset is the position of the next Write. No caller mixes Read and Write.
	offset int64
}

func (f *powerLossFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *powerLossFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.power.RLock()
	defer f.fs.power.RUnlock()
	if err := f.fs.recordUndo(f.target, offset, len(data)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *powerLossFile) Sync() error     { return f.syncWrites(f.File.Sync) }
func (f *powerLossFile) SyncData() error { return f.syncWrites(f.File.SyncData) }

// SyncTo never reports a full sync, so that the caller goes on to Sync or SyncData.
func (f *powerLossFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// syncWrites makes the file's earlier writes permanent, but not concurrent ones.
func (f *powerLossFile) syncWrites(syncFile func() error) error {
	f.fs.mutex.Lock()
	lastWrite := f.fs.writeCount
	f.fs.mutex.Unlock()
	if err := syncFile(); err != nil {
		return err
	}
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.fs.unsynced = slices.DeleteFunc(f.fs.unsynced, func(record undoRecord) bool {
		return record.writeNumber <= lastWrite && os.SameFile(record.target.identity, f.target.identity)
	})
	return nil
}
