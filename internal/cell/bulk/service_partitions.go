package bulk

import (
	"context"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
)

// BeginImport implements cellindexv1.BulkServiceServer.
func (s *Service) BeginImport(
	ctx context.Context, request *cellindexv1.BeginImportRequest,
) (*cellindexv1.BeginImportResponse, error) {
	var response *cellindexv1.BeginImportResponse
	task := func(ctx context.Context, leader *cell.Leader, key routing.Key) (err error) {
		if err = index.ValidateImportStep(request, request.Versioning); err == nil {
			response, err = leader.Partitions.BeginImport(ctx, key, request)
		}
		return err
	}
	if err := s.runAsLeader(ctx, request, s.batchSlots, runImportTask, task); err != nil {
		return nil, err
	}
	return response, nil
}

// FinishImport implements cellindexv1.BulkServiceServer.
func (s *Service) FinishImport(
	ctx context.Context, request *cellindexv1.FinishImportRequest,
) (*cellindexv1.FinishImportResponse, error) {
	task := func(ctx context.Context, leader *cell.Leader, key routing.Key) error {
		if err := index.ValidateImportStep(request, request.Configuration.GetVersioning()); err != nil {
			return err
		}
		return leader.Partitions.FinishImport(ctx, key, request)
	}
	if err := s.runAsLeader(ctx, request, s.batchSlots, runImportTask, task); err != nil {
		return nil, err
	}
	return &cellindexv1.FinishImportResponse{}, nil
}
