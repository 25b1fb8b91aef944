package client

import (
	"context"
	"iter"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// The methods in this file call the BulkService. They ignore Config.CallTimeout and the cell of a request, and
// fail once a cell has not answered for two minutes.

// ImportSource is the content of a bucket to import.
type ImportSource = bulkcall.Source

// waitLogInterval limits the messages about a bulk call that waits.
const waitLogInterval = 10 * time.Second

// bulkConnections are created by the first bulk call.
type bulkConnections struct {
	once   sync.Once
	pool   *transport.Pool
	caller *bulkcall.Client
}

func (c *Client) getBulkCaller() *bulkcall.Client {
	c.bulk.once.Do(func() {
		region := mapstore.RequireRegion(func() string { return c.Map().RegionId })
		c.bulk.pool = transport.NewPool(transport.Dialer{
			Network: c.config.Network, TLS: c.config.GetTLS, GRPCOptions: []grpc.DialOption{region},
		})
		c.bulk.caller = bulkcall.NewClient(c, c.bulk.pool)
		limit := &rate.Sometimes{Interval: waitLogInterval}
		c.bulk.caller.ReportWait = func(reason string) {
			limit.Do(func() { c.config.Logger.Info("waiting", "reason", reason) })
		}
	})
	return c.bulk.caller
}

func (c *Client) closeBulkConnections() {
	c.getBulkCaller()
	c.bulk.pool.Close()
}

// ExportBucket passes the versions of request to visit, by key and then newest first, in at least one page.
// It reads one snapshot of each partition, and continues with a new one if its node fails.
// visit may retain its argument.
func (c *Client) ExportBucket(
	ctx context.Context, request *cellindexv1.ExportBucketRequest, visit func(*cellindexv1.ExportBucketResponse) error,
) error {
	return c.getBulkCaller().Export(ctx, request, visit)
}

// ImportBuckets creates or fills the unsplit buckets of sources, and continues an interrupted import of the same
// sources. Adjacent ones share a batch if they ascend by routing key. After each batch, report gets the
// result of each bucket in it. It must check ImportResult.Error, and its own error ends the import.
func (c *Client) ImportBuckets(
	ctx context.Context, sources iter.Seq[ImportSource], report func(*cellindexv1.ImportResult) error,
) error {
	return c.getBulkCaller().Import(ctx, sources, report)
}

// ImportPartitions is ImportBuckets for one bucket that may be split. It fills the partitions in parallel from
// selectRange, and so compares locations only within each. source.Options must have ConfirmedVersionCount.
func (c *Client) ImportPartitions(
	ctx context.Context, source ImportSource,
	selectRange func(*cellindexv1.KeyRange) iter.Seq2[*cellindexv1.ObjectVersion, error],
	report func(*cellindexv1.ImportResult) error,
) error {
	return c.getBulkCaller().ImportPartitions(ctx, source, selectRange, report)
}

// CancelImport deletes what an incomplete import has stored.
func (c *Client) CancelImport(
	ctx context.Context, request *cellindexv1.CancelImportRequest,
) (*cellindexv1.CancelImportResponse, error) {
	return c.getBulkCaller().CancelImport(ctx, request)
}

// BeginImport is a step of ImportPartitions, for a caller that forms its own batches.
func (c *Client) BeginImport(
	ctx context.Context, request *cellindexv1.BeginImportRequest,
) (*cellindexv1.BeginImportResponse, error) {
	return c.getBulkCaller().BeginImport(ctx, request)
}

// ImportBatch is such a step too. The segments belong to one bucket and partition.
func (c *Client) ImportBatch(
	ctx context.Context, segments []*cellindexv1.ImportSegment,
) (*cellindexv1.ImportBatchResponse, error) {
	return c.getBulkCaller().ImportBatch(ctx, segments)
}

// FinishImport is the last such step.
func (c *Client) FinishImport(
	ctx context.Context, request *cellindexv1.FinishImportRequest,
) (*cellindexv1.FinishImportResponse, error) {
	return c.getBulkCaller().FinishImport(ctx, request)
}

// RecordHandover precedes the demotion of a bucket whose locations another bucket will own, so that no recovery
// makes it an owner again. Package replication calls it.
func (c *Client) RecordHandover(
	ctx context.Context, request *cellindexv1.RecordHandoverRequest,
) (*cellindexv1.RecordHandoverResponse, error) {
	return c.getBulkCaller().RecordHandover(ctx, request)
}
