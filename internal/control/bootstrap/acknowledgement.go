package bootstrap

import (
	"context"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// A command can fail after its call has restored the region, and before it has printed the losses. The first data
// node therefore keeps them until a command acknowledges them. After that, a restore on these nodes is a mistake.

// findUnacknowledgedRestore returns nil unless request repeats the call that has restored the region of existing.
func findUnacknowledgedRestore(
	request *cellindexv1.InitializeRegionRequest, existing *routing.Map, nodes []initialNode,
) *peerpb.InitialRestore {
	// The first map has no settings.
	current := peerpb.ReadSettings(existing.ControlBackup()).Retention
	if request.BackupUrl == "" || (current != nil && current.SourceRegionId == "") {
		return nil
	}
	for _, node := range nodes {
		restore := node.report.InitialPlacement.GetRestore()
		if restore != nil && node.report.RegionId == existing.RegionID() &&
			blob.IsSameURL(request.BackupUrl, restore.Retention.SourceBackupUrl) &&
			(request.BackupRegionId == "" || request.BackupRegionId == restore.Retention.SourceRegionId) {
			return restore
		}
	}
	return nil
}

// AcknowledgeRestore implements cellindexv1.BootstrapServiceServer.
func (s *Service) AcknowledgeRestore(
	ctx context.Context, request *cellindexv1.AcknowledgeRestoreRequest,
) (*cellindexv1.AcknowledgeRestoreResponse, error) {
	nodes, err := s.contactNodes(ctx, request.Addresses)
	if err != nil {
		return nil, err
	}
	deletion := &peerpb.DeleteInitialPlacementRequest{RegionId: request.RegionId}
	for _, node := range nodes {
		if node.report.InitialPlacement.GetRestore() == nil {
			continue
		}
		if _, err := peerpb.NewNodeServiceClient(node.connection).DeleteInitialPlacement(ctx, deletion); err != nil {
			return nil, fmt.Errorf("acknowledge the restore on %s: %w", node.report.Name, err)
		}
	}
	return &cellindexv1.AcknowledgeRestoreResponse{}, nil
}
