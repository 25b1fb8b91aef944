package node

import (
	"context"
	"fmt"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/versioncheck"
)

func (n *Node) acceptRaftStream(stream *transport.Stream) (transport.Receiver, error) {
	if err := n.checkRaftPeer(stream); err != nil {
		return nil, err
	}
	return n.host.AcceptRaftStream(stream)
}

// checkRaftPeer refuses a process that is no node, or runs on a copy of a node's data directory.
func (n *Node) checkRaftPeer(stream *transport.Stream) error {
	if !n.gossip.IsKnownAddress(stream.PeerAddress()) {
		return fmt.Errorf("%s knows no node at %s", n.self.Name, stream.PeerAddress())
	}
	return security.IdentifyConnection(stream.TLSState()).Authorize(security.Replicate)
}

// newDuplicateFilters refuses the gRPC calls of duplicates and of older nodes, those from or to a fenced
// incarnation, and those for another region.
// The interceptor signatures require the type any.
func (n *Node) newDuplicateFilters() []grpc.ServerOption {
	unary := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := n.checkCall(ctx, info.FullMethod); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}
	stream := func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if err := n.checkCall(stream.Context(), info.FullMethod); err != nil {
			return err
		}
		return handle(server, stream)
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(unary), grpc.ChainStreamInterceptor(stream)}
}

func (n *Node) checkCall(ctx context.Context, method string) error {
	if err := n.maps.CheckCallRegion(ctx); err != nil {
		return err
	}
	if err := versioncheck.CheckCaller(ctx, method); err != nil {
		return err
	}
	if err := n.gossip.CheckCaller(ctx, method); err != nil {
		return err
	}
	return n.fences.CheckCall(ctx, func(cell routing.CellID) uint64 {
		if running := n.host.FindReplica(cell); running != nil {
			return running.Descriptor().GetIncarnation()
		}
		return 0
	})
}
