package recovery

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// checkLoss refuses plan unless most of the region has answered s, and none of those nodes can see
// that a missing replica's node still runs. It lists those nodes in plan, for the caller's own check.
func (r Region) checkLoss(ctx context.Context, s cellInventory, plan *cellindexv1.CellRecoveryPlan) error {
	if 2*len(s.reachableNodes) <= r.Map.NodeCount() {
		return newRefusal("%d of %d nodes are reachable, expected more than half, so %s may still serve: "+
			"use an endpoint that reaches them, or start destroyed nodes with empty data directories",
			len(s.reachableNodes), r.Map.NodeCount(), s.cell)
	}
	for _, replica := range plan.Replicas {
		if node, found := r.Map.Node(replica.Node); found && replica.Condition == conditionUnreachable {
			unreachable := &cellindexv1.RoutingNode{Name: node.Name, Rack: node.Rack, Address: node.Address}
			plan.UnreachableNodes = append(plan.UnreachableNodes, unreachable)
		}
	}
	if len(plan.UnreachableNodes) == 0 {
		return nil
	}
	request := &peerpb.CheckStoppedRequest{Nodes: plan.UnreachableNodes}
	responses := peer.CallAll(ctx, r.Pool, slices.Collect(maps.Values(s.reachableNodes)), inspectionTimeout,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.CheckStoppedResponse, error) {
			return peerpb.NewHostServiceClient(connection).CheckStopped(ctx, request)
		})
	for observer, response := range responses {
		if response.Objection != "" {
			return newRefusal("%s reports that %s: restore the node, or stop it", observer, response.Objection)
		}
	}
	return ctx.Err()
}

func newRefusal(format string, arguments ...any) error {
	return grpcstatus.Errorf(codes.FailedPrecondition, format, arguments...)
}
