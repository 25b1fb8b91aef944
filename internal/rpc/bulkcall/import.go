package bulkcall

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// MaxBatchRowCount ends a batch of small versions and parts, for each of which a leader of protocol
// version 3 needs about 200 bytes.
const MaxBatchRowCount = 1 << 18

// maxSendDuration ends a batch on a slow link. It thereby commits within AttemptTimeout and between
// failovers, and frees its slot for other accounts.
const maxSendDuration = 20 * time.Second

// Source is the content of a bucket to import.
type Source struct {
	Account, Bucket string
	// ID identifies the content. An import continues an earlier one with the same ID.
	ID         string
	Versioning cellindexv1.Bucket_Versioning
	// Configuration may be nil.
	Configuration *cellindexv1.BucketConfiguration
	Options       *cellindexv1.ImportOptions
	// Versions yields by key and then newest first. It may reuse the version that it has yielded.
	Versions iter.Seq2[*cellindexv1.ObjectVersion, error]
	// PartitionKey is the start of the one partition that Versions fills, between BeginImport and FinishImport.
	// It is nil for a whole bucket, and for ImportPartitions.
	PartitionKey *string
}

// Import creates the buckets of sources. Small ones that ascend by routing key share
// tables and log entries. After each batch, report gets the result of each bucket in
// it; it must check ImportResult.Error, and its own error ends the import.
func (c *Client) Import(
	ctx context.Context,
	sources iter.Seq[Source],
	report func(*cellindexv1.ImportResult) error,
) error {
	tasks, ctx := errgroup.WithContext(ctx)
	batches := make(chan []*cellindexv1.ImportSegment)
	builder := &batchBuilder{requestID: rand.Text(), batchSize: c.BatchSize, output: batches}
	tasks.Go(func() error {
		defer close(batches)
		for source := range sources {
			if err := builder.addSource(ctx, source); err != nil {
				return err
			}
		}
		return builder.flushBatch(ctx)
	})
	tasks.Go(func() error {
		for segments := range batches {
			for len(segments) > 0 {
				results, sentCount, err := c.SendSegments(ctx, segments)
				for _, result := range results {
					builder.lastResult.Store(result)
					err = errors.Join(err, report(result))
				}
				if err != nil {
					return err
				}
				segments = builder.dropStoredSegments(segments[sentCount:])
			}
		}
		return nil
	})
	return tasks.Wait()
}

// ImportBatch commits the segments of one bucket and partition, on a slow link in several batches.
func (c *Client) ImportBatch(
	ctx context.Context, segments []*cellindexv1.ImportSegment,
) (*cellindexv1.ImportBatchResponse, error) {
	isForeign := func(segment *cellindexv1.ImportSegment) bool {
		return segment == nil || segment.Account != segments[0].Account || segment.Bucket != segments[0].Bucket ||
			segment.GetPartitionKey() != segments[0].GetPartitionKey()
	}
	if len(segments) == 0 || slices.ContainsFunc(segments, isForeign) {
		return nil, cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT,
			"the batch is empty or has several buckets or partitions, expected the segments of one")
	}
	var total *cellindexv1.ImportResult
	for len(segments) > 0 && total.GetError() == nil {
		results, sentCount, err := c.SendSegments(ctx, segments)
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			result.AddedVersionCount, total = result.AddedVersionCount+total.GetAddedVersionCount(), result
		}
		segments = segments[sentCount:]
	}
	return &cellindexv1.ImportBatchResponse{Results: []*cellindexv1.ImportResult{total}}, nil
}

// SendSegments commits one batch with the first sentCount of segments, which belong to the same cell.
func (c *Client) SendSegments(
	ctx context.Context, segments []*cellindexv1.ImportSegment,
) (results []*cellindexv1.ImportResult, sentCount int, _ error) {
	hasher := routing.MustParseMap(c.router.Map()).Hasher()
	computeKey := func(segment *cellindexv1.ImportSegment) routing.Key {
		return hasher.Key(segment.Account, segment.Bucket)
	}
	sendRun := func(ctx context.Context, service cellindexv1.BulkServiceClient, cell routing.CellID) error {
		count := 1
		for count < len(segments) && c.locateSegment(segments[count]) == cell &&
			computeKey(segments[count]).Compare(computeKey(segments[count-1])) >= 0 {
			count++
		}
		segments[0].Cell = uint32(cell)
		response, committedCount, err := sendBatch(ctx, service, segments[:count])
		if err == nil {
			results, sentCount = response.Results, committedCount
		}
		return err
	}
	ctx, transferTime := announceSegmentSize(ctx, segments)
	timeout := AttemptTimeout + transferTime + getOffsetTimeout(segments[0].Offset)
	err := c.CallLeader(ctx, segments[0].Account, segments[0].Bucket, segments[0].GetPartitionKey(), timeout, sendRun)
	return results, sentCount, err
}

// getOffsetTimeout accepts any offset, because only the node validates it. With a negative timeout, no attempt
// would reach the node.
func getOffsetTimeout(offset int64) time.Duration {
	const maxTimedOffset = 1 << 40
	return time.Duration(min(max(offset, 0), maxTimedOffset)) * timeoutPerVersion
}

func (c *Client) locateSegment(segment *cellindexv1.ImportSegment) routing.CellID {
	return c.router.LocateKey(segment.Account, segment.Bucket, segment.GetPartitionKey())
}

// sendBatch commits the first sentCount of segments.
func sendBatch(
	ctx context.Context, service cellindexv1.BulkServiceClient, segments []*cellindexv1.ImportSegment,
) (response *cellindexv1.ImportBatchResponse, sentCount int, err error) {
	stream, err := service.ImportBatch(ctx)
	for startTime := time.Now(); sentCount < len(segments) && err == nil; sentCount++ {
		if sentCount > 0 && time.Since(startTime) >= maxSendDuration {
			break
		}
		err = stream.Send(segments[sentCount])
	}
	// gRPC reports why a stream ended only to its receiver.
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	response, err = stream.CloseAndRecv()
	return response, sentCount, err
}

// batchBuilder encodes the next batch while the previous one is in flight.
type batchBuilder struct {
	requestID string
	batchSize int
	output    chan<- []*cellindexv1.ImportSegment
	// lastResult tells how many versions a resumed import can skip.
	lastResult atomic.Pointer[cellindexv1.ImportResult]

	segments                    []*cellindexv1.ImportSegment
	size, rowCount, bucketCount int
	// encoded holds the versions of the next segment in the wire format, which takes a
	// third of their memory. The first has position offset in its import.
	encoded []byte
	offset  int64
}

func (b *batchBuilder) addSource(ctx context.Context, source Source) error {
	b.offset = 0
	var versionCount int64
	for version, err := range source.Versions {
		if err != nil {
			return err
		}
		versionCount++
		if versionCount <= b.offset {
			continue
		}
		b.encoded, b.rowCount = AppendVersion(b.encoded, SegmentVersionsField, version), b.rowCount+CountRows(version)
		if len(b.encoded) < min(TargetMessageSize, b.batchSize) {
			continue
		}
		b.addSegment(source)
		if err := b.flushIfFull(ctx); err != nil {
			return err
		}
		b.offset = max(versionCount, b.countStoredVersions(source))
	}
	last := b.addSegment(source)
	last.IsLast, last.Configuration = true, source.Configuration
	b.bucketCount++
	return b.flushIfFull(ctx)
}

// countStoredVersions returns a lower bound.
func (b *batchBuilder) countStoredVersions(source Source) int64 {
	if result := b.lastResult.Load(); result.GetAccount() == source.Account && result.GetBucket() == source.Bucket {
		return result.GetVersionCount()
	}
	return 0
}

// dropStoredSegments removes the leading segments that an earlier import has stored. It keeps a bucket's last.
func (b *batchBuilder) dropStoredSegments(segments []*cellindexv1.ImportSegment) []*cellindexv1.ImportSegment {
	for len(segments) > 1 && !segments[0].IsLast &&
		segments[1].Offset <= b.countStoredVersions(Source{Account: segments[0].Account, Bucket: segments[0].Bucket}) {
		segments = segments[1:]
	}
	return segments
}

// addSegment attaches the encoded versions as unknown fields, which marshalling copies verbatim.
func (b *batchBuilder) addSegment(source Source) *cellindexv1.ImportSegment {
	segment := &cellindexv1.ImportSegment{
		Account:    source.Account,
		Bucket:     source.Bucket,
		ImportId:   source.ID,
		RequestId:  b.requestID,
		Versioning: source.Versioning,
		Offset:     b.offset,
		Options:    source.Options,

		PartitionKey: source.PartitionKey,
	}
	segment.ProtoReflect().SetUnknown(bytes.Clone(b.encoded))
	b.segments, b.size, b.encoded = append(b.segments, segment), b.size+len(b.encoded), b.encoded[:0]
	return segment
}

func (b *batchBuilder) flushIfFull(ctx context.Context) error {
	if b.size < b.batchSize && b.rowCount < MaxBatchRowCount && b.bucketCount < MaxBatchBucketCount {
		return ctx.Err()
	}
	return b.flushBatch(ctx)
}

func (b *batchBuilder) flushBatch(ctx context.Context) error {
	select {
	case b.output <- b.segments:
		b.segments, b.size, b.rowCount, b.bucketCount = nil, 0, 0, 0
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
