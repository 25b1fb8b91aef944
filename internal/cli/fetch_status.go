package cli

import (
	"context"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// fetchStatus returns the region's status from any endpoint that answers.
func (e *environment) fetchStatus(ctx context.Context) (*cellindexv1.RegionStatus, error) {
	return callAnyEndpoint(ctx, e, func(connection *grpc.ClientConn) (*cellindexv1.RegionStatus, error) {
		return cellindexv1.NewStatusServiceClient(connection).GetStatus(ctx, &cellindexv1.GetStatusRequest{})
	})
}
