package gossip

import (
	"context"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// FetchDirectoryID returns the ID of the data directory on which node runs.
func FetchDirectoryID(ctx context.Context, pool *transport.Pool, regionID string, node routing.Node) (uint64, error) {
	connection, err := pool.Get(node.Address)
	if err != nil {
		return 0, err
	}
	response, err := peerpb.NewGossipServiceClient(connection).Exchange(ctx, &peerpb.GossipRequest{
		Sender:     &peerpb.GossipState{RegionId: regionID, ProtocolVersion: peerpb.CurrentProtocol},
		Recipient:  node.Name,
		IsCallback: true,
	})
	return response.GetClaim().GetDirectoryId(), err
}
