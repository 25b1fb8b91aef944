package move

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// maxStagingRequestCount covers the requests of about two rounds, so the leader
	// writes one table while its followers fetch the previous one.
	maxStagingRequestCount = 6
	// maxEncodedTableSize is above any table that a source sends.
	maxEncodedTableSize = 2 * maxTableSize
	// stagingTimeout ends an attempt when a member answers but cannot store tables.
	stagingTimeout = 2 * time.Minute
)

// stager joins the chunks of each table in a Transfer stream, and brings the table to
// the destination's replicas. It passes on the requests in their order.
type stager struct {
	*term
	move   ownership.Move
	fail   context.CancelCauseFunc
	output chan *stagedRequest
	// tableCount is the number of tables that are being staged.
	tableCount atomic.Int32

	// chunks, with chunkSize bytes in total, begin the next table.
	chunks    [][]byte
	chunkSize int
}

// stagedRequest is a request that is ready for the log. staged is set if it has a batch.
type stagedRequest struct {
	*peerpb.TransferRequest
	staged *cell.StagedBatch
}

func (s *stager) run(ctx context.Context, request *peerpb.TransferRequest, later <-chan *peerpb.TransferRequest) {
	slots, previousDone := semaphore.NewWeighted(maxStagingRequestCount), make(chan struct{})
	close(previousDone)
	for ctx.Err() == nil {
		isComplete := s.joinChunks(request.GetBatch())
		if isComplete && slots.Acquire(ctx, 1) == nil {
			current := &stagedRequest{TransferRequest: request}
			predecessorDone, done := previousDone, make(chan struct{})
			previousDone = done
			s.leader.Go(&s.tasks, func() {
				defer slots.Release(1)
				if err := s.stageRequest(ctx, current, predecessorDone); err != nil {
					s.fail(err)
					return
				}
				close(done)
			})
		}
		select {
		case request = <-later:
		case <-ctx.Done():
		}
	}
}

// joinChunks keeps the chunk of a batch that makes no progress, and reports false. It
// gives the batch with the last chunk the whole table.
func (s *stager) joinChunks(batch *peerpb.TransferBatch) (isComplete bool) {
	if len(batch.GetTableChunk()) == 0 {
		return true
	}
	s.chunks, s.chunkSize = append(s.chunks, batch.TableChunk), s.chunkSize+len(batch.TableChunk)
	if s.chunkSize > maxEncodedTableSize {
		s.fail(fmt.Errorf("a table of %v has %d bytes, expected at most %d", s.move, s.chunkSize, maxEncodedTableSize))
		return false
	}
	if batch.From.EqualVT(batch.To) {
		return false
	}
	batch.TableChunk, s.chunks, s.chunkSize = bytes.Join(s.chunks, nil), nil, 0
	return true
}

func (s *stager) stageRequest(
	ctx context.Context,
	request *stagedRequest,
	predecessorDone <-chan struct{},
) (err error) {
	if batch := request.GetBatch(); batch != nil {
		request.staged, err = s.stageBatch(ctx, batch)
	}
	if err == nil {
		err = concurrent.WaitForClose(ctx, predecessorDone)
	}
	if err != nil {
		return err
	}
	select {
	case s.output <- request:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *stager) stageBatch(ctx context.Context, batch *peerpb.TransferBatch) (*cell.StagedBatch, error) {
	// fence.Store.CheckCall covers only the start of the stream.
	fence := s.config.Fences.GetIncarnation(s.move.Source)
	if batch.SourceIncarnation != 0 && batch.SourceIncarnation < fence {
		return nil, fmt.Errorf("%w: a recovery has replaced incarnation %d of %v by %d",
			ownership.ErrRefused, batch.SourceIncarnation, s.move.Source, fence)
	}
	if len(batch.TableChunk) > 0 {
		s.tableCount.Add(1)
		defer s.tableCount.Add(-1)
	}
	ctx, cancel := context.WithTimeout(ctx, stagingTimeout)
	defer cancel()
	records, err := ownership.ParseRecords(batch.SourceRecords)
	if err != nil {
		return nil, err
	}
	return s.leader.Stager.StageBatch(ctx, s.move, cell.Batch{
		From:              ownership.ParseProgress(batch.From),
		To:                ownership.ParseProgress(batch.To),
		SourceTime:        time.Duration(batch.SourceTime),
		SourceRecords:     records,
		SourceIncarnation: ownership.Incarnation(batch.SourceIncarnation),
		Changes:           batch.Changes,
		TableChunk:        batch.TableChunk,

		SourceProtocolVersion: batch.SourceProtocolVersion,
	})
}
