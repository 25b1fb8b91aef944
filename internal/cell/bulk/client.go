package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// outageTimeout is how long a Client tolerates a cell that gives no answer. It
	// outlasts the restart of a region.
	outageTimeout = 2 * time.Minute
	// attemptTimeout leaves the detection of a dead node to the connection's keepalive.
	attemptTimeout = 90 * time.Second
	// timeoutPerVersion extends it for a batch that may check the locations of all earlier ones.
	timeoutPerVersion = 10 * time.Microsecond
	retryDelay        = 200 * time.Millisecond
)

// Router locates buckets. A *client.Client is one.
type Router interface {
	Map() *cellindexv1.RoutingMap
	RefreshMap(context.Context) error
	LocateKey(account, bucket, key string) routing.CellID
	// GetBucket follows redirects, which LocateKey then reflects.
	GetBucket(context.Context, *cellindexv1.GetBucketRequest) (*cellindexv1.GetBucketResponse, error)
}

// Client calls the Service of each bucket's leader, across failovers and moves. It is
// safe for concurrent use.
type Client struct {
	router Router
	caller *peer.Caller
	// BatchSize is the size of versions at which a batch ends.
	BatchSize int
	// ReportWait, if set, gets the reason each time that a call waits for a move or a busy node.
	ReportWait func(reason string)
}

// NewClient returns a Client that takes its connections from pool.
func NewClient(router Router, pool *transport.Pool) *Client {
	return &Client{router: router, caller: peer.NewCaller(pool), BatchSize: maxBatchSize / 2}
}

type serviceCall func(ctx context.Context, service cellindexv1.BulkServiceClient, cell routing.CellID) error

// callLeader repeats call until the leader of the cell with key gives a final answer.
func (c *Client) callLeader(
	ctx context.Context, account, bucket, key string, timeout time.Duration, call serviceCall,
) error {
	for answerTime := time.Now(); ; {
		target := peer.TargetIn(routing.MustParseMap(c.router.Map()), c.router.LocateKey(account, bucket, key))
		target.AttemptTimeout, target.MaxAttemptCount = timeout, len(target.Nodes)
		sendRequest := func(ctx context.Context, node *grpc.ClientConn) (struct{}, error) {
			return struct{}{}, call(ctx, cellindexv1.NewBulkServiceClient(node), target.Cell)
		}
		_, err := peer.CallLeader(ctx, c.caller, target, sendRequest)
		switch cellindexv1.AsError(err).GetReason() {
		case cellindexv1.Error_REASON_UNSPECIFIED:
			return nil
		case cellindexv1.Error_MOVING, cellindexv1.Error_OVERLOADED:
			answerTime = time.Now()
			if c.ReportWait != nil {
				c.ReportWait(cellindexv1.AsError(err).Message)
			}
		case cellindexv1.Error_WRONG_CELL, cellindexv1.Error_NOT_LEADER, cellindexv1.Error_UNAVAILABLE,
			cellindexv1.Error_OUTCOME_UNKNOWN:
			// If these fail, the next attempt uses the same route.
			_ = c.router.RefreshMap(ctx)
			_, _ = c.router.GetBucket(ctx, &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket, Key: key})
		default:
			return cellindexv1.AsError(err)
		}
		if time.Since(answerTime) > outageTimeout {
			return fmt.Errorf(
				"%v has been unavailable for %v: %w",
				target.Cell,
				outageTimeout,
				cellindexv1.AsError(err),
			)
		}
		if !concurrent.Sleep(ctx, retryDelay) {
			return context.Cause(ctx)
		}
	}
}

// Export passes the pages of one snapshot of each partition of a bucket to visit. It fails if the
// node that holds a snapshot fails after its first page.
func (c *Client) Export(
	ctx context.Context, account, bucket string, visit func(*cellindexv1.ExportBucketResponse) error,
) error {
	for start := ""; ; {
		var end string
		err := c.exportPartition(ctx, account, bucket, start, func(page *cellindexv1.ExportBucketResponse) error {
			end = cmp.Or(end, page.Partition.GetEnd())
			return visit(page)
		})
		if start = end; err != nil || end == "" {
			return err
		}
	}
}

func (c *Client) exportPartition(
	ctx context.Context, account, bucket, start string, visit func(*cellindexv1.ExportBucketResponse) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var stream cellindexv1.BulkService_ExportBucketClient
	var page *cellindexv1.ExportBucketResponse
	open := func(_ context.Context, service cellindexv1.BulkServiceClient, cell routing.CellID) (err error) {
		request := &cellindexv1.ExportBucketRequest{
			Cell: uint32(cell), Account: account, Bucket: bucket, PartitionKey: &start,
		}
		stream, err = service.ExportBucket(ctx, request)
		if err == nil {
			page, err = stream.Recv()
		}
		return err
	}
	err := c.callLeader(ctx, account, bucket, start, attemptTimeout, open)
	for ; err == nil; page, err = stream.Recv() {
		if err := visit(page); err != nil {
			return err
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// CancelImport deletes the incomplete import of a bucket, and reports whether there was one.
// An empty importID selects any import.
func (c *Client) CancelImport(ctx context.Context, account, bucket, importID string) (isCanceled bool, _ error) {
	call := func(ctx context.Context, service cellindexv1.BulkServiceClient, cell routing.CellID) error {
		request := &cellindexv1.CancelImportRequest{
			Cell: uint32(cell), Account: account, Bucket: bucket, ImportId: importID,
		}
		response, err := service.CancelImport(ctx, request)
		isCanceled = response.GetCanceled()
		return err
	}
	err := c.callLeader(ctx, account, bucket, "", attemptTimeout, call)
	return isCanceled, err
}
