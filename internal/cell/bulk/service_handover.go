package bulk

import (
	"cmp"
	"context"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
)

// RecordHandover implements cellindexv1.BulkServiceServer.
func (s *Service) RecordHandover(
	ctx context.Context, request *cellindexv1.RecordHandoverRequest,
) (*cellindexv1.RecordHandoverResponse, error) {
	_, err := s.authorizeBucket(ctx, request)
	if err := cmp.Or(err, index.ValidateHandover(request)); err != nil {
		return nil, err
	}
	bulkcall.RestrictHandover(ctx, request)
	return &cellindexv1.RecordHandoverResponse{}, s.ForwardHandover(ctx, request)
}
