package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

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
	config PartialStoreConfig
	fs     vfs.FS
	health *health
	db     *pebble.DB
}

// PartialStoreConfig describes a PartialStore and its checkpoint.
type PartialStoreConfig struct {
	// OpenPartialStore creates Directory, and Close deletes it.
	Directory string
	Ranges    []kv.Range
	FileNames []string
	// FetchFile must pass one of FileNames to WriteCheckpointFile.
	FetchFile func(fileIndex int) error
	// CheckFreeSpace precedes the creation of any other file, of at most size bytes. Its error fails the store.
	CheckFreeSpace func(size int64) error
}

// OpenPartialStore fetches the metadata of the checkpoint.
func (e *Engine) OpenPartialStore(config PartialStoreConfig) (*PartialStore, error) {
	s := &PartialStore{config: config, fs: e.config.FS, health: newHealth()}
	fs := &partialFS{s.fs, s.health, config.CheckFreeSpace, map[string]func() error{}}
	err := fs.addFiles(config.Directory, config.FileNames, config.FetchFile)
	if err == nil {
		options := &pebble.Options{
			FS:     fs,
			Logger: pebbleLogger{e.config.Logger, s.health},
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
		s.db, err = pebble.Open(config.Directory, options)
	}
	if err != nil {
		return nil, errors.Join(err, s.fs.RemoveAll(config.Directory))
	}
	return s, nil
}

// IngestTable adds the keys of a table. Call it for each table of an entry before Apply.
func (s *PartialStore) IngestTable(encoded []byte) error {
	if err := s.config.CheckFreeSpace(int64(len(encoded))); err != nil {
		return err
	}
	path := s.fs.PathJoin(s.config.Directory, "ingested")
	if err := atomicfile.Write(s.fs, path, encoded); err != nil {
		return err
	}
	return cmp.Or(s.db.Ingest(context.Background(), []string{path}), s.health.getFailure())
}

// Apply performs those writes of an entry that affect the store's ranges.
func (s *PartialStore) Apply(effects kv.Batch) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	for operation, err := range effects.All() {
		for i := 0; err == nil && i < len(s.config.Ranges); i++ {
			err = stageWithin(batch, operation, s.config.Ranges[i])
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(batch.Commit(pebble.NoSync), s.health.getFailure())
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
func (s *PartialStore) Close() error {
	return errors.Join(s.db.Close(), s.fs.RemoveAll(s.config.Directory))
}
