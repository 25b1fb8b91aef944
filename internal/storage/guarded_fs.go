package storage

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

// guardedFS is the file system of one store's Pebble database.
//
// Pebble recovers from a failed write of a table. After a failed write of
// metadata (the manifest, a marker, a directory) it panics on its own goroutine
// or retries forever. guardedFS therefore reports such a write as successful,
// fails the store, and discards every later change. The files then look as if
// the process had crashed at that write, and Pebble can still be closed. Callers
// cannot be misled, because each operation of a Store checks its health.
type guardedFS struct {
	vfs.FS
	store *Store
}

// guardChange runs change unless the store has failed, and never returns an error.
func (fs guardedFS) guardChange(change func() error) error {
	defer fs.store.health.containPanic(new(error))
	if fs.store.health.getFailure() == nil {
		if err := change(); err != nil {
			fs.store.health.fail(err)
		}
	}
	return nil
}

// isCheckpointPath exempts checkpoints, whose errors Pebble returns to the caller.
func (fs guardedFS) isCheckpointPath(path string) bool {
	return strings.HasPrefix(path, fs.store.getCheckpointsDirectory())
}

func (fs guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	switch {
	case fs.isCheckpointPath(path):
		return fs.FS.Create(path, category)
	case isTablePath(path):
		return fs.createTable(path, category)
	default:
		return fs.createMetadataFile(path, category)
	}
}

func (fs guardedFS) createTable(path string, category vfs.DiskWriteCategory) (_ vfs.File, err error) {
	defer fs.store.health.containPanic(&err)
	fs.store.health.waitForRetry()
	if fs.store.isIngesting.Load() && fs.store.health.getFailure() != nil {
		return createDiscardedFile() // See Store.ingestOrFail.
	}
	if err := errors.Join(fs.store.syncStagedFiles(), fs.store.health.getFailure()); err != nil {
		return nil, err
	}
	file, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return fs.store.newPacedFile(file, category), nil
}

func (fs guardedFS) createMetadataFile(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(path), "marker.manifest") {
		// Pebble syncs the directory only after it has created both a manifest
		// and its marker, so a crash could keep the marker alone.
		_ = fs.guardChange(func() error { return atomicfile.SyncDirectory(fs.FS, fs.PathDir(path)) })
	}
	var file vfs.File
	_ = fs.guardChange(func() error {
		created, err := fs.FS.Create(path, category)
		if err == nil {
			file = created
		}
		return err
	})
	if file == nil {
		return createDiscardedFile()
	}
	return &metadataFile{File: file, fs: fs, path: path}, nil
}

func createDiscardedFile() (vfs.File, error) {
	return vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
}

func (fs guardedFS) Open(path string, options ...vfs.OpenOption) (_ vfs.File, err error) {
	defer fs.store.health.containPanic(&err)
	fs.store.health.waitForRetryIfFailed()
	fs.store.beginDiskRead()
	defer fs.store.endDiskRead()
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, fs.store.health.recordReadError(err)
	}
	return readFile{file, fs.store, fs.store.engine.warmup.findTable(path)}, nil
}

func (fs guardedFS) OpenDir(path string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	if fs.isCheckpointPath(path) {
		return checkpointDirectoryFile{directory}, nil
	}
	return &metadataFile{File: directory, fs: fs, path: path}, nil
}

// checkpointDirectoryFile omits the sync, at whose failure Pebble panics. No checkpoint outlasts a crash.
type checkpointDirectoryFile struct{ vfs.File }

func (checkpointDirectoryFile) Sync() error { return nil }

func (fs guardedFS) Rename(oldPath, newPath string) error {
	return fs.guardChange(func() error {
		checksum, found := fs.store.metadata.removeChecksum(oldPath)
		fs.store.metadata.removeChecksum(newPath)
		err := fs.FS.Rename(oldPath, newPath)
		if err == nil && found {
			fs.store.metadata.setChecksum(newPath, checksum)
		}
		return err
	})
}

// Remove returns its error, which Pebble tolerates.
func (fs guardedFS) Remove(path string) (err error) {
	defer fs.store.health.containPanic(&err)
	if fs.store.health.getFailure() != nil {
		return nil
	}
	fs.store.metadata.removeChecksum(path)
	return fs.FS.Remove(path)
}

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }

type metadataFile struct {
	vfs.File
	fs      guardedFS
	path    string
	written fileChecksum
}

func (f *metadataFile) Write(data []byte) (int, error) {
	return len(data), f.fs.guardChange(func() error {
		f.written = f.written.addData(data) // A vfs.File may modify data.
		_, err := f.File.Write(data)
		if err == nil {
			f.fs.store.metadata.setChecksum(f.path, f.written)
		}
		return err
	})
}

func (f *metadataFile) Sync() error     { return f.fs.guardChange(f.File.Sync) }
func (f *metadataFile) SyncData() error { return f.fs.guardChange(f.File.SyncData) }
