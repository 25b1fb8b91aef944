package node

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/replicahost"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/versioncheck"
)

// olderMemberTimeout delays only a node that has a cell below peerpb.MinProtocol with a silent member.
const olderMemberTimeout = 3 * time.Second

// upgradeDirectory makes the releases before peerpb.MinProtocol refuse the data directory. It fails instead while one
// of them runs a member of a hosted cell: this node could not join it, and its own previous program still can.
func (n *Node) upgradeDirectory() error {
	members, err := replicahost.ListMembersOfOlderCells(n.directory, n.maps.Current())
	if err != nil {
		return err
	}
	// CallAll returns one result per name, and a member can have several addresses.
	var candidates []routing.Node
	for _, member := range members {
		candidates = append(candidates, routing.Node{Name: member.Address, Address: member.Address})
	}
	pool := transport.NewPool(transport.Dialer{Network: n.config.Network, TLS: n.config.Credentials.ClientConfig})
	defer pool.Close()
	reports := peer.CallAll(n.ctx, pool, candidates, olderMemberTimeout,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.NodeReport, error) {
			return peerpb.NewNodeServiceClient(connection).GetNodeReport(ctx, &peerpb.GetNodeReportRequest{})
		})
	for _, member := range members {
		report := reports[member.Address]
		if report.GetName() != member.Name || report.RegionId != n.directory.RegionID() {
			continue
		}
		if err := versioncheck.CheckVersion(member.Name, report.ProtocolVersion); err != nil {
			return fmt.Errorf("%w. The data directory is unchanged, so the previous program still opens it", err)
		}
	}
	return n.directory.RaiseFormatVersion(n.ctx, peerpb.MinProtocol)
}
