// Package bulk exports and imports whole buckets: Service runs on a node, and package bulkcall calls it.
//
// An import evaluates no call. The leader encodes each batch of sorted versions as
// tables, ships them to its followers, and commits one small log entry that names them.
// The cell stores an import's progress, so any later batch can continue it, also
// after a failover or a move.
package bulk

import (
	"cmp"
	"context"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
)

const (
	// maxPrefetchRowCount is the most versions and parts of a segment beside which the next one is decoded.
	// Each takes over 200 bytes.
	maxPrefetchRowCount = 1 << 16

	maxConcurrentBatchCount = 8
)

// Service implements cellindexv1.BulkServiceServer for the cells that one node leads.
type Service struct {
	cellindexv1.UnimplementedBulkServiceServer

	// ForwardHandover passes a request to the control cell. RecordHandover requires it.
	ForwardHandover func(context.Context, *cellindexv1.RecordHandoverRequest) error

	// getMap and findCell may return nil.
	getMap                  func() *routing.Map
	findCell                func(routing.CellID) *cell.Cell
	exportSlots, batchSlots *bulkcall.SlotPool
}

// NewService returns a Service. It encodes a batch on each core while one more is being replicated.
func NewService(getMap func() *routing.Map, findCell func(routing.CellID) *cell.Cell) *Service {
	batchSlotCount := min(scheduling.GetCoreCount()+1, maxConcurrentBatchCount)
	return &Service{
		getMap:      getMap,
		findCell:    findCell,
		exportSlots: bulkcall.NewSlotPool(bulkcall.MaxNodeExportCount, bulkcall.MaxExtraNodeExportCount),
		batchSlots:  bulkcall.NewSlotPool(batchSlotCount, batchSlotCount),
	}
}

type namedRequest interface {
	GetAccount() string
	GetBucket() string
}

// bucketRequest is a request for one bucket in one cell.
type bucketRequest interface {
	namedRequest
	GetCell() uint32
}

// authorizeBucket returns the routing key of a bucket that the caller may access.
func (s *Service) authorizeBucket(ctx context.Context, request namedRequest) (routing.Key, error) {
	if err := bulkcall.AuthorizeAccount(ctx, request.GetAccount()); err != nil {
		return routing.Key{}, err
	}
	routingMap := s.getMap()
	if routingMap == nil {
		return routing.Key{}, cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the node has no routing map")
	}
	key := routingMap.Hasher().Key(request.GetAccount(), request.GetBucket())
	return key, index.ValidateBucketName(request.GetAccount(), request.GetBucket())
}

type leaderTask func(ctx context.Context, leader *cell.Leader, key routing.Key) error

// runAsLeader runs task through run, with one of slots.
func (s *Service) runAsLeader(
	ctx context.Context,
	request bucketRequest,
	slots *bulkcall.SlotPool,
	run func(context.Context, *cell.Cell, cell.LeaderTask) error,
	task leaderTask,
) error {
	key, err := s.authorizeBucket(ctx, request)
	if err != nil {
		return err
	}
	cellID := routing.CellID(request.GetCell())
	hosted := s.findCell(cellID)
	if hosted == nil {
		return cellindexv1.Errorf(cellindexv1.Error_NOT_LEADER, "the node has no running replica of %v", cellID)
	}
	return run(ctx, hosted, func(ctx context.Context, leader *cell.Leader) error {
		release, err := slots.AcquireSlot(ctx, request.GetAccount())
		if err != nil {
			return err
		}
		defer release()
		return task(ctx, leader, key)
	})
}

// ImportBatch implements cellindexv1.BulkServiceServer.
func (s *Service) ImportBatch(stream cellindexv1.BulkService_ImportBatchServer) error {
	first, err := bulkcall.ReceiveFirstSegment(stream)
	if err != nil {
		return err
	}
	response := &cellindexv1.ImportBatchResponse{}
	task := func(ctx context.Context, leader *cell.Leader, _ routing.Key) error {
		batch, err := cell.NewImporter(leader).NewBatch(ctx)
		if err != nil {
			return err
		}
		defer batch.Close()
		if err := s.addSegments(ctx, batch, first, stream); err != nil {
			return err
		}
		response.Results, err = batch.Commit(ctx)
		return err
	}
	if err := s.runAsLeader(stream.Context(), first, s.batchSlots, runImportTask, task); err != nil {
		return err
	}
	return stream.SendAndClose(response)
}

// addSegments adds segment and the rest of stream to batch.
func (s *Service) addSegments(
	ctx context.Context, batch *cell.ImportBatch, segment *cellindexv1.ImportSegment,
	stream cellindexv1.BulkService_ImportBatchServer,
) error {
	size, buckets := 0, map[routing.Key]bool{}
	for segment != nil {
		receiveNext := sync.OnceValue(func() bulkcall.PendingSegment { return bulkcall.StartReceive(stream) })
		if countSegmentRows(segment) <= maxPrefetchRowCount {
			receiveNext() // Decoding takes nearly as long as encoding the rows.
		}
		key, err := s.authorizeBucket(ctx, segment)
		if err := cmp.Or(err, index.ValidateSegment(segment)); err != nil {
			return err
		}
		size, buckets[key] = size+segment.SizeVT(), true
		if size > bulkcall.MaxBatchSize || len(buckets) > bulkcall.MaxBatchBucketCount {
			return cellindexv1.Errorf(cellindexv1.Error_INVALID_ARGUMENT,
				"the batch has reached %d bytes in %d buckets, expected at most %d in %d",
				size, len(buckets), bulkcall.MaxBatchSize, bulkcall.MaxBatchBucketCount)
		}
		if err := batch.AddSegment(ctx, key, segment); err != nil {
			return err
		}
		segment, err = receiveNext().Wait(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

func countSegmentRows(segment *cellindexv1.ImportSegment) (rowCount int) {
	for _, version := range segment.Versions {
		rowCount += bulkcall.CountRows(version)
	}
	return rowCount
}

// CancelImport implements cellindexv1.BulkServiceServer.
func (s *Service) CancelImport(
	ctx context.Context, request *cellindexv1.CancelImportRequest,
) (*cellindexv1.CancelImportResponse, error) {
	response := &cellindexv1.CancelImportResponse{}
	task := func(ctx context.Context, leader *cell.Leader, key routing.Key) (err error) {
		response.Canceled, err = cell.NewImporter(leader).CancelImport(ctx, key, request)
		return err
	}
	if err := s.runAsLeader(ctx, request, s.batchSlots, runImportTask, task); err != nil {
		return nil, err
	}
	return response, nil
}
