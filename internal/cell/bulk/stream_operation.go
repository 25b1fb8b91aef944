package bulk

import (
	"context"
	"errors"
	"io"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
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

// pendingSegment is a segment that is being received.
type pendingSegment struct {
	segment   *cellindexv1.ImportSegment
	operation streamOperation
	timeout   time.Duration
}

func startReceive(stream cellindexv1.BulkService_ImportBatchServer) pendingSegment {
	segment := &cellindexv1.ImportSegment{}
	operation := startOperation(func() error { return stream.RecvMsg(segment) })
	return pendingSegment{segment, operation, getSegmentTimeout(stream.Context())}
}

// wait returns nil at the end of the stream.
func (p pendingSegment) wait(ctx context.Context) (*cellindexv1.ImportSegment, error) {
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
