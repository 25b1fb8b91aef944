package replicahost

import (
	"context"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// getProtocolVersion returns the protocol version of this node, or of a node with which it shares a cell.
func (h *Host) getProtocolVersion(node string) uint32 {
	if node == h.config.Self.Name {
		return peerpb.CurrentProtocol
	}
	return h.config.Peers.GetProtocolVersion(node)
}

// raiseProtocol runs on the leader. A cell that lacks voters keeps its version, because only
// nodes of that version may be available for them.
func (i *instance) raiseProtocol() {
	descriptor := i.replica.Descriptor()
	if descriptor.SupportsProtocol(peerpb.CurrentProtocol) || !i.host.hasAllVoters(descriptor) {
		return
	}
	ctx, cancel := context.WithTimeout(i.ctx, repairTimeout)
	defer cancel()
	if err := i.replica.RaiseProtocol(ctx, i.host.getProtocolVersion); err != nil {
		i.logger.Warn("failed to raise the protocol version", "error", err)
	}
}

// excludeEarlierReleases prevents a rollback of the node once a cell uses this release's protocol version.
// Earlier releases check only the format version, and would run the replica.
func (r *hostedReplica) excludeEarlierReleases(descriptor *peerpb.CellDescriptor) {
	if !descriptor.SupportsProtocol(peerpb.CurrentProtocol) {
		return
	}
	if err := r.host.config.Directory.RaiseFormatVersion(r.host.ctx); err != nil {
		r.logger.Warn("failed to raise the format version", "error", err)
	}
}

func (h *Host) hasAllVoters(descriptor *peerpb.CellDescriptor) bool {
	expected := peerpb.MinReplicaCount
	if routingMap := h.config.Maps.Current(); routingMap != nil {
		expected = max(expected, int(peerpb.ReadSettings(routingMap.ControlBackup()).ReplicaCount))
	}
	return len(descriptor.ListVoters()) >= expected
}
