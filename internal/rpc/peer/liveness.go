package peer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	livenessTimeout = 1500 * time.Millisecond
	// statusTimeout outlasts the wait of GetStatus for unreachable nodes.
	statusTimeout = 10 * time.Second
)

// CheckStopped fails if the caller can see that one of nodes still runs.
func CheckStopped(ctx context.Context, pool *transport.Pool, nodes []*cellindexv1.RoutingNode) error {
	_, objection := FindRunningNodes(ctx, pool, nodes)
	return objection
}

// FindRunningNodes returns the reports of those of nodes that answer, and the result of CheckStopped.
func FindRunningNodes(
	ctx context.Context, pool *transport.Pool, nodes []*cellindexv1.RoutingNode,
) ([]*peerpb.NodeReport, error) {
	reports, errs := make([]*peerpb.NodeReport, len(nodes)), make([]error, len(nodes))
	var checks sync.WaitGroup
	for i, node := range nodes {
		checks.Go(func() { reports[i], errs[i] = checkNodeStopped(ctx, pool, node) })
	}
	checks.Wait()
	return slices.DeleteFunc(reports, func(report *peerpb.NodeReport) bool { return report == nil }), cmp.Or(errs...)
}

func checkNodeStopped(
	ctx context.Context, pool *transport.Pool, node *cellindexv1.RoutingNode,
) (*peerpb.NodeReport, error) {
	if pool.IsStalled(ctx, node.Address, livenessTimeout) {
		return nil, fmt.Errorf("%s accepts connections at %s, so it is paused and not destroyed",
			node.Name, node.Address)
	}
	connection, err := pool.Get(node.Address)
	if err != nil {
		return nil, err
	}
	reportContext, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	report, err := peerpb.NewNodeServiceClient(connection).GetNodeReport(reportContext, &peerpb.GetNodeReportRequest{})
	// An operator's certificate may not read the report.
	if report.GetName() == node.Name ||
		(grpcstatus.Code(err) == codes.PermissionDenied && !isOtherNode(ctx, connection, node.Name)) {
		return report, fmt.Errorf("%s answers at %s, so it is cut off and not destroyed", node.Name, node.Address)
	}
	return nil, nil
}

// isOtherNode reports whether the process at connection shows that it is not called name.
func isOtherNode(ctx context.Context, connection *grpc.ClientConn, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	region, err := cellindexv1.NewStatusServiceClient(connection).GetStatus(ctx, &cellindexv1.GetStatusRequest{})
	return err == nil && region.Observer != name
}
