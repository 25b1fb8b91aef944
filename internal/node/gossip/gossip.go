// Package gossip exchanges, between nodes that share a cell, the state that must
// spread while the control cell is down: generation claims (see package
// witness), routing map versions, addresses, and whether a disk is full.
//
// A node calls at most peersPerRound peers and one control node per second,
// whatever the size of the region.
package gossip

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/witness"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// Host is what an Agent needs from the replicas of its node.
type Host interface {
	// ListPeers returns the other nodes of the hosted cells. A node appears once
	// for each address at which it may be.
	ListPeers() []routing.Node
	// HasStoredReplicas reports whether the process started with a replica that is not suspect.
	HasStoredReplicas() bool
	// SuspectStoredReplicas durably marks the replicas with which the process started as suspect.
	SuspectStoredReplicas(reason string) error
	// AdmitReplicas lets replicas that are not suspect vote and answer.
	AdmitReplicas()
	IsDiskFull() bool
}

// Config configures an Agent.
type Config struct {
	Self      routing.Node
	Directory *datadir.Directory
	Host      Host
	Maps      *mapstore.Store
	Pool      *transport.Pool
	Logger    *slog.Logger
	// Peers receives what the Agent learns.
	Peers *PeerTable
	// SeedAddresses are called while the node is not at its address in the routing map.
	SeedAddresses []string
}

// Agent is both sides of the exchange on one node.
type Agent struct {
	peerpb.UnimplementedGossipServiceServer

	config Config
	ledger *witness.Ledger
	// newerMapAnnounced signals that a peer has a newer routing map.
	newerMapAnnounced chan struct{}
}

// Open loads the generation ledger. Call it before the host can create replicas.
func Open(config Config) (*Agent, error) {
	ledger, found, err := witness.Open(config.Directory.FS(), config.Directory.Path())
	if err != nil {
		return nil, err
	}
	agent := &Agent{config: config, ledger: ledger, newerMapAnnounced: make(chan struct{}, 1)}
	if !found {
		if err := agent.abandonDirectoryID("the generation files of the data directory are missing or corrupt"); err != nil {
			ledger.Close()
			return nil, err
		}
	}
	return agent, nil
}

// Run verifies the data directory, admits the host's replicas, and then gossips until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	helpers.Go(func() { a.refreshMaps(ctx) })
	helpers.Go(func() { a.locatePeersWhileMoved(ctx) })
	if a.verifyDirectory(ctx) {
		a.adoptWitnessMap(ctx)
		a.config.Host.AdmitReplicas()
		a.runRounds(ctx)
	}
}

// Close closes the ledger. Run and all Exchange calls must have returned.
func (a *Agent) Close() error { return a.ledger.Close() }

// Exchange implements peerpb.GossipServiceServer. A node with an empty data
// directory binds itself to the region of the first peer that calls it by name.
func (a *Agent) Exchange(ctx context.Context, request *peerpb.GossipRequest) (*peerpb.GossipResponse, error) {
	if request.Recipient != a.config.Self.Name {
		return nil, status.Errorf(codes.FailedPrecondition, "recipient is %q, but this node is %q", request.Recipient, a.config.Self.Name)
	}
	if err := a.config.Directory.BindRegion(ctx, request.Sender.GetRegionId()); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	a.observeState(request.Sender)
	refutingGeneration, err := a.ledger.Witness(witness.Claim{
		DirectoryID:     request.Claim.GetDirectoryId(),
		BootID:          request.Claim.GetBootId(),
		StartGeneration: request.Claim.GetStartGeneration(),
		Generation:      request.Claim.GetGeneration(),
	})
	if err != nil {
		return nil, err
	}
	return &peerpb.GossipResponse{Recipient: a.describeSelf(), RefutingGeneration: refutingGeneration}, nil
}

// rollbackError reports that a witness refuted this node's claim.
type rollbackError struct {
	witness                              string
	startGeneration, witnessedGeneration uint64
}

func (e *rollbackError) Error() string {
	return fmt.Sprintf("the data directory is an old copy: its generation was %d at startup, but %s has witnessed %d",
		e.startGeneration, e.witness, e.witnessedGeneration)
}

// exchangeWith presents the current claim to node. A refutation is a *rollbackError.
func (a *Agent) exchangeWith(ctx context.Context, node routing.Node) error {
	connection, err := a.config.Pool.Get(node.Address)
	if err != nil {
		return err
	}
	claim := a.ledger.Claim()
	response, err := peerpb.NewGossipServiceClient(connection).Exchange(ctx, &peerpb.GossipRequest{
		Sender:    a.describeSelf(),
		Recipient: node.Name,
		Claim: &peerpb.GenerationClaim{
			DirectoryId:     claim.DirectoryID,
			BootId:          claim.BootID,
			StartGeneration: claim.StartGeneration,
			Generation:      claim.Generation,
		},
	})
	if err != nil {
		return err
	}
	a.observeState(response.Recipient)
	if response.RefutingGeneration != 0 {
		return &rollbackError{node.Name, claim.StartGeneration, response.RefutingGeneration}
	}
	return nil
}

func (a *Agent) describeSelf() *peerpb.GossipState {
	state := &peerpb.GossipState{
		RegionId:        a.config.Directory.RegionID(),
		Node:            a.config.Self.Name,
		Address:         a.config.Self.Address,
		DiskFull:        a.config.Host.IsDiskFull(),
		ProtocolVersion: peerpb.CurrentProtocol,
	}
	if routingMap := a.config.Maps.Current(); routingMap != nil {
		state.RoutingMapVersion = routingMap.Version().Proto()
	}
	return state
}

func (a *Agent) observeState(state *peerpb.GossipState) {
	a.config.Peers.record(state)
	if a.isNewerMap(routing.ParseVersion(state.GetRoutingMapVersion())) {
		select {
		case a.newerMapAnnounced <- struct{}{}:
		default:
		}
	}
}

// isNewerMap is false for the zero Version, which a node without a map announces.
func (a *Agent) isNewerMap(version routing.Version) bool {
	var own routing.Version
	if current := a.config.Maps.Current(); current != nil {
		own = current.Version()
	}
	return version.Compare(own) > 0
}

func (a *Agent) refreshMaps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.newerMapAnnounced:
			a.fetchNewestMap(ctx)
		}
	}
}

// fetchNewestMap adopts the newest routing map that a reachable peer has announced.
func (a *Agent) fetchNewestMap(ctx context.Context) {
	peers := a.config.Peers
	for node, version := peers.findNewestMap(); a.isNewerMap(version); node, version = peers.findNewestMap() {
		if err := a.config.Maps.RefreshFrom(ctx, a.config.Pool, peers.Address(node)); err != nil {
			a.config.Logger.Debug("failed to fetch a newer routing map", "node", node, "error", err)
		}
		peers.forgetMap(node)
	}
}
