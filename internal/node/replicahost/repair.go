package replicahost

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/gossip"
	"github.com/vokara/cellindex/internal/replica"
)

const (
	repairTimeout = 10 * time.Second
	// bootstrapGracePeriod keeps the first leader of a new cell from rebuilding a
	// voter that is about to be bootstrapped.
	bootstrapGracePeriod = 5 * time.Second
	// rebuildFailureCount is the number of consecutive failures after which a
	// quarantined replica is rebuilt instead of restarted.
	rebuildFailureCount = 6
)

// repairMembers runs on the leader. It asks the node of each silent member what
// has become of it, creates missing learners, and rebuilds lost replicas in
// place. A node that does not answer is left to the control cell.
//
// It also asks the nodes that only the routing map lists for the cell, because
// they may host a later incarnation, which shares no node with this one.
func (i *instance) repairMembers(status *peerpb.ReplicaStatus) disposition {
	silentByNode := map[string]*peerpb.MemberProgress{}
	for _, progress := range status.Members {
		if !progress.Active && progress.ReplicaId != status.Cell.Replacement.GetOldReplicaId() {
			silentByNode[status.Cell.FindMember(progress.ReplicaId).Node] = progress
		}
	}
	peers := i.probeNodes(slices.DeleteFunc(i.listPeers(), func(node routing.Node) bool {
		isMember := peerpb.FindMemberOn(status.Cell.Members, node.Name) != nil
		return isMember && silentByNode[node.Name] == nil
	}))
	if outcome := i.decideDisposition(peers); outcome != keepDirectory {
		return outcome
	}
	i.reportAddresses(status.Cell, peers)
	for _, peer := range peers {
		if progress := silentByNode[peer.node.Name]; progress != nil && !i.isDisplacedProcess(peer, peers) {
			i.logRepairError(peer, i.repairMember(status.Cell, progress, peer))
		}
	}
	i.moveDisplacedMembers(status)
	return keepDirectory
}

func (i *instance) logRepairError(peer probeResult, err error) {
	if err != nil && !errors.Is(err, replica.ErrChangeInProgress) && i.ctx.Err() == nil {
		i.logger.Warn("failed to repair a replica", "peer", peer.node.Name, "error", err)
	}
}

type repairAction int

const (
	noRepair repairAction = iota
	createLearner
	// rebuildReplica replaces the member by a learner with a new ID on the same node.
	rebuildReplica
)

// chooseRepair decides from the report of a silent member's node, which is nil
// if the node has no replica of the cell.
func chooseRepair(
	descriptor *peerpb.CellDescriptor,
	progress *peerpb.MemberProgress,
	report *peerpb.ReplicaReport,
) repairAction {
	isSameIncarnation := report.GetIncarnation() == descriptor.Incarnation
	switch {
	case isSameIncarnation && report.ReplicaId > progress.ReplicaId:
		// The descriptor predates the node's replica.
		return noRepair
	case isSameIncarnation && report.ReplicaId == progress.ReplicaId:
		isFailingRepeatedly := report.State == peerpb.ReplicaReport_QUARANTINED &&
			report.FailureCount >= rebuildFailureCount
		if report.State != peerpb.ReplicaReport_SUSPECT && !isFailingRepeatedly {
			return noRepair
		}
	case progress.MatchIndex > 0:
		// The member has lost entries that it acknowledged, so its ID is unusable.
	case !descriptor.FindMember(progress.ReplicaId).IsVoter():
		return createLearner
	case descriptor.Version == 1 && time.Duration(progress.SilentNanoseconds) < bootstrapGracePeriod:
		return noRepair
	}
	return rebuildReplica
}

func (i *instance) repairMember(
	descriptor *peerpb.CellDescriptor,
	progress *peerpb.MemberProgress,
	peer probeResult,
) error {
	ctx, cancel := context.WithTimeout(i.ctx, repairTimeout)
	defer cancel()
	switch chooseRepair(descriptor, progress, peer.report) {
	case createLearner:
		return i.createLearnerOn(ctx, peer, progress.ReplicaId)
	case rebuildReplica:
		return i.rebuildMember(ctx, peer, progress.ReplicaId)
	}
	return nil
}

func (i *instance) rebuildMember(ctx context.Context, peer probeResult, replicaID uint64) error {
	target := &peerpb.Member{Node: peer.node.Name, Rack: peer.node.Rack, Address: peer.node.Address}
	if _, err := i.replica.ReplaceMember(ctx, replica.NoControlEpoch, replicaID, target); err != nil {
		return err
	}
	i.logger.Warn(
		"rebuilding a lost replica in place",
		"peer", peer.node.Name,
		"lost_replica", replicaID,
		"detail", peer.report.GetDetail(),
	)
	i.requestInspection()
	return nil
}

// createLearnerOn must never recreate a replica that has become a voter and then
// lost its disk. It therefore checks, with a majority and after the probe, that
// the replica is still a learner without entries, and the request is valid only
// for the process that answered the probe.
//
// A node can start on several data directories in turn. The cell therefore commits the
// directory of a learner before its creation, and another directory gets a new replica ID.
func (i *instance) createLearnerOn(ctx context.Context, peer probeResult, replicaID uint64) error {
	if err := i.replica.ConfirmLeadership(ctx); err != nil {
		return err
	}
	status := i.replica.Status()
	index := slices.IndexFunc(
		status.Members,
		func(progress *peerpb.MemberProgress) bool { return progress.ReplicaId == replicaID },
	)
	if index < 0 || chooseRepair(status.Cell, status.Members[index], peer.report) != createLearner {
		return nil
	}
	if actual := peer.protocolVersion; actual < status.Cell.ProtocolVersion {
		return fmt.Errorf(
			"protocol version is %d, expected at least %d: upgrade the node",
			actual,
			status.Cell.ProtocolVersion,
		)
	}
	if hasActiveMemberOn(status, peer) {
		// The replica to be rebuilt has recovered. Its successor would stop it for good,
		// although the cell's majority may now depend on it.
		return i.replica.CancelReplacement(ctx, replica.NoControlEpoch)
	}
	directoryID, err := gossip.FetchDirectoryID(ctx, i.host.config.Pool, i.host.config.Directory.RegionID(), peer.node)
	if err != nil {
		return err
	}
	boundID, err := i.replica.BindMember(ctx, replicaID, directoryID)
	if err != nil {
		return err
	}
	if boundID != directoryID {
		return i.rebuildMember(ctx, peer, replicaID)
	}
	_, err = peer.client.CreateLearner(ctx, &peerpb.CreateLearnerRequest{
		Target:    i.newTarget(peer.node.Name),
		BootId:    peer.bootID,
		Cell:      status.Cell,
		ReplicaId: replicaID,
	})
	return err
}

func hasActiveMemberOn(status *peerpb.ReplicaStatus, peer probeResult) bool {
	return slices.ContainsFunc(status.Members, func(progress *peerpb.MemberProgress) bool {
		return progress.Active && progress.ReplicaId == peer.report.GetReplicaId() &&
			peer.report.Incarnation == status.Cell.Incarnation
	})
}
