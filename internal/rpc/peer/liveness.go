package peer

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const livenessTimeout = 1500 * time.Millisecond

// CheckStopped fails if the caller can see that one of nodes still runs.
func CheckStopped(ctx context.Context, pool *transport.Pool, nodes []*cellindexv1.RoutingNode) error {
	errs := make([]error, len(nodes))
	var checks sync.WaitGroup
	for i, node := range nodes {
		checks.Go(func() { errs[i] = checkNodeStopped(ctx, pool, node) })
	}
	checks.Wait()
	return cmp.Or(errs...)
}

func checkNodeStopped(ctx context.Context, pool *transport.Pool, node *cellindexv1.RoutingNode) error {
	if pool.IsStalled(ctx, node.Address, livenessTimeout) {
		return fmt.Errorf("%s accepts connections at %s, so it is paused and not destroyed", node.Name, node.Address)
	}
	connection, err := pool.Get(node.Address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	report, err := peerpb.NewNodeServiceClient(connection).GetNodeReport(ctx, &peerpb.GetNodeReportRequest{})
	// An operator's certificate may not read the report.
	if report.GetName() == node.Name || grpcstatus.Code(err) == codes.PermissionDenied {
		return fmt.Errorf("%s answers at %s, so it is cut off and not destroyed", node.Name, node.Address)
	}
	return nil
}
