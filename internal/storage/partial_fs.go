package storage

import (
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// partialFS is the file system of a PartialStore. It holds an empty file instead of each
// table of the checkpoint until that table is opened.
//
// Pebble retries a failed flush forever, and panics after a failed write of metadata. The
// store is never opened again, so partialFS discards all metadata. A failed write of a table
// fails health and appears to succeed.
type partialFS struct {
	vfs.FS
	health         *health
	checkFreeSpace func(size int64) error
	fetchesByName  map[string]func() error
}

// addFiles fetches each file other than a table at once.
func (fs *partialFS) addFiles(directory string, names []string, fetch func(fileIndex int) error) error {
	err := fs.MkdirAll(directory, 0o700)
	for i := 0; err == nil && i < len(names); i++ {
		if !isTablePath(names[i]) {
			err = fetch(i)
			continue
		}
		fs.fetchesByName[names[i]] = sync.OnceValue(func() error { return fetch(i) })
		var placeholder vfs.File
		placeholder, err = fs.FS.Create(fs.PathJoin(directory, names[i]), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = placeholder.Close()
		}
	}
	return err
}

func (fs *partialFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	err := fs.health.getFailure()
	if fetch := fs.fetchesByName[fs.PathBase(path)]; fetch != nil && err == nil {
		err = fetch()
	}
	if err != nil {
		return nil, err
	}
	return fs.FS.Open(path, options...)
}

func (fs *partialFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isTablePath(path) {
		return createDiscardedFile()
	}
	var file vfs.File
	err := cmp.Or(fs.health.getFailure(), fs.checkFreeSpace(partialMemtableSize))
	if err == nil {
		file, err = fs.FS.Create(path, category)
	}
	if err != nil {
		fs.health.fail(err)
		return createDiscardedFile()
	}
	return guardedTable{file, fs.health}, nil
}

// OpenDir serves only Pebble's syncs.
func (fs *partialFS) OpenDir(string) (vfs.File, error) { return createDiscardedFile() }

// Rename is called only for metadata.
func (fs *partialFS) Rename(_, _ string) error { return nil }

// guardedTable reports its errors only to health.
type guardedTable struct {
	vfs.File
	health *health
}

func (t guardedTable) recordError(err error) error {
	if err != nil {
		t.health.fail(err)
	}
	return nil
}

func (t guardedTable) Write(data []byte) (int, error) {
	_, err := t.File.Write(data)
	return len(data), t.recordError(err)
}

func (t guardedTable) Close() error    { return t.recordError(t.File.Close()) }
func (t guardedTable) Sync() error     { return t.recordError(t.File.Sync()) }
func (t guardedTable) SyncData() error { return t.recordError(t.File.SyncData()) }

func (t guardedTable) SyncTo(length int64) (bool, error) {
	isFullSync, err := t.File.SyncTo(length)
	return isFullSync, t.recordError(err)
}
