package devcluster

import (
	"context"
	"os"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// WipeNodes restarts nodes with empty data directories, and waits until every node has a routing map.
func (r *Region) WipeNodes(ctx context.Context, nodes ...*Process) error {
	KillAll(nodes...)
	for _, node := range nodes {
		if err := os.RemoveAll(node.DataDirectory); err != nil {
			return err
		}
	}
	if err := StartAll(nodes...); err != nil {
		return err
	}
	_, err := r.WaitForStatus(ctx, func(status *cellindexv1.RegionStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(node *cellindexv1.NodeStatus) bool {
			return node.RoutingMapVersion == ""
		})
	})
	return err
}
