package replicahost

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const probeTimeout = time.Second

// probeResult is what a reachable node holds of a cell.
type probeResult struct {
	node            routing.Node
	client          peerpb.HostServiceClient
	bootID          uint64
	protocolVersion uint32
	// report is nil if the node has no replica of the cell.
	report *peerpb.ReplicaReport
}

// GetBootID returns a random ID of the process.
func (h *Host) GetBootID() uint64 { return h.bootID }

// ProbeReplica implements peerpb.HostServiceServer.
func (h *Host) ProbeReplica(_ context.Context, target *peerpb.HostTarget) (*peerpb.ProbeReplicaResponse, error) {
	cell, err := h.config.Directory.CheckTarget(target)
	if err != nil {
		return nil, err
	}
	response := &peerpb.ProbeReplicaResponse{BootId: h.bootID, ProtocolVersion: peerpb.CurrentProtocol}
	if current := h.findCurrentReplica(cell); current != nil {
		response.Replica = current.describe()
	}
	if running := h.network.findInstance(cell); running != nil {
		response.SnapshotSourceId = running.snapshots.sourceID.Load()
	}
	return response, nil
}

// probeNodes probes nodes concurrently, and omits those that do not answer.
func (r *hostedReplica) probeNodes(nodes []routing.Node) []probeResult {
	ctx, cancel := context.WithTimeout(r.host.ctx, probeTimeout)
	defer cancel()
	results := make([]probeResult, len(nodes))
	var probes sync.WaitGroup
	for i, node := range nodes {
		probes.Go(func() {
			connection, err := r.host.config.Pool.Get(node.Address)
			if err != nil {
				return
			}
			client := peerpb.NewHostServiceClient(connection)
			if response, err := client.ProbeReplica(ctx, r.newTarget(node.Name)); err == nil {
				results[i] = probeResult{node, client, response.BootId, response.ProtocolVersion, response.Replica}
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(results, func(result probeResult) bool { return result.client == nil })
}

// listPeers returns the other nodes that may host the cell, once for each address
// at which they may be. Gossip and the routing map contribute nodes that have
// changed their address, and members that joined while this replica was down.
func (r *hostedReplica) listPeers() []routing.Node {
	members := r.getManifest().Cell.GetMembers()
	peers := listStoredPeers(r.name.Cell, members, r.host.config.Maps.Current())
	for _, member := range members {
		if address := r.host.config.Peers.Address(member.Node); address != "" {
			peers = append(peers, routing.Node{Name: member.Node, Rack: member.Rack, Address: address})
		}
	}
	return removeDuplicatesAndSelf(peers, r.host.config.Self.Name)
}

// listStoredPeers returns the nodes of a cell by its members and by routingMap, which may be nil.
func listStoredPeers(cell routing.CellID, members []*peerpb.Member, routingMap *routing.Map) (peers []routing.Node) {
	for _, member := range members {
		peers = append(peers, routing.Node{Name: member.Node, Rack: member.Rack, Address: member.Address})
	}
	if routingMap != nil {
		peers = append(peers, routingMap.CellNodes(cell)...)
		for _, member := range members {
			if node, found := routingMap.Node(member.Node); found {
				peers = append(peers, node)
			}
		}
	}
	return peers
}

func removeDuplicatesAndSelf(nodes []routing.Node, self string) []routing.Node {
	nodes = routing.SortAndCompactNodes(nodes)
	return slices.DeleteFunc(nodes, func(node routing.Node) bool { return node.Name == self })
}

func (r *hostedReplica) newTarget(node string) *peerpb.HostTarget {
	return r.host.config.Directory.NewTarget(node, r.name.Cell)
}
