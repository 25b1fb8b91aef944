package replicahost

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/node/replicadir"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

func (r *hostedReplica) getDirectory() replicadir.Directory {
	return replicadir.Directory{FS: r.host.config.Directory.FS(), Path: r.host.config.Directory.ReplicaPath(r.name)}
}

func (r *hostedReplica) openFiles() (*replicadir.Files, error) {
	options := replicadir.OpenOptions{Log: raftlog.OpenOptions{Journal: r.host.config.Journal}}
	return r.getDirectory().Open(r.host.config.Engine, options)
}

// openFilesForRun reads the log in a replay slot. storeOpenDuration does not depend on the size of the store.
func (r *hostedReplica) openFilesForRun() (_ *replicadir.Files, storeOpenDuration time.Duration, _ error) {
	startTime := time.Now()
	files, err := r.getDirectory().Open(r.host.config.Engine, replicadir.OpenOptions{
		Log:            raftlog.OpenOptions{Journal: r.host.config.Journal, LimitRead: r.runInReplaySlot},
		AfterStoreOpen: func() { storeOpenDuration = time.Since(startTime) },
	})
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
		return archive.CreateFromCheckpoint(checkpoint, r.host.config.Journal, r.getManifest())
	})
	if err == nil {
		r.logger.Warn("archived the store before a dispute deletes its copy of a span", "path", path)
	}
	return err
}
