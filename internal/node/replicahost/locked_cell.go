package replicahost

import (
	"cmp"
	"context"
	"errors"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/replicadir"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// restoredReason is the suspicion of a replica between RestoreArchive and its recovery.
const restoredReason = "it was restored from the archive"

// LockedCell gives access to the directories of a cell. It is valid only during WithLockedCell.
type LockedCell struct {
	ID   routing.CellID
	host *Host
}

// LockedReplica is one directory of a LockedCell.
type LockedReplica struct {
	Name   datadir.ReplicaName
	hosted *hostedReplica
}

// WithLockedCell runs task for the cell of target, while no other replica is created, recovered or deleted.
func (h *Host) WithLockedCell(ctx context.Context, target *peerpb.HostTarget, task func(LockedCell) error) error {
	cell, err := h.config.Directory.CheckTarget(target)
	if err != nil {
		return err
	}
	if err := h.directorySlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.directorySlot.Release(1)
	return task(LockedCell{cell, h})
}

// ListReplicas returns the cell's directories by ascending sequence.
func (c LockedCell) ListReplicas() (replicas []LockedReplica) {
	for _, r := range c.host.listCellReplicas(c.ID) {
		replicas = append(replicas, LockedReplica{r.name, r})
	}
	return replicas
}

// CheckFence refuses a descriptor whose incarnation is below the fence of its cell.
func (c LockedCell) CheckFence(descriptor *peerpb.CellDescriptor) error {
	return c.host.checkFence(descriptor)
}

// ArchiveReplicas stops and archives the elements of ListReplicas from firstIndex on.
func (c LockedCell) ArchiveReplicas(ctx context.Context, firstIndex int) error {
	for _, r := range c.host.listCellReplicas(c.ID)[firstIndex:] {
		if err := r.stop(ctx); err != nil {
			return err
		}
		if err := r.removeDirectory(archiveDirectory); err != nil {
			return err
		}
	}
	return nil
}

// RestoreArchive makes an archive the node's only replica of the cell. That replica
// is suspect, and returns to the archive unless it is restarted.
func (c LockedCell) RestoreArchive(ctx context.Context, name datadir.ReplicaName) error {
	directory := c.host.config.Directory
	archive := replicadir.Directory{FS: directory.FS(), Path: directory.ArchivePath(name)}
	manifest, err := replicadir.ReadManifest(directory, name, archive.Path)
	if err != nil {
		return err
	}
	manifest.Suspicion = &peerpb.Suspicion{Reason: restoredReason}
	if err := archive.WriteManifest(manifest); err != nil {
		return err
	}
	if err := c.ArchiveReplicas(ctx, 0); err != nil {
		return err
	}
	if err := directory.RestoreArchive(name); err != nil {
		return err
	}
	restored := c.host.newHostedReplica(name, manifest)
	c.host.addReplica(restored)
	restored.start()
	return nil
}

// GetManifest returns the current manifest. The caller must not modify it.
func (l LockedReplica) GetManifest() *peerpb.ReplicaManifest { return l.hosted.getManifest() }

// ReadFiles calls read with the files of a running replica, or opens those of a suspect one.
func (l LockedReplica) ReadFiles(ctx context.Context, read func(*replicadir.Files) error) error {
	r := l.hosted
	r.suspectIfFenced()
	if r.isSuspect() {
		if err := r.stop(ctx); err != nil {
			return err
		}
		files, err := r.openFiles()
		if err != nil {
			return err
		}
		defer files.CloseOrLog(r.logger)
		return read(files)
	}
	err, done := errors.New(cmp.Or(r.describe().Detail, "the replica is stopping")), make(chan struct{})
	task := func(started *replica.Replica) {
		defer close(done)
		log, store := started.Files()
		err = read(&replicadir.Files{Log: log, Store: store})
	}
	select {
	case r.waitingTasks <- task:
		<-done
	default:
		if running := r.getInstance(); running != nil {
			running.useStore(func(*storage.Store) { task(running.replica) })
		}
	}
	return err
}

// RestartAsIncarnation stops the replica, lets rewrite turn its files into those of descriptor, and starts it
// without waiting for witnesses. If rewriting fails, the replica restarts with its previous manifest.
func (l LockedReplica) RestartAsIncarnation(
	descriptor *peerpb.CellDescriptor, rewrite func(*replicadir.Files) error,
) error {
	source, h := l.hosted, l.hosted.host
	if err := source.stop(h.ctx); err != nil {
		return err
	}
	if err := source.manifestSlot.Acquire(h.ctx, 1); err != nil {
		return err
	}
	defer source.manifestSlot.Release(1)
	manifest := source.getManifest()
	recovered := &peerpb.ReplicaManifest{Owner: manifest.Owner, ReplicaId: manifest.ReplicaId, Cell: descriptor}
	err := source.rewriteFiles(recovered, rewrite)
	if err == nil {
		manifest = recovered
		source.logger.Warn(
			"an operator started a new incarnation from this replica",
			"incarnation", descriptor.Incarnation,
		)
	}
	restarted := h.newHostedReplica(source.name, manifest)
	restarted.admit() // The operator has accepted that it may be an old copy.
	h.forgetReplica(source)
	h.addReplica(restarted)
	restarted.start()
	return err
}

func (r *hostedReplica) rewriteFiles(manifest *peerpb.ReplicaManifest, rewrite func(*replicadir.Files) error) error {
	files, err := r.openFiles()
	if err != nil {
		return err
	}
	if err := errors.Join(rewrite(files), files.Close()); err != nil {
		return err
	}
	return r.host.registerReplica(r.getDirectory(), manifest)
}
