// Package replicadir reads and writes the directory of one replica: its manifest, log and store.
//
// It runs no replica and calls no node, so it also opens archives offline. The caller keeps a
// directory from being opened twice.
package replicadir

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// The entries of a replica's directory.
const (
	logName      = "log"
	storeName    = "store"
	manifestName = "manifest"
)

// Directory is the directory of a hosted or archived replica.
type Directory struct {
	FS   vfs.FS
	Path string
}

// Files is the open log and store of a replica.
type Files struct {
	Log   *raftlog.Log
	Store *storage.Store
}

// openLogFunc opens the log of a store that has flushed the entries up to flushedIndex.
type openLogFunc func(fs vfs.FS, directory string, flushedIndex uint64) (*raftlog.Log, error)

// OpenOptions holds the arguments of Open.
type OpenOptions struct {
	Log raftlog.OpenOptions
	// AfterStoreOpen may be nil.
	AfterStoreOpen func()
}

func (d Directory) joinPath(name string) string { return d.FS.PathJoin(d.Path, name) }

// Create creates an empty log, and takes over the closed store at adoptedStorePath unless that is empty.
func (d Directory) Create(engine *storage.Engine, journal *raftlog.Journal, adoptedStorePath string) (*Files, error) {
	if adoptedStorePath != "" {
		if err := d.FS.Rename(adoptedStorePath, d.joinPath(storeName)); err != nil {
			return nil, err
		}
	}
	return d.openFiles(engine, func(vfs.FS, string, uint64) (*raftlog.Log, error) { return d.createLog(journal) })
}

// Open returns kv.ErrCorruption if a file is missing.
func (d Directory) Open(engine *storage.Engine, options OpenOptions) (*Files, error) {
	files, err := d.openFiles(engine, options.trimAndOpenLog)
	if errors.Is(err, os.ErrNotExist) {
		// A replica's directory gets its name only once it is complete.
		return nil, fmt.Errorf("%w: %w", kv.ErrCorruption, err)
	}
	return files, err
}

func (d Directory) createLog(journal *raftlog.Journal) (*raftlog.Log, error) {
	return raftlog.CreateWithOptions(d.FS, d.joinPath(logName), raftlog.OpenOptions{Journal: journal})
}

func (o OpenOptions) trimAndOpenLog(fs vfs.FS, directory string, flushedIndex uint64) (*raftlog.Log, error) {
	if o.AfterStoreOpen != nil {
		o.AfterStoreOpen()
	}
	if err := raftlog.Trim(fs, directory, flushedIndex); err != nil {
		return nil, err
	}
	return raftlog.OpenWithOptions(fs, directory, o.Log)
}

func (d Directory) openFiles(engine *storage.Engine, openLog openLogFunc) (*Files, error) {
	store, err := engine.Open(d.joinPath(storeName))
	if err != nil {
		return nil, err
	}
	log, err := openLog(d.FS, d.joinPath(logName), store.FlushedIndex())
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return &Files{log, store}, nil
}

// Close closes the store and the log.
func (f *Files) Close() error { return errors.Join(f.Store.Close(), f.Log.Close()) }

// CloseOrLog is Close for a caller that cannot act on the error.
func (f *Files) CloseOrLog(logger *slog.Logger) {
	if err := f.Close(); err != nil {
		logger.Warn("failed to close the replica's files", "error", err)
	}
}
