package replicahost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// InspectArchives implements peerpb.HostServiceServer.
func (h *Host) InspectArchives(
	ctx context.Context, target *peerpb.HostTarget,
) (*peerpb.InspectReplicasResponse, error) {
	response, directory := &peerpb.InspectReplicasResponse{ProtocolVersion: peerpb.CurrentProtocol}, h.config.Directory
	return response, h.withDirectories(ctx, target, func(cell routing.CellID) error {
		names, err := directory.ListArchives()
		if err != nil {
			return err
		}
		names = slices.DeleteFunc(names, func(name datadir.ReplicaName) bool { return name.Cell != cell })
		response.TermStarts = h.termStarts.listTermStarts(cell)
		for _, name := range names {
			path := directory.ArchivePath(name)
			manifest, err := readManifest(directory, name, path)
			if err != nil {
				return err
			}
			inspection := &peerpb.ReplicaInspection{Sequence: name.Sequence, Archive: name.String(), Manifest: manifest}
			response.Replicas = append(response.Replicas, inspection)
			if err := h.inspectDirectory(path, target, inspection); err != nil {
				inspection.OpenError = err.Error()
			}
		}
		return nil
	})
}

// ArchiveReplicas implements peerpb.HostServiceServer.
func (h *Host) ArchiveReplicas(
	ctx context.Context, target *peerpb.HostTarget,
) (*peerpb.ArchiveReplicasResponse, error) {
	return &peerpb.ArchiveReplicasResponse{}, h.withDirectories(ctx, target, func(cell routing.CellID) error {
		return archiveReplicas(ctx, h.listCellReplicas(cell))
	})
}

// archiveReplicas requires directorySlot.
func archiveReplicas(ctx context.Context, replicas []*hostedReplica) error {
	for _, r := range replicas {
		if err := r.stop(ctx); err != nil {
			return err
		}
		if err := r.removeDirectory(archiveDirectory); err != nil {
			return err
		}
	}
	return nil
}

// restoredReason is the suspicion of a replica between restoreArchive and its recovery.
const restoredReason = "it was restored from the archive"

// restoreArchive makes an archive the node's only replica of its cell. That replica
// is suspect, and returns to the archive unless it is recovered. It requires directorySlot.
func (h *Host) restoreArchive(ctx context.Context, name datadir.ReplicaName) error {
	directory := h.config.Directory
	manifest, err := readManifest(directory, name, directory.ArchivePath(name))
	if err != nil {
		return err
	}
	manifest.Suspicion = &peerpb.Suspicion{Reason: restoredReason}
	if err := writeManifest(directory.FS(), directory.ArchivePath(name), manifest); err != nil {
		return err
	}
	if err := archiveReplicas(ctx, h.listCellReplicas(name.Cell)); err != nil {
		return err
	}
	if err := directory.RestoreArchive(name); err != nil {
		return err
	}
	restored := h.newHostedReplica(name, manifest)
	h.addReplica(restored)
	restored.start()
	return nil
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
	fs := r.host.config.Directory.FS()
	path, err := r.host.config.Directory.CreateArchive(r.name.Cell, func(path string) error {
		log, err := raftlog.Create(fs, fs.PathJoin(path, logName))
		if err != nil {
			return err
		}
		err = errors.Join(log.Close(), linkFiles(fs, checkpoint, fs.PathJoin(path, storeName)))
		return errors.Join(err, writeManifest(fs, path, r.getManifest()))
	})
	if err == nil {
		r.logger.Warn("archived the store before a dispute deletes its copy of a span", "path", path)
	}
	return err
}

func linkFiles(fs vfs.FS, checkpoint *storage.Checkpoint, directory string) error {
	err := fs.MkdirAll(directory, 0o750)
	for _, name := range checkpoint.FileNames() {
		source := fs.PathJoin(checkpoint.Directory(), name)
		err = cmp.Or(err, vfs.LinkOrCopy(fs, source, fs.PathJoin(directory, name)))
	}
	return cmp.Or(err, atomicfile.SyncDirectory(fs, directory))
}

// Archive is an open archived replica.
type Archive struct {
	// Manifest is nil if it is unreadable.
	Manifest *peerpb.ReplicaManifest
	files    *replicaFiles
}

// OpenArchive needs no running node. It passes use a copy of the store, because an applied entry counts as committed.
func OpenArchive(fs vfs.FS, path string, use func(Archive) error) error {
	if fs.PathBase(fs.PathDir(path)) == datadir.ReplicasName {
		return fmt.Errorf("%s is a replica that its node may still use, expected a directory in archive/", path)
	}
	if _, err := fs.Stat(fs.PathJoin(path, logName)); err != nil {
		return fmt.Errorf("%s is not an archived replica: %w", path, err)
	}
	manifest := &peerpb.ReplicaManifest{}
	content, err := atomicfile.ReadChecksummed(fs, fs.PathJoin(path, manifestName))
	if err != nil || manifest.UnmarshalVT(content) != nil {
		manifest = nil
	}
	engine := storage.NewEngine(storage.EngineConfig{FS: fs, Logger: slog.New(slog.DiscardHandler)})
	defer engine.Close()
	files, err := openFilesWith(engine, fs, trimAndOpenLog, path)
	if err != nil {
		return err
	}
	err = files.store.WithScratchCopy(func(scratch *storage.Store) error {
		return use(Archive{manifest, &replicaFiles{files.log, scratch}})
	})
	return errors.Join(err, files.close())
}

// Inspect describes the state that Read would show with the same termStarts.
func (a Archive) Inspect(
	inspectReplica InspectFunc, termStarts []*peerpb.TermStart,
) (*peerpb.ReplicaInspection, error) {
	inspection := &peerpb.ReplicaInspection{Manifest: a.Manifest}
	return inspection, a.files.inspect(inspectReplica, &peerpb.HostTarget{TermStarts: termStarts}, inspection)
}

// Read applies the log as a recovery with termStarts would, and calls read with the result. It must be the last call.
func (a Archive) Read(termStarts []*peerpb.TermStart, read func(kv.Reader) error) error {
	if err := replica.ApplyLog(a.files.log, a.files.store, selectTermStarts(termStarts, a.Manifest)...); err != nil {
		return err
	}
	view := a.files.store.NewView()
	defer view.Close()
	return read(view)
}
