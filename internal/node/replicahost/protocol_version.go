package replicahost

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/replicadir"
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
	version := descriptor.FindCommonProtocol(i.host.getProtocolVersion)
	if descriptor.SupportsProtocol(version) || !i.host.hasAllVoters(descriptor) {
		return
	}
	if err := i.prepareMembers(descriptor, version); err != nil {
		i.logger.Debug("a member is not prepared for the next protocol version", "error", err)
		return
	}
	getPreparedVersion := func(node string) uint32 {
		if peerpb.FindMemberOn(descriptor.Members, node) == nil {
			return 0 // It has joined since.
		}
		return version
	}
	ctx, cancel := context.WithTimeout(i.ctx, repairTimeout)
	defer cancel()
	if err := i.replica.RaiseProtocol(ctx, getPreparedVersion); err != nil {
		i.logger.Warn("failed to raise the protocol version", "error", err)
	}
}

// prepareMembers succeeds if no member's node can return to a release below version.
func (i *instance) prepareMembers(descriptor *peerpb.CellDescriptor, version uint32) error {
	// The probe spares the other nodes their rollback while one member is stopped or already rolled back.
	var peers []probeResult
	probed := i.probeNodes(i.listPeers())
	for _, member := range descriptor.Members {
		index := slices.IndexFunc(probed, func(peer probeResult) bool {
			return peer.node.Name == member.Node && peer.protocolVersion >= version
		})
		if index >= 0 {
			peers = append(peers, probed[index])
		} else if member.Node != i.host.config.Self.Name {
			return fmt.Errorf("%s does not answer with protocol version %d", member.Node, version)
		}
	}
	// A slow disk must not delay the cell's repairs. Its write continues, so a later attempt succeeds.
	ctx, cancel := context.WithTimeout(i.ctx, probeTimeout)
	defer cancel()
	for _, peer := range peers {
		request := &peerpb.PrepareProtocolRequest{Target: i.newTarget(peer.node.Name), ProtocolVersion: version}
		if _, err := peer.client.PrepareProtocol(ctx, request); err != nil {
			return fmt.Errorf("%s: %w", peer.node.Name, err)
		}
	}
	return i.host.config.Directory.RaiseFormatVersion(ctx, version)
}

// PrepareProtocol implements peerpb.HostServiceServer.
func (h *Host) PrepareProtocol(
	ctx context.Context, request *peerpb.PrepareProtocolRequest,
) (*peerpb.PrepareProtocolResponse, error) {
	if _, err := h.config.Directory.CheckTarget(request.Target); err != nil {
		return nil, err
	}
	if request.ProtocolVersion > peerpb.CurrentProtocol {
		return nil, status.Errorf(codes.FailedPrecondition,
			"protocol version is %d, expected at most %d", request.ProtocolVersion, peerpb.CurrentProtocol)
	}
	return &peerpb.PrepareProtocolResponse{}, h.config.Directory.RaiseFormatVersion(ctx, request.ProtocolVersion)
}

func (h *Host) hasAllVoters(descriptor *peerpb.CellDescriptor) bool {
	expected := peerpb.MinReplicaCount
	if routingMap := h.config.Maps.Current(); routingMap != nil {
		expected = max(expected, int(peerpb.ReadSettings(routingMap.ControlBackup()).ReplicaCount))
	}
	return len(descriptor.ListVoters()) >= expected
}

// ListMembersOfOlderCells returns the other members of the cells that directory holds below peerpb.MinProtocol,
// once for each address at which they may be. routingMap may be nil. It writes nothing.
func ListMembersOfOlderCells(directory *datadir.Directory, routingMap *routing.Map) ([]routing.Node, error) {
	names, err := directory.ListReplicas()
	if err != nil {
		return nil, err
	}
	var nodes []routing.Node
	for _, name := range names {
		manifest, err := replicadir.ReadManifest(directory, name, directory.ReplicaPath(name))
		if err != nil {
			return nil, err
		}
		if !manifest.Cell.SupportsProtocol(peerpb.MinProtocol) {
			nodes = append(nodes, listStoredPeers(name.Cell, manifest.Cell.GetMembers(), routingMap)...)
		}
	}
	return removeDuplicatesAndSelf(nodes, directory.NodeName()), nil
}
