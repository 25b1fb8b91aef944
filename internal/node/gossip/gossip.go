// Package gossip exchanges, between nodes that share a cell, the state that must
// spread while the control cell is down: generation claims (see package
// witness), routing map versions, fences, addresses, and whether a disk is full.
//
// A node calls about peersPerRound witnesses and one control node per second,
// whatever the size of the region.
package gossip

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/witness"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/versioncheck"
)

// Host is what an Agent needs from the replicas of its node.
type Host interface {
	// ListPeers returns the other nodes of the hosted cells. A node appears once
	// for each address at which it may be.
	ListPeers() []routing.Node
	// HasStoredReplicas reports whether the process started with a replica that is not suspect.
	HasStoredReplicas() bool
	// HasCopiedReplicas reports whether a replica runs on copied files, and has not caught up.
	HasCopiedReplicas() bool
	// SuspectReplicas durably marks every replica as suspect.
	SuspectReplicas(reason string) error
	// FindCellsByPeers returns the hosted cells whose other nodes satisfy matches.
	FindCellsByPeers(matches func(peers []routing.Node) bool) []routing.CellID
	// AdmitCells is AdmitReplicas for the current replicas of some cells.
	AdmitCells(cells []routing.CellID)
	// AdmitReplicas lets replicas that are not suspect vote and answer.
	AdmitReplicas()
	// ExpectLogMarks makes stored replicas that do not reach a mark in ledger suspect.
	ExpectLogMarks(ledger *witness.Ledger)
	UpdateLogMarks()
	// Voted has a value if a replica has voted since the last value was received.
	Voted() <-chan struct{}
	IsDiskFull() bool
}

// Config configures an Agent.
type Config struct {
	Self      routing.Node
	Directory *datadir.Directory
	Host      Host
	Maps      *mapstore.Store
	Fences    *fence.Store
	Pool      *transport.Pool
	Logger    *slog.Logger
	// WallClock defaults to time.Now.
	WallClock func() time.Time
	// Peers receives what the Agent learns.
	Peers *PeerTable
	// ReportSlowCall, unless it is nil, receives each witness whose call in a round has timed out.
	ReportSlowCall func(routing.Node)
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

	cachedWitnesses atomic.Pointer[witnessList]

	rejections rejectionTable
	startTime  time.Time
	// firstContactTime and lastContactTime are of the rounds in which a witness has accepted the claim.
	firstContactTime, lastContactTime atomic.Pointer[time.Time]
	// startedAsMovedCopy is true if the process started on copied files at a new address.
	startedAsMovedCopy bool
}

// Open loads the generation ledger. Call it before the host can create replicas.
func Open(config Config) (*Agent, error) {
	ledger, found, err := witness.Open(config.Directory.FS(), config.Directory.Path())
	if err != nil {
		return nil, err
	}
	config.Host.ExpectLogMarks(ledger)
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	agent := &Agent{
		config:            config,
		ledger:            ledger,
		newerMapAnnounced: make(chan struct{}, 1),
		rejections:        rejectionTable{byNode: map[routing.Node]rejection{}},
		startTime:         time.Now(),
	}
	agent.startedAsMovedCopy = config.Host.HasCopiedReplicas() && agent.hasMoved()
	if !found {
		err := agent.abandonDirectoryID("the generation files of the data directory are missing or corrupt")
		if err != nil {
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
	helpers.Go(func() { a.config.Maps.RunForeignNodeChecks(ctx, a.config.Pool) })
	helpers.Go(func() { a.locatePeersWhileMoved(ctx) })
	isAdmitted := a.admitReplicas(ctx)
	if isAdmitted {
		a.runRounds(ctx)
	}
}

// Close closes the ledger. Run and all Exchange calls must have returned.
func (a *Agent) Close() error { return a.ledger.Close() }

// Exchange implements peerpb.GossipServiceServer. A node with an empty data
// directory binds itself to the region of the first peer that calls it by name.
func (a *Agent) Exchange(ctx context.Context, request *peerpb.GossipRequest) (*peerpb.GossipResponse, error) {
	if request.Recipient != a.config.Self.Name {
		return nil, status.Errorf(
			codes.FailedPrecondition,
			"recipient is %q, but this node is %q",
			request.Recipient,
			a.config.Self.Name,
		)
	}
	if err := a.checkProtocol(request.Sender); err != nil {
		return nil, err
	}
	if err := a.config.Directory.BindRegion(ctx, request.Sender.GetRegionId()); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	response := &peerpb.GossipResponse{Recipient: a.describeSelf()}
	var err error
	if request.IsCallback {
		response.RefutingGeneration = a.ledger.Check(decodeClaim(request.Claim))
	} else {
		response.RefutingGeneration, err = a.witnessSender(ctx, request)
	}
	response.Claim = encodeClaim(a.ledger.Claim())
	return response, err
}

// witnessSender returns the generation that refutes the sender's claim, or 0.
func (a *Agent) witnessSender(ctx context.Context, request *peerpb.GossipRequest) (uint64, error) {
	if err := a.verifyAddress(ctx, parseNode(request.Sender)); err != nil {
		return 0, err
	}
	if err := a.verifyAdvertisedAddress(ctx, request); err != nil {
		return 0, err
	}
	refutingGeneration, err := a.ledger.Witness(decodeClaim(request.Claim))
	if refutingGeneration == 0 {
		a.observeState(request.Sender)
	}
	return refutingGeneration, err
}

func parseNode(state *peerpb.GossipState) routing.Node {
	return routing.Node{Name: state.GetNode(), Address: state.GetAddress()}
}

func encodeClaim(claim witness.Claim) *peerpb.GenerationClaim {
	encoded := &peerpb.GenerationClaim{
		DirectoryId:     claim.DirectoryID,
		BootId:          claim.BootID,
		StartGeneration: claim.StartGeneration,
		Generation:      claim.Generation,
	}
	for _, boot := range claim.EarlierBoots {
		encodedBoot := &peerpb.GenerationClaim_Boot{Id: boot.ID, StartGeneration: boot.StartGeneration}
		encoded.EarlierBoots = append(encoded.EarlierBoots, encodedBoot)
	}
	return encoded
}

func decodeClaim(encoded *peerpb.GenerationClaim) witness.Claim {
	claim := witness.Claim{
		DirectoryID:     encoded.GetDirectoryId(),
		BootID:          encoded.GetBootId(),
		StartGeneration: encoded.GetStartGeneration(),
		Generation:      encoded.GetGeneration(),
	}
	for _, boot := range encoded.GetEarlierBoots() {
		claim.EarlierBoots = append(claim.EarlierBoots, witness.Boot{
			ID:              boot.Id,
			StartGeneration: boot.StartGeneration,
		})
	}
	return claim
}

// rollbackError reports that a witness refuted this node's claim.
type rollbackError struct {
	witness                         string
	generation, witnessedGeneration uint64
}

func (e *rollbackError) Error() string {
	return fmt.Sprintf(
		"the data directory is an old copy: its generation is %d, but %s has witnessed %d, which it lacks",
		e.generation, e.witness, e.witnessedGeneration)
}

// exchangeWith presents the current claim to node. A refutation is a *rollbackError.
// It also fails if node is no witness, because it is a duplicate or runs on an old copy.
func (a *Agent) exchangeWith(ctx context.Context, node routing.Node) error {
	response, err := a.callExchange(ctx, node, &peerpb.GossipRequest{})
	if err != nil {
		return err
	}
	if err := a.verifyAddress(ctx, parseNode(response.Recipient)); err != nil {
		// The code of err would mean that this node is the duplicate.
		return status.Error(codes.FailedPrecondition, status.Convert(err).Message())
	}
	// After a failed write the record stays in memory, and the next round reports the error.
	generation, _ := a.ledger.Witness(decodeClaim(response.Claim))
	if generation != 0 {
		return fmt.Errorf("%s lacks generation %d of its data directory", node.Name, generation)
	}
	a.observeState(response.Recipient)
	if response.RefutingGeneration != 0 {
		return &rollbackError{node.Name, a.ledger.Claim().Generation, response.RefutingGeneration}
	}
	return a.synchronizeFences(ctx, node, response.Recipient.GetFenceDigest())
}

// synchronizeFences is part of each exchange, so a starting node has the fences of its
// witnesses before it admits a replica.
func (a *Agent) synchronizeFences(ctx context.Context, node routing.Node, digest uint64) error {
	if digest == a.config.Fences.GetDigest() {
		return nil
	}
	connection, err := a.config.Pool.Get(node.Address)
	if err != nil {
		return err
	}
	return a.config.Fences.Synchronize(ctx, connection, a.config.Directory.RegionID(), node.Name)
}

// callExchange completes request and sends it.
func (a *Agent) callExchange(
	ctx context.Context, node routing.Node, request *peerpb.GossipRequest,
) (*peerpb.GossipResponse, error) {
	connection, err := a.config.Pool.Get(node.Address)
	if err != nil {
		return nil, err
	}
	request.Sender, request.Recipient, request.Claim = a.describeSelf(), node.Name, encodeClaim(a.ledger.Claim())
	response, err := peerpb.NewGossipServiceClient(connection).Exchange(ctx, request)
	if status.Code(err) == codes.FailedPrecondition {
		a.config.Maps.DetectForeignNode(ctx, a.config.Pool, node.Address)
	}
	if err != nil {
		return nil, err
	}
	return response, a.checkProtocol(response.Recipient)
}

// checkProtocol accepts no older node as a witness.
func (a *Agent) checkProtocol(peer *peerpb.GossipState) error {
	if err := versioncheck.CheckVersion(peer.GetNode(), peer.GetProtocolVersion()); err != nil {
		a.config.Logger.Error("refused a node", "address", peer.GetAddress(), "error", err)
		return status.Error(codes.FailedPrecondition, err.Error())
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
		FenceDigest:     a.config.Fences.GetDigest(),
		UnixTimeMs:      a.config.WallClock().UnixMilli(),

		HasCopiedReplicas: a.config.Host.HasCopiedReplicas(),
	}
	if routingMap := a.config.Maps.Current(); routingMap != nil {
		state.RoutingMapVersion = routingMap.Version().Proto()
	}
	return state
}

func (a *Agent) observeState(state *peerpb.GossipState) {
	a.config.Peers.recordState(state)
	if known := a.cachedWitnesses.Load(); state.GetUnixTimeMs() != 0 && known != nil {
		a.config.Peers.Clocks.recordSample(
			a.config.Self.Name, state.Node, time.UnixMilli(state.UnixTimeMs), known.rule.FindDomain)
	}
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
