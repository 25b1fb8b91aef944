package replicahost

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/node/replicadir"
)

// registerReplica lets the complete files in directory run as the replica of manifest, whose StorageId it sets.
func (h *Host) registerReplica(directory replicadir.Directory, manifest *peerpb.ReplicaManifest) error {
	if err := h.config.Directory.RaiseFormatVersion(h.ctx, manifest.Cell.ProtocolVersion); err != nil {
		return err
	}
	storageID, err := directory.CreateStorageID()
	if err != nil {
		return err
	}
	manifest.StorageId = &storageID
	if err := directory.WriteManifest(manifest); err != nil {
		return err
	}
	return h.ledger.AddLogMark(newLogMark(manifest.Cell, manifest.ReplicaId, 0))
}

func (r *hostedReplica) getManifest() *peerpb.ReplicaManifest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.manifest
}

func (r *hostedReplica) isSuspect() bool { return r.getManifest().Suspicion != nil }

// updateManifest applies change in memory at once, and then to the file.
func (r *hostedReplica) updateManifest(change func(*peerpb.ReplicaManifest)) error {
	r.mutex.Lock()
	r.manifest = r.manifest.CloneVT()
	change(r.manifest)
	r.mutex.Unlock()

	if err := r.manifestSlot.Acquire(r.host.ctx, 1); err != nil {
		return err
	}
	defer r.manifestSlot.Release(1)
	if !r.isListed() {
		return nil
	}
	if err := r.getDirectory().WriteManifest(r.getManifest()); err != nil {
		return fmt.Errorf("write manifest of %s: %w", r.name, err)
	}
	return nil
}

// rewriteManifest repairs any damage to the file, which only the next process would read.
func (r *hostedReplica) rewriteManifest() {
	if err := r.updateManifest(func(*peerpb.ReplicaManifest) {}); err != nil {
		r.logger.Warn("failed to rewrite the manifest", "error", err)
	}
}

// markSuspect stops the replica for good, even if it fails to record that. It
// keeps an earlier suspicion.
func (r *hostedReplica) markSuspect(suspicion *peerpb.Suspicion) error {
	r.stopRunning()
	r.deleteLogMark()
	if !r.isSuspect() {
		r.logger.Error("replica is suspect and no longer votes or answers", "reason", suspicion.Reason)
	}
	return r.updateManifest(func(manifest *peerpb.ReplicaManifest) {
		if manifest.Suspicion == nil {
			manifest.Suspicion = suspicion
		}
	})
}

// markSuspectOrLog is for causes that the next process would detect again.
func (r *hostedReplica) markSuspectOrLog(suspicion *peerpb.Suspicion) {
	if err := r.markSuspect(suspicion); err != nil {
		r.logger.Error("failed to record that the replica is suspect", "error", err)
	}
}

// recordMembers keeps the members in the manifest current, so that the next
// process knows its witnesses before it opens the store.
func (r *hostedReplica) recordMembers(descriptor *peerpb.CellDescriptor) {
	// A learner that a former leader creates on an emptied node can miss the preparation.
	if err := r.host.config.Directory.RaiseFormatVersion(r.host.ctx, descriptor.ProtocolVersion); err != nil {
		r.logger.Warn("failed to raise the format version", "error", err)
	}
	recorded := r.getManifest().Cell
	isChanged := recorded.Incarnation != descriptor.Incarnation ||
		recorded.ProtocolVersion != descriptor.ProtocolVersion ||
		!slices.EqualFunc(recorded.Members, descriptor.Members, (*peerpb.Member).EqualVT)
	if !isChanged || !descriptor.IsNewerThan(recorded) {
		return
	}
	if err := r.updateManifest(func(manifest *peerpb.ReplicaManifest) { manifest.Cell = descriptor }); err != nil {
		r.logger.Error("failed to record the cell's members", "error", err)
	}
}
