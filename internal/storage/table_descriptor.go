package storage

import (
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// openTableFile returns a file that keeps its descriptor if the engine has one to spare.
func (s *Store) openTableFile(path string) (sstable.ReadableFile, error) {
	reopened := reopenedFile{s.options.FS, path}
	if !s.engine.lookupDescriptors.TryAcquire(1) {
		return reopened, nil
	}
	file, err := reopened.open()
	if err != nil {
		s.engine.lookupDescriptors.Release(1)
		return nil, err
	}
	return countedFile{file, s.engine}, nil
}

type countedFile struct {
	vfs.File
	engine *Engine
}

func (f countedFile) Close() error {
	defer f.engine.lookupDescriptors.Release(1)
	return f.File.Close()
}

// reopenedFile opens its path for each read.
type reopenedFile struct {
	fs   vfs.FS
	path string
}

func (f reopenedFile) open() (vfs.File, error)     { return f.fs.Open(f.path, vfs.RandomReadsOption) }
func (f reopenedFile) Stat() (vfs.FileInfo, error) { return f.fs.Stat(f.path) }
func (reopenedFile) Close() error                  { return nil }

func (f reopenedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := f.open()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}
