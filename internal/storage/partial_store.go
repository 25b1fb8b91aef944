package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
)

const partialMemtableSize = 16 << 20

// PartialStore is a temporary copy of some ranges of a remote checkpoint, to which later
// entries can be applied. It fetches a table only when a read needs it. It is a kv.Reader
// whose results outside those ranges are arbitrary.
type PartialStore struct {
	fs        vfs.FS
	directory string
	ranges    []kv.Range
	db        *pebble.DB
}

// fetchingFS holds an empty file in place of each table until the table is opened.
type fetchingFS struct {
	vfs.FS
	fetchesByName map[string]func() error
}

func (f *fetchingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if fetch := f.fetchesByName[f.PathBase(path)]; fetch != nil {
		if err := fetch(); err != nil {
			return nil, err
		}
	}
	return f.FS.Open(path, options...)
}

// OpenPartialStore creates directory, which Close deletes. fetch must pass one of fileNames
// to WriteCheckpointFile.
func (e *Engine) OpenPartialStore(
	directory string, ranges []kv.Range, fileNames []string, fetch func(fileIndex int) error,
) (*PartialStore, error) {
	s := &PartialStore{fs: e.config.FS, directory: directory, ranges: ranges}
	fs, err := s.createFiles(fileNames, fetch)
	if err == nil {
		options := &pebble.Options{
			FS:     fs,
			Logger: pebbleLogger{e.config.Logger, newHealth()},
			// The read that finds damage returns it too.
			EventListener:               &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
			MemTableSize:                partialMemtableSize,
			L0StopWritesThreshold:       math.MaxInt32,
			DisableWAL:                  true,
			DisableAutomaticCompactions: true,
			DisableConsistencyCheck:     true,
			DisableTableStats:           true,
		}
		options.Experimental.DisableIngestAsFlushable = func() bool { return true }
		s.db, err = pebble.Open(directory, options)
	}
	if err != nil {
		return nil, errors.Join(err, s.fs.RemoveAll(directory))
	}
	return s, nil
}

func (s *PartialStore) createFiles(names []string, fetch func(fileIndex int) error) (vfs.FS, error) {
	fs := &fetchingFS{s.fs, map[string]func() error{}}
	err := fs.MkdirAll(s.directory, 0o700)
	for i := 0; err == nil && i < len(names); i++ {
		if !isTablePath(names[i]) {
			err = fetch(i)
			continue
		}
		fs.fetchesByName[names[i]] = sync.OnceValue(func() error { return fetch(i) })
		var placeholder vfs.File
		placeholder, err = fs.Create(fs.PathJoin(s.directory, names[i]), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = placeholder.Close()
		}
	}
	return fs, err
}

// IngestTable adds the keys of a table. Call it for each table of an entry before Apply.
func (s *PartialStore) IngestTable(encoded []byte) error {
	path := s.fs.PathJoin(s.directory, "ingested")
	if err := atomicfile.Write(s.fs, path, encoded); err != nil {
		return err
	}
	return s.db.Ingest(context.Background(), []string{path})
}

// Apply performs those writes of an entry that affect the store's ranges.
func (s *PartialStore) Apply(effects kv.Batch) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	for operation, err := range effects.All() {
		for i := 0; err == nil && i < len(s.ranges); i++ {
			err = stageWithin(batch, operation, s.ranges[i])
		}
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

func stageWithin(batch *pebble.Batch, operation kv.Operation, bounds kv.Range) error {
	switch {
	case operation.Kind == kv.OperationSet && bounds.Contains(operation.Key):
		return batch.Set(operation.Key, operation.Value, nil)
	case operation.Kind == kv.OperationDelete && bounds.Contains(operation.Key):
		return batch.Delete(operation.Key, nil)
	case operation.Kind == kv.OperationDeleteRange:
		if deleted := bounds.Intersect(kv.Range{Start: operation.Key, End: operation.End}); !deleted.IsEmpty() {
			return batch.DeleteRange(deleted.Start, deleted.End, nil)
		}
	case operation.Kind == kv.OperationTableChunk:
		return fmt.Errorf("the entry has a chunk of table %x, expected only whole tables", operation.Key)
	}
	return nil
}

// Get implements kv.Reader.
func (s *PartialStore) Get(key []byte) ([]byte, bool, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	defer closer.Close()
	return bytes.Clone(value), true, nil
}

// NewIterator implements kv.Reader.
func (s *PartialStore) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End})
	return partialIterator{iterator}, err
}

type partialIterator struct{ *pebble.Iterator }

// SeekGE keeps an earlier read error for Close, where Pebble's would clear it.
func (i partialIterator) SeekGE(key []byte) bool { return i.Error() == nil && i.Iterator.SeekGE(key) }

// Close deletes the store.
func (s *PartialStore) Close() error { return errors.Join(s.db.Close(), s.fs.RemoveAll(s.directory)) }
