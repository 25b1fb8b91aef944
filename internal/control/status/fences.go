package status

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// ApplyFences exchanges fences with each node that reports others, and then marks the
// fenced replicas in r as suspect. It returns the nodes whose fences are still unknown.
func (r Reports) ApplyFences(
	ctx context.Context, pool *transport.Pool, routingMap *routing.Map, fences *fence.Store,
) (failedNodes []string) {
	digest := fences.GetDigest()
	differing := slices.DeleteFunc(routingMap.Nodes(), func(node routing.Node) bool {
		return r[node.Name] == nil || r[node.Name].FenceDigest == digest
	})
	isSynchronized := peer.CallAll(ctx, pool, differing, reportTimeout,
		func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (bool, error) {
			return true, fences.Synchronize(ctx, connection, routingMap.RegionID(), node.Name)
		})
	for _, node := range differing {
		if !isSynchronized[node.Name] {
			failedNodes = append(failedNodes, node.Name)
		}
	}
	for _, report := range r {
		for _, replica := range report.Replicas {
			if replica.Incarnation < fences.GetIncarnation(routing.CellID(replica.CellId)) {
				replica.State, replica.Status, replica.Cell = peerpb.ReplicaReport_SUSPECT, nil, nil
			}
		}
	}
	return failedNodes
}
