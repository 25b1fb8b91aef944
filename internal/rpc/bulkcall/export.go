package bulkcall

import (
	"cmp"
	"context"
	"errors"
	"io"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// PageVisitor receives the responses of an export, and may modify and retain them. Its error ends the export.
type PageVisitor = func(*cellindexv1.ExportBucketResponse) error

// export is one call of Client.Export.
type export struct {
	*Client
	// request has the position after the last visited page.
	request *cellindexv1.ExportBucketRequest
	visit   PageVisitor
	// cursor covers the keys of the snapshots that have ended, unless one of them had no feed.
	cursor    []byte
	lacksFeed bool
}

// Export passes at least one page to visit. It reads one snapshot of each partition, and
// continues with a new one if its node fails. Only the last page lacks next.
func (c *Client) Export(ctx context.Context, request *cellindexv1.ExportBucketRequest, visit PageVisitor) error {
	e := export{Client: c, request: cmp.Or(request.CloneVT(), &cellindexv1.ExportBucketRequest{}), visit: visit}
	e.request.Keys = cmp.Or(e.request.Keys, &cellindexv1.KeyRange{})
	for {
		if isComplete, err := e.readSnapshot(ctx); isComplete || err != nil {
			return err
		}
	}
}

// readSnapshot visits at least one page unless it fails, so its repetition makes progress.
func (e *export) readSnapshot(ctx context.Context) (isComplete bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, page, err := e.openStream(ctx)
	if err != nil {
		return false, err
	}
	var snapshotCursor []byte
	for ; err == nil; page, err = stream.Recv() {
		e.request.Position, e.lacksFeed = page.Next.CloneVT(), e.lacksFeed || page.ChangeCursor == nil
		snapshotCursor, page.ChangeCursor = page.ChangeCursor, nil
		if isComplete = page.Next == nil; isComplete && !e.lacksFeed {
			page.ChangeCursor = append(e.cursor, snapshotCursor...)
		}
		if err := e.visit(page); err != nil || isComplete {
			return isComplete, err
		}
	}
	e.cursor = append(e.cursor, snapshotCursor...)
	switch failure := cellindexv1.AsError(err); {
	case errors.Is(err, io.EOF):
		return false, nil
	case failure.Reason == cellindexv1.Error_UNAVAILABLE && ctx.Err() == nil:
		e.reportWait("the export continues with a new snapshot: " + failure.Message)
		return false, nil
	default:
		return false, failure
	}
}

func (e *export) openStream(ctx context.Context) (
	stream cellindexv1.BulkService_ExportBucketClient, first *cellindexv1.ExportBucketResponse, _ error,
) {
	request := e.request
	open := func(_ context.Context, service cellindexv1.BulkServiceClient, cell routing.CellID) (err error) {
		request.Cell = uint32(cell)
		if stream, err = service.ExportBucket(ctx, request); err == nil {
			first, err = stream.Recv()
		}
		return err
	}
	err := e.CallLeader(ctx, request.Account, request.Bucket, request.FindFirstKey(), AttemptTimeout, open)
	return stream, first, err
}
