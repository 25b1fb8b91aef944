package replicahost

import (
	"math"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// A copy of a replica's files can be too recent for any witness or log mark. It differs from a
// replica that has only lost power in its inode numbers, creation times, reserved blocks or disk serials.
// The restartGate of such a copy has no timeout. It opens once the replica has heard from
// enough peers to know of every entry and vote that it may have forgotten, and its voteFloor
// stays until a leader has caught it up.

const unverifiedCopyDetail = "its files may be an old copy, so it waits for the " +
	"other replicas of its cell; start their nodes, with an empty data directory if theirs is destroyed"

// These values of StorageId match no files, so their replicas wait like copies.
const (
	unpublishedStorageID uint64 = math.MaxUint64 - iota
	// copiedStorageID marks files that were copied before they had a StorageId.
	copiedStorageID
)

// hasComputedStorageID reports whether the StorageId of manifest is a result of ComputeStorageID.
func hasComputedStorageID(manifest *peerpb.ReplicaManifest) bool {
	return manifest.StorageId != nil && *manifest.StorageId < copiedStorageID
}

// clearStorageIDIfUnpublished treats a replica like a copy if the stored routing map lacks its cell. The
// creation of a cell is repeated until a map lists it, so another data directory may have run under the same ID.
func (r *hostedReplica) clearStorageIDIfUnpublished() {
	routingMap := r.host.config.Maps.Current()
	if r.isSuspect() || (routingMap != nil && routingMap.CellNodes(r.name.Cell) != nil) {
		return
	}
	r.writeStorageID(unpublishedStorageID)
}

// compareStorageID sets isUnverifiedCopy if the manifest identifies other files than the present ones.
// A manifest of protocol version 3 or earlier has no StorageId. Only the file times can then reveal a copy.
// A copied journal may lack the latest writes of any log, so it changes the StorageId of original files too.
func (r *hostedReplica) compareStorageID(isJournalCopy bool) {
	isUpgraded := r.getManifest().StorageId == nil && !r.isSuspect()
	if isUpgraded && r.getDirectory().IsModifiedBeforeCreation() {
		r.writeStorageID(copiedStorageID)
	}
	expected, actual := r.getManifest().StorageId, r.getDirectory().ComputeStorageID()
	if isJournalCopy && expected != nil && *expected == actual {
		r.writeStorageID(actual ^ 1)
	}
	r.isUnverifiedCopy.Store(expected != nil && (isJournalCopy || *expected != actual))
}

// HasCopiedReplicas implements gossip.Host.
func (h *Host) HasCopiedReplicas() bool {
	return slices.ContainsFunc(h.listReplicas(), func(r *hostedReplica) bool {
		return r.isUnverifiedCopy.Load() && hasComputedStorageID(r.getManifest()) && !r.isSuspect()
	})
}

// coversForgottenState reports whether the peers know all that the replica self may have forgotten.
// That holds if the voters that are silent or may have forgotten it too form no majority. If no
// voter is silent, there is nobody to wait for.
func (p peerProbeResult) coversForgottenState(descriptor *peerpb.CellDescriptor, self uint64) bool {
	for _, peer := range p.running {
		if peer.Cell.IsNewerThan(descriptor) {
			descriptor = peer.Cell
		}
	}
	for _, voters := range membership.NewQuorum(descriptor) {
		intactCount, silentCount := 0, 0
		for id := range voters {
			switch {
			case id == self:
			case slices.Contains(p.intactReplicas, id):
				intactCount++
			case !slices.Contains(p.settledNodes, descriptor.FindMember(id).Node):
				silentCount++
			}
		}
		if silentCount > 0 && 2*intactCount < len(voters) {
			return false
		}
	}
	return true
}

// probeCoveringPeers returns the running peers, and the result of coversForgottenState.
func (i *instance) probeCoveringPeers() (peers []*peerpb.ReplicaStatus, isCovered bool) {
	probed := i.probePeers()
	return probed.running, probed.coversForgottenState(i.replica.Descriptor(), i.getManifest().ReplicaId)
}

// waitForCoveringPeers is waitForPeers for a copy.
func (i *instance) waitForCoveringPeers() []*peerpb.ReplicaStatus {
	warning := time.AfterFunc(startingPeerTimeout, func() {
		i.logger.Warn("replica does not vote yet", "reason", unverifiedCopyDetail)
	})
	defer warning.Stop()
	for ; i.ctx.Err() == nil; concurrent.SleepUntilTick(i.ctx, peerPollInterval) {
		if peers, isCovered := i.probeCoveringPeers(); isCovered {
			return peers
		}
	}
	return nil
}

// verifyCopy is maintainVoteFloor for a copy. It then records that the replica's files are current.
func (i *instance) verifyCopy() {
	for concurrent.SleepUntilTick(i.ctx, peerPollInterval) {
		i.gate.clearFloorIfCurrent(i.replica.Status)
		floor := i.gate.floor.Load()
		if floor == nil {
			i.recordStorageID()
			return
		}
		if peers, isCovered := i.probeCoveringPeers(); isCovered {
			i.gate.floor.CompareAndSwap(floor, floor.withPeers(peers))
		}
	}
}

func (r *hostedReplica) recordStorageID() {
	storageID, err := r.getDirectory().CreateStorageID()
	if err != nil {
		r.logger.Error("failed to sync the blocks that the replica's storage ID covers", "error", err)
	}
	r.writeStorageID(storageID)
	r.isUnverifiedCopy.Store(false)
}

func (r *hostedReplica) writeStorageID(storageID uint64) {
	if err := r.updateManifest(func(manifest *peerpb.ReplicaManifest) { manifest.StorageId = &storageID }); err != nil {
		r.logger.Error("failed to record the replica's storage ID", "error", err)
	}
}
