package replicahost

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
)

const inspectionInterval = 500 * time.Millisecond

// disposition is what must happen to a replica's directory.
type disposition int

const (
	keepDirectory disposition = iota
	// deleteDirectory: the cell has committed the replica's removal.
	deleteDirectory
	// archiveDirectory: the cell has a newer incarnation, which may lack writes
	// that this replica holds.
	archiveDirectory
)

// monitor inspects the replica's cell until the directory is gone. It calls no
// other node while the replica has a leader, or leads only active members and
// the routing map lists no others.
func (r *hostedReplica) monitor() {
	for {
		if outcome := r.inspectCell(); outcome != keepDirectory {
			err := r.retire(outcome)
			if err == nil || r.host.ctx.Err() != nil {
				return
			}
			r.logger.Error("failed to remove the replica's directory", "error", err)
		}
		select {
		case <-time.After(concurrent.GetDelayUntilTick(inspectionInterval)):
		case <-r.inspectionDue:
		case <-r.host.ctx.Done():
			return
		}
	}
}

func (r *hostedReplica) requestInspection() {
	select {
	case r.inspectionDue <- struct{}{}:
	default:
	}
}

func (r *hostedReplica) inspectCell() disposition {
	r.suspectIfFenced()
	r.mutex.Lock()
	running, failure := r.instance, r.failure
	r.mutex.Unlock()
	switch {
	case errors.Is(failure, replica.ErrRemoved) || !r.isListed():
		return deleteDirectory
	case r.getManifest().Suspicion.GetReason() == restoredReason:
		return archiveDirectory // A recovery in progress holds directorySlot, and replaces r.
	case running != nil:
		return running.inspectCell()
	case !r.isReplayed() && !r.isSuspect():
		return keepDirectory
	}
	return r.decideDisposition(r.probeNodes(r.listPeers()))
}

func (i *instance) inspectCell() disposition {
	status := i.replica.Status()
	i.recordMembers(status.Cell)
	i.inspectDisks(status)
	switch {
	case status.Serving:
		i.recordFence(status.Cell)
		i.raiseProtocol()
		return i.repairMembers(status)
	case status.LeaderReplicaId != 0:
		return keepDirectory
	}
	peers := i.probeNodes(i.listPeers())
	outcome := i.decideDisposition(peers)
	if outcome == keepDirectory {
		i.reportAddresses(status.Cell, peers)
	}
	return outcome
}

// reportAddresses tells the replica about members that answered at another
// address than the descriptor's.
func (i *instance) reportAddresses(descriptor *peerpb.CellDescriptor, peers []probeResult) {
	for _, peer := range peers {
		member := descriptor.FindMember(peer.report.GetReplicaId())
		if member.GetNode() == peer.node.Name && member.Address != peer.node.Address {
			i.replica.ReportAddress(member.ReplicaId, peer.node.Address)
		}
	}
}

// decideDisposition relies only on descriptors that peers have applied, which are committed.
func (r *hostedReplica) decideDisposition(peers []probeResult) disposition {
	manifest := r.getManifest()
	for _, peer := range peers {
		status := peer.report.GetStatus()
		descriptor := status.GetCell()
		switch {
		case status == nil:
		case manifest.ReplicaId == 0:
			if status.Serving && !r.mayBeMemberOf(descriptor) {
				return deleteDirectory
			}
		case descriptor.Incarnation > manifest.Cell.Incarnation:
			return archiveDirectory
		case descriptor.Incarnation == manifest.Cell.Incarnation &&
			manifest.ReplicaId < descriptor.NextReplicaId && descriptor.FindMember(manifest.ReplicaId) == nil:
			return deleteDirectory
		}
	}
	return keepDirectory
}

// mayBeMemberOf is for a replica whose ID is unknown. It reports whether the cell
// has a member on this node that no other directory accounts for.
func (r *hostedReplica) mayBeMemberOf(descriptor *peerpb.CellDescriptor) bool {
	siblings := r.host.listCellReplicas(r.name.Cell)
	return slices.ContainsFunc(descriptor.Members, func(member *peerpb.Member) bool {
		return member.Node == r.host.config.Self.Name &&
			!slices.ContainsFunc(siblings, func(sibling *hostedReplica) bool {
				return sibling.getManifest().ReplicaId == member.ReplicaId
			})
	})
}

// ArchiveSuspectReplicas is for a removed cell, which has no replica left that could replace them.
func (h *Host) ArchiveSuspectReplicas(cell routing.CellID) error {
	for _, r := range h.listCellReplicas(cell) {
		if !r.isSuspect() {
			continue
		}
		if err := r.retire(archiveDirectory); err != nil {
			return err
		}
	}
	return nil
}

// ArchiveLeaderlessReplica is for a removed cell. It refuses a replica that can still catch up.
func (h *Host) ArchiveLeaderlessReplica(cell routing.CellID) error {
	r := h.findCurrentReplica(cell)
	if r == nil {
		return nil
	}
	isServing := func(peer probeResult) bool { return peer.report.GetStatus().GetServing() }
	if slices.ContainsFunc(r.probeNodes(r.listPeers()), isServing) || !r.isReplayed() || !r.isLeaderless() {
		return fmt.Errorf("the replica of %s on %s is starting or has a leader", cell, h.config.Self.Name)
	}
	return r.retire(archiveDirectory)
}

// DeleteReplicas deletes the node's replicas of a cell that holds no data.
func (h *Host) DeleteReplicas(cell routing.CellID) error {
	for _, r := range h.listCellReplicas(cell) {
		if err := r.retire(deleteDirectory); err != nil {
			return err
		}
	}
	return nil
}

func (r *hostedReplica) retire(outcome disposition) error {
	if outcome == deleteDirectory {
		r.stopAsRemoved()
	} else {
		r.stopRunning()
	}
	// Stopping can wait for an export or a stalled disk, so it precedes taking directorySlot.
	if err := concurrent.WaitForClose(r.host.ctx, r.stopped); err != nil {
		return err
	}
	if err := r.host.directorySlot.Acquire(r.host.ctx, 1); err != nil {
		return err
	}
	defer r.host.directorySlot.Release(1)
	return r.removeDirectory(outcome)
}

// stop returns once the replica's files are closed for good.
func (r *hostedReplica) stop(ctx context.Context) error {
	r.stopRunning()
	return concurrent.WaitForClose(ctx, r.stopped)
}

// removeDirectory requires a stopped replica and directorySlot. It does nothing
// if the host no longer lists the replica.
func (r *hostedReplica) removeDirectory(outcome disposition) error {
	if !r.isListed() {
		return nil
	}
	if err := r.manifestSlot.Acquire(r.host.ctx, 1); err != nil {
		return err
	}
	defer r.manifestSlot.Release(1)
	directory := r.host.config.Directory
	if outcome == archiveDirectory || r.getManifest().Suspicion.GetConflicting() {
		r.getDirectory().CompleteLog(r.host.config.Journal, r.logger)
		path, err := directory.ArchiveReplica(r.name)
		if err != nil {
			return err
		}
		r.logger.Warn("archived a replica that may hold writes which its cell lacks", "path", path)
	} else {
		if err := directory.DeleteReplica(r.name); err != nil {
			return err
		}
		r.logger.Info("deleted a removed replica")
	}
	r.deleteLogMark()
	r.host.forgetReplica(r)
	return nil
}
