package control

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// findFailedDisks returns, sorted, those of names that do not complete a write within
// the timeout for creating a replica. A node's report does not show that.
func (r *region) findFailedDisks(ctx context.Context, names []string) (failedNodes []string) {
	nodes := slices.DeleteFunc(r.routingMap.Nodes(), func(node routing.Node) bool {
		return !slices.Contains(names, node.Name)
	})
	responses := peer.CallAll(ctx, r.Pool, nodes, joinTimeout,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.ProbeDiskResponse, error) {
			return peerpb.NewHostServiceClient(connection).ProbeDisk(ctx, &peerpb.ProbeDiskRequest{})
		},
	)
	for _, node := range nodes {
		if responses[node.Name] == nil {
			failedNodes = union(failedNodes, []string{node.Name})
		}
	}
	return failedNodes
}

// placeOnWorkingDisks repeats chooseNodes, which must avoid the sorted failedNodes, until it chooses no failed disk.
func (r *region) placeOnWorkingDisks(
	ctx context.Context, chooseNodes func(failedNodes []string) ([]string, error),
) ([]string, error) {
	var failedNodes []string
	for ctx.Err() == nil {
		nodes, err := chooseNodes(failedNodes)
		if err != nil {
			return nil, explainFailedDisks(err, failedNodes)
		}
		newlyFailed := r.findFailedDisks(ctx, nodes)
		if len(newlyFailed) == 0 {
			return nodes, nil
		}
		failedNodes = union(failedNodes, newlyFailed)
	}
	return nil, ctx.Err()
}

// explainFailedDisks adds to placementErr the nodes that the placement had to avoid.
func explainFailedDisks(placementErr error, failedNodes []string) error {
	if len(failedNodes) == 0 {
		return placementErr
	}
	return fmt.Errorf("%w; a write probe has failed on %s: repair the disk, or add a node",
		placementErr, strings.Join(failedNodes, ", "))
}
