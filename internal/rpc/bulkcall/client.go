package bulkcall

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// OutageTimeout is how long a Client tolerates a cell that gives no answer. It
	// outlasts the restart of a region.
	OutageTimeout = 2 * time.Minute
	// AttemptTimeout leaves the detection of a dead node to the connection's keepalive.
	AttemptTimeout = 90 * time.Second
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
	// ReportWait, if set, gets the reason each time that a call waits for a move or a busy node, or resumes.
	ReportWait func(reason string)
}

// NewClient returns a Client that takes its connections from pool.
func NewClient(router Router, pool *transport.Pool) *Client {
	return &Client{router: router, caller: peer.NewCaller(pool), BatchSize: MaxBatchSize / 2}
}

// ServiceCall is one attempt of a call to a node of cell.
type ServiceCall func(ctx context.Context, service cellindexv1.BulkServiceClient, cell routing.CellID) error

// CallLeader repeats call until the leader of the cell with key gives a final answer.
func (c *Client) CallLeader(
	ctx context.Context, account, bucket, key string, timeout time.Duration, call ServiceCall,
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
			c.reportWait(cellindexv1.AsError(err).Message)
		case cellindexv1.Error_WRONG_CELL, cellindexv1.Error_NOT_LEADER, cellindexv1.Error_UNAVAILABLE,
			cellindexv1.Error_OUTCOME_UNKNOWN:
			// If these fail, the next attempt uses the same route.
			_ = c.router.RefreshMap(ctx)
			_, _ = c.router.GetBucket(ctx, &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket, Key: key})
		default:
			return cellindexv1.AsError(err)
		}
		if time.Since(answerTime) > OutageTimeout {
			return fmt.Errorf(
				"%v has been unavailable for %v: %w",
				target.Cell,
				OutageTimeout,
				cellindexv1.AsError(err),
			)
		}
		if !concurrent.Sleep(ctx, retryDelay) {
			return context.Cause(ctx)
		}
	}
}

func (c *Client) reportWait(reason string) {
	if c.ReportWait != nil {
		c.ReportWait(reason)
	}
}

// CancelImport deletes the incomplete import of a bucket.
func (c *Client) CancelImport(
	ctx context.Context, request *cellindexv1.CancelImportRequest,
) (*cellindexv1.CancelImportResponse, error) {
	sent := cmp.Or(request.CloneVT(), &cellindexv1.CancelImportRequest{})
	return callFirstPartition(ctx, c, sent, &sent.Cell, cellindexv1.BulkServiceClient.CancelImport)
}

// BeginImport hides a split bucket in all its partitions.
func (c *Client) BeginImport(
	ctx context.Context, request *cellindexv1.BeginImportRequest,
) (*cellindexv1.BeginImportResponse, error) {
	sent := cmp.Or(request.CloneVT(), &cellindexv1.BeginImportRequest{})
	return callFirstPartition(ctx, c, sent, &sent.Cell, cellindexv1.BulkServiceClient.BeginImport)
}

// FinishImport makes a split bucket exist.
func (c *Client) FinishImport(
	ctx context.Context, request *cellindexv1.FinishImportRequest,
) (*cellindexv1.FinishImportResponse, error) {
	sent := cmp.Or(request.CloneVT(), &cellindexv1.FinishImportRequest{})
	return callFirstPartition(ctx, c, sent, &sent.Cell, cellindexv1.BulkServiceClient.FinishImport)
}

// RecordHandover calls a node of the bucket's first cell, which forwards the request.
func (c *Client) RecordHandover(
	ctx context.Context, request *cellindexv1.RecordHandoverRequest,
) (*cellindexv1.RecordHandoverResponse, error) {
	return callFirstPartition(ctx, c, request, new(uint32), cellindexv1.BulkServiceClient.RecordHandover)
}

type bucketRequest interface {
	GetAccount() string
	GetBucket() string
}

// callFirstPartition sets cellField, which belongs to request, before each attempt.
func callFirstPartition[Request bucketRequest, Response any](
	ctx context.Context, c *Client, request Request, cellField *uint32,
	method func(cellindexv1.BulkServiceClient, context.Context, Request, ...grpc.CallOption) (*Response, error),
) (response *Response, _ error) {
	call := func(ctx context.Context, service cellindexv1.BulkServiceClient, cell routing.CellID) (err error) {
		*cellField = uint32(cell)
		response, err = method(service, ctx, request)
		return err
	}
	err := c.CallLeader(ctx, request.GetAccount(), request.GetBucket(), "", AttemptTimeout, call)
	return response, err
}
