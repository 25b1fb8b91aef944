package storage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

// stagedFilePrefix starts the name of an incomplete table in a checkpoint, which has no subdirectories.
const stagedFilePrefix = "staged-"

// CheckpointFile describes one immutable file of a checkpoint. Only all three fields
// together identify its content: other stores and later checkpoints reuse names.
type CheckpointFile struct {
	Name string
	Size int64
	// Checksum is the XXH64 of the content.
	Checksum uint64
}

// Checkpoint is a copy of a store's files, made of hard links, and a kv.Reader of its
// content. Like a store after a crash, it may hold tables that entries after Applied
// ingested. Its methods on files are safe for concurrent use.
type Checkpoint struct {
	Snapshot
	directory string
	fileNames []string
	db        *pebble.DB
}

func (s *Store) getCheckpointsDirectory() string {
	return s.engine.config.FS.PathJoin(s.directory, "checkpoints")
}

// NewCheckpoint flushes the store and returns a checkpoint that includes every entry
// applied before the call. The caller must close it before the store.
func (s *Store) NewCheckpoint() (*Checkpoint, error) {
	pacer := s.Budget().NewPacer(scheduling.MaintenanceWork)
	c := &Checkpoint{
		Snapshot:  Snapshot{View: &View{store: s, err: errViewClosed, pacer: pacer}},
		directory: s.engine.config.FS.PathJoin(s.getCheckpointsDirectory(), rand.Text()),
	}
	if err := c.create(); err != nil {
		c.Close()
		return nil, fmt.Errorf("create checkpoint of %s: %w", s.directory, err)
	}
	s.tableChecksums.retainOnly(c.fileNames)
	return c, nil
}

func (c *Checkpoint) create() (err error) {
	store, fs := c.store, c.store.engine.config.FS
	if err := store.Flush(); err != nil {
		return err
	}
	// The manifest of a failed store lacks the changes that guardedFS discarded.
	if err := errors.Join(store.db.Checkpoint(c.directory), store.health.getFailure()); err != nil {
		return cmp.Or(store.health.getFailure(), classifyError(err))
	}
	if c.fileNames, err = fs.List(c.directory); err != nil {
		return err
	}
	c.db, err = pebble.Open(c.directory, &pebble.Options{
		FS:                fs,
		Cache:             store.engine.blocks,
		FileCache:         store.engine.files,
		Logger:            store.options.Logger,
		EventListener:     &pebble.EventListener{DataCorruption: store.options.EventListener.DataCorruption},
		ReadOnly:          true,
		DisableTableStats: true,
	})
	if err != nil {
		return classifyError(err)
	}
	sources, err := newReadSources(c.db)
	if err != nil {
		return err
	}
	c.state, c.err = &storeState{sources: sources}, nil
	if c.applied, err = c.readApplied(); err != nil {
		return err
	}
	err = scanPartialTables(c, c.copyStagedFile)
	slices.Sort(c.fileNames)
	return err
}

func (c *Checkpoint) copyStagedFile(tableKey []byte, expected fileChecksum) error {
	data, err := c.readStagedFile(tableKey, expected)
	if err != nil {
		return fmt.Errorf("read staged table %x: %w", tableKey, err)
	}
	file := CheckpointFile{stagedFilePrefix + hex.EncodeToString(tableKey), int64(len(data)), xxhash.Sum64(data)}
	c.fileNames = append(c.fileNames, file.Name)
	return c.store.engine.WriteCheckpointFile(c.directory, file, bytes.NewReader(data))
}

// Directory returns where the files of FileNames are.
func (c *Checkpoint) Directory() string { return c.directory }

// FileNames returns the sorted names of the checkpoint's files. Some files are empty.
func (c *Checkpoint) FileNames() []string { return c.fileNames }

// OpenFile opens one of FileNames for reading.
func (c *Checkpoint) OpenFile(name string) (vfs.File, error) {
	file, err := c.store.engine.config.FS.Open(c.getPath(name), vfs.SequentialReadsOption)
	if err != nil {
		return nil, err
	}
	return pacedSourceFile{file, c.store.Budget()}, nil
}

func (c *Checkpoint) getPath(name string) string {
	return c.store.engine.config.FS.PathJoin(c.directory, name)
}

// VerifyTables reads every table from the disk, and reports a damaged one as kv.ErrCorruption.
func (c *Checkpoint) VerifyTables(ctx context.Context) error {
	verifiers := fileVerifiers{}
	for _, name := range c.fileNames {
		if isTablePath(name) {
			verifiers[c.getPath(name)] = c.store.scrubTable
		}
	}
	return c.store.verifyListedFiles(ctx, func() (fileVerifiers, error) { return verifiers, nil }, nil)
}

// DescribeFile returns the size and checksum of one of FileNames. It reads a table only
// once while the store is open, and reports a damaged one as kv.ErrCorruption.
func (c *Checkpoint) DescribeFile(name string) (CheckpointFile, error) {
	if described, found := c.store.tableChecksums.findFile(name); found {
		return described, nil
	}
	file, err := c.OpenFile(name)
	if err != nil {
		return CheckpointFile{}, err
	}
	defer file.Close()
	hash := xxhash.New()
	size, err := io.Copy(hash, file)
	described := CheckpointFile{name, size, hash.Sum64()}
	if err != nil || !isTablePath(name) {
		return described, err
	}
	if err := c.store.scrubTable(file); err != nil {
		return CheckpointFile{}, fmt.Errorf("verify %s: %w", name, classifyError(err))
	}
	c.store.tableChecksums.add(described)
	return described, nil
}

// Close deletes the checkpoint. The next Open deletes any files that remain.
func (c *Checkpoint) Close() {
	c.View.Close()
	if c.db != nil {
		_ = c.db.Close()
	}
	_ = c.store.engine.config.FS.RemoveAll(c.directory)
}

// IsDamage reports whether an error from reading a checkpoint shows damage to its store.
func IsDamage(err error) bool {
	return errors.Is(err, kv.ErrCorruption) || atomicfile.IsUnreadable(err)
}

func isTablePath(path string) bool { return strings.HasSuffix(path, ".sst") }

// tableChecksums caches the descriptions of a store's tables. It is safe for concurrent use.
type tableChecksums struct {
	mutex  sync.Mutex
	byName map[string]CheckpointFile
}

func (t *tableChecksums) findFile(name string) (_ CheckpointFile, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file, found := t.byName[name]
	return file, found
}

func (t *tableChecksums) add(file CheckpointFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byName == nil {
		t.byName = map[string]CheckpointFile{}
	}
	t.byName[file.Name] = file
}

func (t *tableChecksums) retainOnly(sortedNames []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byName, func(name string, _ CheckpointFile) bool {
		_, isLive := slices.BinarySearch(sortedNames, name)
		return !isLive
	})
}
