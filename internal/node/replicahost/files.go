package replicahost

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// The subdirectories of a replica.
const (
	logName   = "log"
	storeName = "store"
)

// replicaFiles is the open log and store of a replica.
type replicaFiles struct {
	log   *raftlog.Log
	store *storage.Store
}

func (h *Host) createFiles(replicaPath, adoptedStorePath string) (*replicaFiles, error) {
	if fs := h.config.Directory.FS(); adoptedStorePath != "" {
		if err := fs.Rename(adoptedStorePath, fs.PathJoin(replicaPath, storeName)); err != nil {
			return nil, err
		}
	}
	return openFilesWith(h.config.Engine, h.config.Directory.FS(), createLog, replicaPath)
}

func (r *hostedReplica) openFiles() (*replicaFiles, error) {
	return r.host.openFiles(r.host.config.Directory.ReplicaPath(r.name))
}

func (h *Host) openFiles(replicaPath string) (*replicaFiles, error) {
	return h.openFilesWithLog(replicaPath, trimAndOpenLog)
}

// openFilesForRun reads the log in a replay slot. storeOpenDuration does not depend on the size of the store.
func (r *hostedReplica) openFilesForRun() (_ *replicaFiles, storeOpenDuration time.Duration, _ error) {
	startTime := time.Now()
	openLog := func(fs vfs.FS, directory string, flushedIndex uint64) (*raftlog.Log, error) {
		storeOpenDuration = time.Since(startTime)
		if err := raftlog.Trim(fs, directory, flushedIndex); err != nil {
			return nil, err
		}
		return raftlog.OpenWithReadLimit(fs, directory, r.runInReplaySlot)
	}
	files, err := r.host.openFilesWithLog(r.host.config.Directory.ReplicaPath(r.name), openLog)
	return files, storeOpenDuration, err
}

func (h *Host) openFilesWithLog(replicaPath string, openLog openLogFunc) (*replicaFiles, error) {
	files, err := openFilesWith(h.config.Engine, h.config.Directory.FS(), openLog, replicaPath)
	if errors.Is(err, os.ErrNotExist) {
		// A replica's directory gets its name only once it is complete.
		return nil, fmt.Errorf("%w: %w", kv.ErrCorruption, err)
	}
	return files, err
}

func createLog(fs vfs.FS, directory string, _ uint64) (*raftlog.Log, error) {
	return raftlog.Create(fs, directory)
}

func trimAndOpenLog(fs vfs.FS, directory string, flushedIndex uint64) (*raftlog.Log, error) {
	if err := raftlog.Trim(fs, directory, flushedIndex); err != nil {
		return nil, err
	}
	return raftlog.Open(fs, directory)
}

type openLogFunc func(fs vfs.FS, directory string, flushedIndex uint64) (*raftlog.Log, error)

func openFilesWith(engine *storage.Engine, fs vfs.FS, openLog openLogFunc, replicaPath string) (*replicaFiles, error) {
	store, err := engine.Open(fs.PathJoin(replicaPath, storeName))
	if err != nil {
		return nil, err
	}
	log, err := openLog(fs, fs.PathJoin(replicaPath, logName), store.FlushedIndex())
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return &replicaFiles{log, store}, nil
}

func (f *replicaFiles) close() error { return errors.Join(f.store.Close(), f.log.Close()) }

func (f *replicaFiles) closeOrLog(logger *slog.Logger) {
	if err := f.close(); err != nil {
		logger.Warn("failed to close the replica's files", "error", err)
	}
}
