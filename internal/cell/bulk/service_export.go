package bulk

import (
	"context"

	"google.golang.org/grpc"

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
	return s.readSnapshot(stream.Context(), request, func(ctx context.Context, view kv.Reader, key routing.Key) error {
		export, err := index.OpenExport(view, key, request.Account, request.Bucket)
		if err != nil {
			return err
		}
		return sendPages(ctx, stream, export.ScanVersions, export.NewPage)
	})
}

// ExportGarbage implements cellindexv1.BulkServiceServer.
func (s *Service) ExportGarbage(
	request *cellindexv1.ExportBucketRequest, stream cellindexv1.BulkService_ExportGarbageServer,
) error {
	return s.readSnapshot(stream.Context(), request, func(ctx context.Context, view kv.Reader, key routing.Key) error {
		export, err := index.OpenGarbageExport(view, key, request.Account, request.Bucket)
		if err != nil {
			return err
		}
		return sendPages(ctx, stream, export.ScanLocations, export.NewPage)
	})
}

func (s *Service) readSnapshot(
	ctx context.Context, request bucketRequest, read func(context.Context, kv.Reader, routing.Key) error,
) error {
	task := func(ctx context.Context, leader *cell.Leader, key routing.Key) error {
		return cell.NewExporter(leader).ReadSnapshot(ctx, key, func(view kv.Reader) error {
			return read(ctx, view, key)
		})
	}
	return s.runAsLeader(ctx, request, s.exportSlots, task)
}

// sendPages sends the items that scan visits, in at least one page.
func sendPages[Item interface{ SizeVT() int }, Page any](
	ctx context.Context,
	stream grpc.ServerStreamingServer[Page],
	scan func(visit func(Item) error) error,
	newPage func(...Item) *Page,
) error {
	var items []Item
	size := 0
	flush := func() error {
		page := newPage(items...)
		items, size = nil, 0
		return startOperation(func() error { return stream.Send(page) }).wait(ctx, exportIdleTimeout)
	}
	err := scan(func(item Item) error {
		items, size = append(items, item), size+item.SizeVT()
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
