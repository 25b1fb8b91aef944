package replicahost

import (
	"context"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Two processes with different data directories can have one name. Clients and the control cell
// reach only the one in the routing map, so each cell moves its member from the other, which is displaced.

// findMappedNode returns the zero Node if the routing map lacks name.
func (h *Host) findMappedNode(name string) (node routing.Node) {
	if routingMap := h.config.Maps.Current(); routingMap != nil {
		node, _ = routingMap.Node(name)
	}
	return node
}

// isDisplacedProcess reports whether another of peers has answered at the mapped address of the node of peer.
func (i *instance) isDisplacedProcess(peer probeResult, peers []probeResult) bool {
	mapped := i.host.findMappedNode(peer.node.Name)
	return peer.node.Address != mapped.Address &&
		slices.ContainsFunc(peers, func(other probeResult) bool { return other.node == mapped })
}

// moveDisplacedMembers runs on the leader. It treats the active members that are not at
// their mapped address like silent ones, by the report of the process at that address.
func (i *instance) moveDisplacedMembers(status *peerpb.ReplicaStatus) {
	var nodes []routing.Node
	var reachableVoter uint64
	progressByNode := map[string]*peerpb.MemberProgress{}
	for _, progress := range status.Members {
		member := status.Cell.FindMember(progress.ReplicaId)
		isBeingReplaced := member.ReplicaId == status.Cell.Replacement.GetOldReplicaId()
		switch mapped := i.host.findMappedNode(member.Node); {
		case !progress.Active || mapped.Address == "" || (isBeingReplaced && member.ReplicaId != status.ReplicaId):
		case mapped.Address != member.Address:
			nodes, progressByNode[member.Node] = append(nodes, mapped), progress
		case member.IsVoter() && progress.Healthy:
			reachableVoter = member.ReplicaId
		}
	}
	for _, peer := range i.probeNodes(nodes) {
		progress := progressByNode[peer.node.Name]
		switch {
		case chooseRepair(status.Cell, progress, peer.report) == noRepair:
		case progress.ReplicaId != status.ReplicaId:
			i.logRepairError(peer, i.repairMember(status.Cell, progress, peer))
		case reachableVoter != 0: // The next leader moves this replica.
			ctx, cancel := context.WithTimeout(i.ctx, repairTimeout)
			i.logRepairError(peer, i.replica.TransferLeadership(ctx, reachableVoter))
			cancel()
			return
		}
	}
}
