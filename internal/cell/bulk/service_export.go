package bulk

import (
	"context"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
)

// ExportBucket implements cellindexv1.BulkServiceServer.
func (s *Service) ExportBucket(
	request *cellindexv1.ExportBucketRequest, stream cellindexv1.BulkService_ExportBucketServer,
) error {
	task := func(ctx context.Context, leader *cell.Leader, key routing.Key) error {
		return cell.NewExporter(leader).ReadSnapshot(ctx, key, func(view kv.Reader) error {
			export, err := index.OpenExport(view, key, request.Account, request.Bucket)
			if err != nil {
				return err
			}
			return sendPages(ctx, stream, export)
		})
	}
	return s.runAsLeader(stream.Context(), request, s.exportSlots, runExportTask, task)
}

func runExportTask(ctx context.Context, hosted *cell.Cell, task cell.LeaderTask) error {
	return hosted.RunExport(ctx, task)
}

// sendPages sends at least one page.
func sendPages(
	ctx context.Context, stream cellindexv1.BulkService_ExportBucketServer, export *index.BucketExport,
) error {
	var versions []*cellindexv1.ObjectVersion
	size := 0
	flush := func() error {
		page := export.NewPage(versions...)
		versions, size = nil, 0
		return startOperation(func() error { return stream.Send(page) }).wait(ctx, exportIdleTimeout)
	}
	err := export.ScanVersions(func(version *cellindexv1.ObjectVersion) error {
		versions, size = append(versions, version), size+version.SizeVT()
		if size < targetMessageSize {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}
