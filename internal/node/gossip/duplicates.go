package gossip

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// A duplicate is a process that runs on a copy of a node's data directory, at another address.
// It has the node's name, region and replica IDs, and may have a higher generation, term and
// routing map version. A node therefore trusts nothing from a new address until it has
// verified it: no gossip, no refutation, no Raft stream and no peer call.
//
// A process with the node's name and another directory shares no replica ID with it, so both
// may run. It is accepted while it holds a voter that the running node lacks.

const (
	duplicateCode = codes.AlreadyExists
	// originalTimeout bounds the wait for a node at its known address. It is below the timeout of an exchange.
	originalTimeout = roundInterval / 2
	// takeoverDelay is how long a node must be silent before a probable duplicate may replace it.
	// It outlasts the restart of a machine or of the region.
	takeoverDelay = 10 * time.Minute

	callerNameKey    = "cellindex-node-bin"
	callerAddressKey = "cellindex-address-bin"
)

func newDuplicateError(node routing.Node, evidence string) error {
	return status.Errorf(duplicateCode,
		"%s at %s is a duplicate, because %s: run only one process with this name, "+
			"and keep both data directories until every cell is healthy",
		node.Name, node.Address, evidence)
}

// listKnownAddresses returns the addresses of a node in the routing map and the peer table.
func (a *Agent) listKnownAddresses(name string) []string {
	addresses := []string{a.config.Peers.Address(name)}
	if routingMap := a.config.Maps.Current(); routingMap != nil {
		mapped, _ := routingMap.Node(name)
		addresses = append(addresses, mapped.Address)
	}
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" })
}

func (a *Agent) hasNewAddress(node routing.Node) bool {
	known := a.listKnownAddresses(node.Name)
	return len(known) > 0 && !slices.Contains(known, node.Address) && node.Address != a.config.Self.Address
}

// fetchReport returns the report of a process at one of addresses that has name and no other region, or nil.
func (a *Agent) fetchReport(ctx context.Context, name string, addresses ...string) *peerpb.NodeReport {
	var candidates []routing.Node
	for _, address := range addresses {
		candidates = append(candidates, routing.Node{Name: address, Address: address})
	}
	reports := peer.CallAll(ctx, a.config.Pool, candidates, originalTimeout,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.NodeReport, error) {
			client := peerpb.NewNodeServiceClient(connection)
			return client.GetNodeReport(ctx, &peerpb.GetNodeReportRequest{}, grpc.WaitForReady(true))
		})
	for _, address := range slices.Backward(addresses) {
		report := reports[address]
		if report.GetName() == name && (report.RegionId == "" || report.RegionId == a.config.Directory.RegionID()) {
			return report
		}
	}
	return nil
}

// checkSecondProcess accepts node if it has another directory than running, with a voter that running lacks.
func (a *Agent) checkSecondProcess(ctx context.Context, node routing.Node, running *peerpb.NodeReport) error {
	refusal := newDuplicateError(node, "the node also runs at "+running.Address)
	report, routingMap := a.fetchReport(ctx, node.Name, node.Address), a.config.Maps.Current()
	if report == nil || routingMap == nil {
		return refusal
	}
	if !report.HasVoterMissingFrom(running, routingMap) {
		a.rejections.recordProcess(node, report.Process.GetBootId())
		return refusal
	}
	var directoryIDs [2]uint64
	for i, address := range []string{node.Address, running.Address} {
		var err error
		process := routing.Node{Name: node.Name, Address: address}
		if directoryIDs[i], err = FetchDirectoryID(ctx, a.config.Pool, routingMap.RegionID(), process); err != nil {
			return refusal
		}
	}
	if directoryIDs[0] == directoryIDs[1] {
		return refusal
	}
	a.rejections.forgetProcess(node)
	return nil
}

// checkKnownAddresses fails if node must yield to the process that runs, or has recently run, at a known address.
func (a *Agent) checkKnownAddresses(ctx context.Context, node routing.Node) (isSameProcess bool, _ error) {
	running := a.fetchReport(ctx, node.Name, a.listKnownAddresses(node.Name)...)
	switch {
	case running.GetRegionId() == "":
	case running.Address == node.Address:
		return true, nil // One process has both addresses.
	default:
		return false, a.checkSecondProcess(ctx, node, running)
	}
	if bootID, isRejected := a.rejections.findProcess(node); isRejected {
		report := a.fetchReport(ctx, node.Name, node.Address)
		if report == nil || report.Process.GetBootId() == bootID {
			return false, newDuplicateError(node, fmt.Sprintf(
				"it ran beside the node less than %s ago, and has not been restarted to replace it", takeoverDelay))
		}
	}
	return false, nil
}

// mayBeClone reports whether a copy of a node's files may belong to a copy of the whole region,
// whose original is still starting. A node that this process has heard from has stopped alone.
func (a *Agent) mayBeClone(state *peerpb.GossipState) bool {
	hasHeardFromNode := a.config.Peers.GetProtocolVersion(state.GetNode()) != 0
	return state.GetHasCopiedReplicas() && !hasHeardFromNode && !a.startedAsMovedCopy &&
		time.Since(a.startTime) < takeoverDelay
}

// verifyAdvertisedAddress fails if the sender runs on copied files, and is not the process at its advertised address.
func (a *Agent) verifyAdvertisedAddress(ctx context.Context, request *peerpb.GossipRequest) error {
	if !request.Sender.GetHasCopiedReplicas() {
		return nil
	}
	node := parseNode(request.Sender)
	response, err := a.callExchange(ctx, node, &peerpb.GossipRequest{IsCallback: true})
	if err != nil {
		return status.Errorf(codes.Unavailable, "verify the address %s of %s: %v", node.Address, node.Name, err)
	}
	if response.Claim.GetBootId() != request.Claim.GetBootId() {
		return newDuplicateError(node, "another process answers at that advertised address")
	}
	return nil
}

// verifyAddress accepts a node at a new address if it displaces no process at a known one, and
// neither of the two nodes refutes the other's claim.
func (a *Agent) verifyAddress(ctx context.Context, node routing.Node) error {
	if !a.hasNewAddress(node) {
		return nil
	}
	switch isSameProcess, err := a.checkKnownAddresses(ctx, node); {
	case err != nil:
		return err
	case isSameProcess:
		return nil
	}
	response, err := a.callExchange(ctx, node, &peerpb.GossipRequest{IsCallback: true})
	if err != nil {
		return status.Errorf(codes.Unavailable, "verify the new address %s of %s: %v", node.Address, node.Name, err)
	}
	if generation := a.ledger.Check(decodeClaim(response.Claim)); generation != 0 {
		return newDuplicateError(node, fmt.Sprintf("it lacks generation %d of its data directory", generation))
	}
	if response.RefutingGeneration != 0 {
		return status.Errorf(codes.Unavailable, "%s at %s has witnessed another copy of %s: either is a duplicate",
			node.Name, node.Address, a.config.Self.Name)
	}
	if a.mayBeClone(response.Recipient) {
		return newDuplicateError(node, fmt.Sprintf("its files are a copy, and %s waits for the original until %s",
			a.config.Self.Name, a.startTime.Add(takeoverDelay).UTC().Format(time.RFC3339)))
	}
	a.observeState(response.Recipient)
	return nil
}

// IsKnownAddress reports whether a node of the region, and no duplicate, is at address.
func (a *Agent) IsKnownAddress(address string) bool {
	hasAddress := func(node routing.Node) bool { return node.Address == address }
	if a.config.Peers.hasAddress(address) || slices.ContainsFunc(a.config.Host.ListPeers(), hasAddress) {
		return true
	}
	routingMap := a.config.Maps.Current()
	return routingMap != nil && slices.ContainsFunc(routingMap.Nodes(), hasAddress)
}

// callerMetadata implements credentials.PerRPCCredentials.
type callerMetadata map[string]string

func (m callerMetadata) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return m, nil
}

func (callerMetadata) RequireTransportSecurity() bool { return false }

// IdentifyCaller makes the calls of a connection name self, for CheckCaller.
func IdentifyCaller(self routing.Node) grpc.DialOption {
	return grpc.WithPerRPCCredentials(callerMetadata{callerNameKey: self.Name, callerAddressKey: self.Address})
}

// CheckCaller fails if a duplicate calls a method of a peer service.
func (a *Agent) CheckCaller(ctx context.Context, method string) error {
	switch method {
	case peerpb.GossipService_Exchange_FullMethodName, peerpb.GossipService_LocateNodes_FullMethodName,
		peerpb.NodeService_GetNodeReport_FullMethodName:
		return nil // The check itself uses these.
	}
	if !peerpb.IsPeerMethod(method) {
		return nil
	}
	return a.verifyAddress(ctx, getCaller(ctx))
}

// getCaller returns the node that makes the incoming call of ctx, or the zero value for another program.
func getCaller(ctx context.Context) routing.Node {
	getValue := func(key string) string { return strings.Join(metadata.ValueFromIncomingContext(ctx, key), "") }
	return routing.Node{Name: getValue(callerNameKey), Address: getValue(callerAddressKey)}
}
