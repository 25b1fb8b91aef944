// Package liveness answers whether other nodes run, as seen from this node.
package liveness

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/gossip"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// probeTimeout includes the redial of a node that has just restarted.
const probeTimeout = 2 * time.Second

// Prober is safe for concurrent use.
type Prober struct {
	Directory *datadir.Directory
	Pool      *transport.Pool
	Peers     *gossip.PeerTable
	// ListPeers returns the other nodes of the hosted cells, once for each address at which they may be.
	ListPeers func() []routing.Node
}

// CheckStopped implements peerpb.HostServiceServer.
func (p *Prober) CheckStopped(
	ctx context.Context, request *peerpb.CheckStoppedRequest,
) (*peerpb.CheckStoppedResponse, error) {
	response := &peerpb.CheckStoppedResponse{ControlReplicas: map[string]*peerpb.ReplicaReport{}}
	reports, objection := peer.FindRunningNodes(ctx, p.Pool, p.addKnownAddresses(request.Nodes))
	if objection != nil {
		response.Objection = objection.Error()
	}
	for _, report := range reports {
		for _, hosted := range report.Replicas {
			if routing.CellID(hosted.CellId) == routing.ControlCell &&
				report.RegionId == p.Directory.RegionID() {
				response.ControlReplicas[report.Name] = hosted
			}
		}
	}
	return response, nil
}

// ProbePeers implements peerpb.HostServiceServer.
func (p *Prober) ProbePeers(
	ctx context.Context, request *peerpb.ProbePeersRequest,
) (*peerpb.ProbePeersResponse, error) {
	var nodes []routing.Node
	for _, node := range request.Nodes {
		nodes = append(nodes, routing.Node{Name: node.Name, Address: node.Address})
	}
	responses := peer.CallAll(ctx, p.Pool, nodes, probeTimeout,
		func(ctx context.Context, node routing.Node, conn *grpc.ClientConn) (*peerpb.ProbeReplicaResponse, error) {
			target := p.Directory.NewTarget(node.Name, routing.ControlCell)
			return peerpb.NewHostServiceClient(conn).ProbeReplica(ctx, target, grpc.WaitForReady(true))
		},
	)
	return &peerpb.ProbePeersResponse{ReachableNodes: slices.Sorted(maps.Keys(responses))}, nil
}

// addKnownAddresses lists each of nodes once for each address at which it may be. The
// routing map lacks a new address until the control cell has accepted it.
func (p *Prober) addKnownAddresses(nodes []*cellindexv1.RoutingNode) (located []*cellindexv1.RoutingNode) {
	peers := p.ListPeers()
	for _, node := range nodes {
		candidates := append([]routing.Node{
			{Name: node.Name, Address: node.Address},
			{Name: node.Name, Address: p.Peers.Address(node.Name)},
		}, peers...)
		isListed := map[string]bool{"": true}
		for _, candidate := range candidates {
			if candidate.Name == node.Name && !isListed[candidate.Address] {
				isListed[candidate.Address] = true
				located = append(located, &cellindexv1.RoutingNode{Name: node.Name, Address: candidate.Address})
			}
		}
	}
	return located
}
