package bulkcall

import (
	"context"
	"errors"
	"io"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// streamOperation is a send or receive of a server's stream, on a goroutine of its own. Only the
// return of the handler interrupts it, so a caller could otherwise keep a replica from stopping.
type streamOperation <-chan error

func startOperation(run func() error) streamOperation {
	result := make(chan error, 1)
	go func() { result <- run() }()
	return result
}

func (o streamOperation) wait(ctx context.Context, timeout time.Duration) error {
	select {
	case err := <-o:
		return err
	case <-time.After(timeout):
		return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "the caller was idle for %v", timeout)
	case <-ctx.Done():
		return cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the call was canceled or the replica has stopped")
	}
}

// PendingSegment is a segment that is being received.
type PendingSegment struct {
	segment   *cellindexv1.ImportSegment
	operation streamOperation
	timeout   time.Duration
}

// AuthorizeAccount refuses a caller whose certificate does not cover account.
func AuthorizeAccount(ctx context.Context, account string) error {
	if err := security.IdentifyCaller(ctx).AuthorizeAccount(account); err != nil {
		return cellindexv1.NewError(cellindexv1.Error_PERMISSION_DENIED, err.Error())
	}
	return nil
}

// RestrictHandover makes request unlisted if its caller is limited to accounts. That caller could otherwise fill the
// list of all accounts, and change the settings so often that no cell gets a release limit and no recovery starts.
func RestrictHandover(ctx context.Context, request *cellindexv1.RecordHandoverRequest) {
	request.IsUnlisted = request.IsUnlisted || len(security.IdentifyCaller(ctx).Accounts) > 0
}

// SendPage fails if the caller stays idle, or once ctx ends.
func SendPage(
	ctx context.Context, stream cellindexv1.BulkService_ExportBucketServer, page *cellindexv1.ExportBucketResponse,
) error {
	return startOperation(func() error { return stream.Send(page) }).wait(ctx, exportIdleTimeout)
}

// ReceiveFirstSegment refuses an empty batch.
func ReceiveFirstSegment(stream cellindexv1.BulkService_ImportBatchServer) (*cellindexv1.ImportSegment, error) {
	first, err := StartReceive(stream).Wait(stream.Context())
	if first == nil && err == nil {
		return nil, cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT, "the batch has no segment")
	}
	return first, err
}

// StartReceive receives the next segment in the background.
func StartReceive(stream cellindexv1.BulkService_ImportBatchServer) PendingSegment {
	segment := &cellindexv1.ImportSegment{}
	operation := startOperation(func() error { return stream.RecvMsg(segment) })
	return PendingSegment{segment, operation, getSegmentTimeout(stream.Context())}
}

// Wait returns nil at the end of the stream.
func (p PendingSegment) Wait(ctx context.Context) (*cellindexv1.ImportSegment, error) {
	err := p.operation.wait(ctx, p.timeout)
	switch {
	case err == nil:
		return p.segment, nil
	case errors.Is(err, io.EOF):
		return nil, nil
	default:
		return nil, err
	}
}
