package gossip

import (
	"context"
	"fmt"
	"slices"
	"strings"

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

const (
	duplicateCode = codes.AlreadyExists
	// originalTimeout bounds the wait for a node at its known address. It is below the timeout of an exchange.
	originalTimeout = roundInterval / 2

	callerNameKey    = "cellindex-node-bin"
	callerAddressKey = "cellindex-address-bin"
)

func newDuplicateError(node routing.Node, evidence string) error {
	return status.Errorf(duplicateCode, "%s at %s is a duplicate, because %s: stop it, or empty its data directory",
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

// findRunningAddress returns the address that the process at a node's known address advertises, or "".
func (a *Agent) findRunningAddress(ctx context.Context, name string) string {
	var candidates []routing.Node
	for _, address := range a.listKnownAddresses(name) {
		candidates = append(candidates, routing.Node{Name: address, Address: address})
	}
	reports := peer.CallAll(ctx, a.config.Pool, candidates, originalTimeout,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.NodeReport, error) {
			client := peerpb.NewNodeServiceClient(connection)
			return client.GetNodeReport(ctx, &peerpb.GetNodeReportRequest{}, grpc.WaitForReady(true))
		})
	for _, report := range reports {
		if report.Name == name && report.RegionId == a.config.Directory.RegionID() {
			return report.Address
		}
	}
	return ""
}

// verifyAddress accepts a node at a new address if it no longer runs at a known one, and
// neither of the two nodes refutes the other's claim.
func (a *Agent) verifyAddress(ctx context.Context, node routing.Node) error {
	if !a.hasNewAddress(node) {
		return nil
	}
	switch address := a.findRunningAddress(ctx, node.Name); address {
	case "":
	case node.Address:
		return nil // One process has both addresses.
	default:
		return newDuplicateError(node, "the node also runs at "+address)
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
	if !strings.HasPrefix(method, "/cellindex.peer.") {
		return nil
	}
	getValue := func(key string) string { return strings.Join(metadata.ValueFromIncomingContext(ctx, key), "") }
	return a.verifyAddress(ctx, routing.Node{Name: getValue(callerNameKey), Address: getValue(callerAddressKey)})
}
