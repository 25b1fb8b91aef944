package gossip

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// LocateNodes implements peerpb.GossipServiceServer.
func (a *Agent) LocateNodes(
	ctx context.Context, request *peerpb.LocateNodesRequest,
) (*peerpb.LocateNodesResponse, error) {
	if actual, expected := request.Sender.GetRegionId(), a.config.Directory.RegionID(); actual != expected {
		return nil, status.Errorf(codes.FailedPrecondition, "region is %q, expected %q", actual, expected)
	}
	if err := a.verifyAddress(ctx, parseNode(request.Sender)); err != nil {
		return nil, err
	}
	a.observeState(request.Sender)
	response := &peerpb.LocateNodesResponse{Addresses: map[string]string{}}
	for _, node := range request.Nodes {
		if node == a.config.Self.Name {
			response.Addresses[node] = a.config.Self.Address
		} else if address := a.config.Peers.Address(node); address != "" {
			response.Addresses[node] = address
		}
	}
	return response, nil
}

// locatePeersWhileMoved asks the seeds for the peers' addresses. A node that has
// kept its address need not ask, because its peers can still call it.
func (a *Agent) locatePeersWhileMoved(ctx context.Context) {
	var seeds []routing.Node
	for _, address := range a.config.SeedAddresses {
		seeds = append(seeds, routing.Node{Name: address, Address: address})
	}
	for round := uint64(0); len(seeds) > 0 && a.hasMoved() && ctx.Err() == nil; round++ {
		a.locatePeers(ctx, selectInRotation(seeds, peersPerRound, round))
		concurrent.Sleep(ctx, roundInterval)
	}
}

func (a *Agent) hasMoved() bool {
	routingMap := a.config.Maps.Current()
	if routingMap == nil {
		return false
	}
	mapped, found := routingMap.Node(a.config.Self.Name)
	return found && mapped.Address != a.config.Self.Address
}

func (a *Agent) locatePeers(ctx context.Context, seeds []routing.Node) {
	request := &peerpb.LocateNodesRequest{Sender: a.describeSelf()}
	witnesses, _ := a.listWitnesses()
	for _, node := range witnesses {
		request.Nodes = append(request.Nodes, node.Name)
	}
	responses := peer.CallAll(ctx, a.config.Pool, seeds, roundInterval,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.LocateNodesResponse, error) {
			return peerpb.NewGossipServiceClient(connection).LocateNodes(ctx, request)
		})
	for _, response := range responses {
		for node, address := range response.Addresses {
			if address != a.config.Peers.Address(node) {
				a.config.Peers.recordState(&peerpb.GossipState{Node: node, Address: address})
			}
		}
	}
}
