package fence

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// raiseTimeout allows for the syncs of a busy disk.
const raiseTimeout = 10 * time.Second

// Synchronize gives s and the node at connection the fences of both.
func (s *Store) Synchronize(ctx context.Context, connection *grpc.ClientConn, regionID, node string) error {
	request := &peerpb.ExchangeFencesRequest{RegionId: regionID, Node: node, Fences: s.current.Load().listFences()}
	_, err := s.exchangeFences(ctx, connection, request)
	return err
}

// Raise sends proposed to nodes, after it has set its nonce and its claims. It returns those that have
// stored it for this call and no other, each with the version of its routing map at that
// time. The caller may start the incarnation only if they are a quorum. Whatever the
// result, the earlier incarnations may stop.
func (s *Store) Raise(
	ctx context.Context, pool *transport.Pool, regionID string, nodes []routing.Node,
	proposed *peerpb.Fence, claims ...routing.Span,
) map[string]routing.Version {
	proposed.Nonce, proposed.Claims = rand.Uint64(), encodeClaims(claims)
	isProposed := func(stored *peerpb.Fence) bool {
		return stored.CellId == proposed.CellId && stored.Incarnation == proposed.Incarnation &&
			stored.Nonce == proposed.Nonce
	}
	responses := s.sendFence(ctx, pool, regionID, nodes, proposed)
	mapVersions := map[string]routing.Version{}
	for node, response := range responses {
		if response.IsDurable && slices.ContainsFunc(response.Fences, isProposed) {
			mapVersions[node] = routing.ParseVersion(response.RoutingMapVersion)
		}
	}
	return mapVersions
}

// Abandon tells nodes that the incarnation of a successful Raise never starts. One that misses the call only
// overestimates which incarnations can have run.
func (s *Store) Abandon(
	ctx context.Context, pool *transport.Pool, regionID string, nodes []routing.Node,
	cell routing.CellID, incarnation, lastUsedIncarnation uint64,
) {
	if abandoned := s.GetFence(cell).CloneVT(); abandoned.GetIncarnation() == incarnation {
		abandoned.LastUsedIncarnation = &lastUsedIncarnation
		s.sendFence(ctx, pool, regionID, nodes, abandoned)
	}
}

func (s *Store) sendFence(
	ctx context.Context, pool *transport.Pool, regionID string, nodes []routing.Node, sent *peerpb.Fence,
) map[string]*peerpb.ExchangeFencesResponse {
	return peer.CallAll(ctx, pool, nodes, raiseTimeout, func(
		ctx context.Context, node routing.Node, connection *grpc.ClientConn,
	) (*peerpb.ExchangeFencesResponse, error) {
		request := &peerpb.ExchangeFencesRequest{RegionId: regionID, Node: node.Name, Fences: []*peerpb.Fence{sent}}
		return s.exchangeFences(ctx, connection, request)
	})
}

func (s *Store) exchangeFences(
	ctx context.Context, connection *grpc.ClientConn, request *peerpb.ExchangeFencesRequest,
) (*peerpb.ExchangeFencesResponse, error) {
	response, err := peerpb.NewNodeServiceClient(connection).ExchangeFences(ctx, request)
	if err == nil {
		s.Merge(ctx, response.Fences...)
	}
	return response, err
}
