package router

import (
	"context"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
)

const (
	// A router keeps each batch until a leader has answered, so that it can repeat the batch.
	maxConcurrentBatchCount = 3
	// An export holds a few pages, and the flow control windows of two streams.
	maxConcurrentExportCount = 16
)

// bulkService forwards the BulkService through the Go client.
type bulkService struct {
	cellindexv1.UnsafeBulkServiceServer
	getClient               func() *client.Client
	exportSlots, batchSlots *bulkcall.SlotPool
}

func newBulkService(getClient func() *client.Client) *bulkService {
	return &bulkService{
		getClient:   getClient,
		exportSlots: bulkcall.NewSlotPool(maxConcurrentExportCount, maxConcurrentExportCount/2),
		batchSlots:  bulkcall.NewSlotPool(maxConcurrentBatchCount, maxConcurrentBatchCount-2),
	}
}

// convertError avoids an interface that holds a nil pointer.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	return cellindexv1.AsError(err)
}

func (s *bulkService) ExportBucket(
	request *cellindexv1.ExportBucketRequest, stream cellindexv1.BulkService_ExportBucketServer,
) error {
	ctx := stream.Context()
	if err := bulkcall.AuthorizeAccount(ctx, request.Account); err != nil {
		return err
	}
	release, err := s.exportSlots.AcquireSlot(ctx, request.Account)
	if err != nil {
		return err
	}
	defer release()
	return convertError(s.getClient().ExportBucket(ctx, request, func(page *cellindexv1.ExportBucketResponse) error {
		return bulkcall.SendPage(ctx, stream, page)
	}))
}

func (s *bulkService) ImportBatch(stream cellindexv1.BulkService_ImportBatchServer) error {
	ctx := stream.Context()
	first, err := bulkcall.ReceiveFirstSegment(stream)
	if err != nil {
		return err
	}
	if err := bulkcall.AuthorizeAccount(ctx, first.Account); err != nil {
		return err
	}
	release, err := s.batchSlots.AcquireSlot(ctx, first.Account)
	if err != nil {
		return err
	}
	defer release()
	segments, err := receiveSegments(first, stream)
	if err != nil {
		return err
	}
	response, err := s.getClient().ImportBatch(ctx, segments) // It refuses those of another account than first.
	if err != nil {
		return cellindexv1.AsError(err)
	}
	return stream.SendAndClose(response)
}

// receiveSegments keeps the versions in the wire format, so that their memory follows their size.
func receiveSegments(
	segment *cellindexv1.ImportSegment, stream cellindexv1.BulkService_ImportBatchServer,
) (segments []*cellindexv1.ImportSegment, err error) {
	const segmentOverhead = 512
	for size := 0; segment != nil && err == nil; segment, err = bulkcall.StartReceive(stream).Wait(stream.Context()) {
		if size += max(segment.SizeVT(), segmentOverhead); size > bulkcall.MaxBatchSize {
			return nil, newInvalidArgument(
				"the batch has reached %d bytes, expected at most %d",
				size,
				bulkcall.MaxBatchSize,
			)
		}
		encoded := segment.ProtoReflect().GetUnknown()
		for _, version := range segment.Versions {
			encoded = bulkcall.AppendVersion(encoded, bulkcall.SegmentVersionsField, version)
		}
		segment.ProtoReflect().SetUnknown(encoded)
		segment.Versions, segments = nil, append(segments, segment)
	}
	return segments, err
}

func forwardCall[Request interface{ GetAccount() string }, Response any](
	ctx context.Context, request Request, call func(context.Context, Request) (*Response, error),
) (*Response, error) {
	if err := bulkcall.AuthorizeAccount(ctx, request.GetAccount()); err != nil {
		return nil, err
	}
	response, err := call(ctx, request)
	return response, convertError(err)
}

func (s *bulkService) BeginImport(
	ctx context.Context, request *cellindexv1.BeginImportRequest,
) (*cellindexv1.BeginImportResponse, error) {
	return forwardCall(ctx, request, s.getClient().BeginImport)
}

func (s *bulkService) FinishImport(
	ctx context.Context, request *cellindexv1.FinishImportRequest,
) (*cellindexv1.FinishImportResponse, error) {
	return forwardCall(ctx, request, s.getClient().FinishImport)
}

func (s *bulkService) CancelImport(
	ctx context.Context, request *cellindexv1.CancelImportRequest,
) (*cellindexv1.CancelImportResponse, error) {
	return forwardCall(ctx, request, s.getClient().CancelImport)
}

func (s *bulkService) RecordHandover(
	ctx context.Context, request *cellindexv1.RecordHandoverRequest,
) (*cellindexv1.RecordHandoverResponse, error) {
	bulkcall.RestrictHandover(ctx, request)
	return forwardCall(ctx, request, s.getClient().RecordHandover)
}
