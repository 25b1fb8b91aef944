package replicahost

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/node/replicadir"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

func (r *hostedReplica) getDirectory() replicadir.Directory {
	return replicadir.Directory{FS: r.host.config.Directory.FS(), Path: r.host.config.Directory.ReplicaPath(r.name)}
}

func (r *hostedReplica) openFiles() (*replicadir.Files, error) {
	return r.getDirectory().Open(r.host.config.Engine)
}

// openFilesForRun reads the log in a replay slot. storeOpenDuration does not depend on the size of the store.
func (r *hostedReplica) openFilesForRun() (_ *replicadir.Files, storeOpenDuration time.Duration, _ error) {
	startTime := time.Now()
	openLog := func(fs vfs.FS, directory string, flushedIndex uint64) (*raftlog.Log, error) {
		storeOpenDuration = time.Since(startTime)
		if err := raftlog.Trim(fs, directory, flushedIndex); err != nil {
			return nil, err
		}
		return raftlog.OpenWithReadLimit(fs, directory, r.runInReplaySlot)
	}
	files, err := r.getDirectory().OpenWithLog(r.host.config.Engine, openLog)
	return files, storeOpenDuration, err
}

// archiveStore adds a replica with the current content of store to the archive. It consists of hard links.
func (r *hostedReplica) archiveStore(ctx context.Context, store *storage.Store) error {
	checkpoint, err := store.NewCheckpoint()
	if err != nil {
		return err
	}
	defer checkpoint.Close()
	if err := r.host.directorySlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.host.directorySlot.Release(1)
	path, err := r.host.config.Directory.CreateArchive(r.name.Cell, func(path string) error {
		archive := replicadir.Directory{FS: r.host.config.Directory.FS(), Path: path}
		return archive.CreateFromCheckpoint(checkpoint, r.getManifest())
	})
	if err == nil {
		r.logger.Warn("archived the store before a dispute deletes its copy of a span", "path", path)
	}
	return err
}
