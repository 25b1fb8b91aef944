package move

import (
	"context"
	"errors"
	"io"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// maxBatchesInFlight exceeds maxProposedBatchCount, so that batches wait at the
// destination, and its log does not idle for a round trip to the source.
const maxBatchesInFlight = 48

// maxInFlightSize bounds the changes of those batches, unless there is only one. A
// batch holds whole entries of the journal, and so can be far above maxBatchSize.
const maxInFlightSize = 16 << 20

// stream is the source's end of a Transfer stream. It is not safe for concurrent
// use, except for close.
type stream struct {
	ctx       context.Context
	close     context.CancelCauseFunc
	move      *peerpb.Move
	client    peerpb.TransferService_TransferClient
	responses <-chan *peerpb.TransferResponse
	timer     responseTimer
	// relievesLoad accompanies each request of a digest.
	relievesLoad bool

	// The destination has committed the copy at committed. The batches in flight lead from
	// there to sent. inFlightSizes lists the sizes of their changes, and inFlightSize is the sum.
	committed, sent ownership.Progress
	inFlightSizes   []int
	inFlightSize    int
	// digests holds the destination's answers to requestDigest until they are taken.
	digests []uint64
}

// openStream connects to the destination's leader, and resumes its copy.
func openStream(ctx context.Context, config Config, move ownership.Move) (*stream, error) {
	s := &stream{move: move.Proto()}
	var leader peerpb.TransferServiceClient
	sendRequest := func(ctx context.Context, node peerpb.TransferServiceClient) (*peerpb.MoveProgress, error) {
		leader = node
		return node.AcceptMove(ctx, s.move)
	}
	progress, err := callLeader(ctx, config, move.Destination, sendRequest)
	if err != nil {
		return nil, err
	}
	s.committed = ownership.ParseProgress(progress)
	s.sent = s.committed
	s.ctx, s.close = context.WithCancelCause(ctx)
	s.timer.expire = s.close
	s.timer.beginWait()
	defer s.timer.endWait()
	if s.client, err = leader.Transfer(s.ctx); err != nil {
		s.close(err)
		return nil, err
	}
	s.responses = receiveAll(s.ctx, s.close, s.receiveResponse)
	return s, nil
}

// sendBatch waits for room in the window, but not for the acknowledgement of batch.
// A batch that only continues a table gets none.
func (s *stream) sendBatch(batch cell.Batch, retention *cellindexv1.RetentionSettings) error {
	size := len(batch.Changes)
	hasRoom := func() bool {
		return len(s.inFlightSizes) == 0 ||
			(len(s.inFlightSizes) < maxBatchesInFlight && s.inFlightSize+size <= maxInFlightSize)
	}
	if err := s.receiveUntil(hasRoom); err != nil {
		return err
	}
	if batch.To != batch.From {
		s.sent = batch.To
		s.inFlightSizes, s.inFlightSize = append(s.inFlightSizes, size), s.inFlightSize+size
	}
	return s.send(&peerpb.TransferRequest{Body: &peerpb.TransferRequest_Batch{Batch: &peerpb.TransferBatch{
		From:              batch.From.Proto(),
		To:                batch.To.Proto(),
		SourceTime:        int64(batch.SourceTime),
		SourceRecords:     ownership.EncodeRecords(batch.SourceRecords),
		Changes:           batch.Changes,
		TableChunk:        batch.TableChunk,
		SourceIncarnation: uint64(batch.SourceIncarnation),
		Retention:         retention,

		SourceProtocolVersion: batch.SourceProtocolVersion,
	}}})
}

// drain waits until the destination has committed every batch.
func (s *stream) drain() error {
	return s.receiveUntil(func() bool { return len(s.inFlightSizes) == 0 })
}

// requestDigest asks for the digest of scope, which ends at the cursor of s.sent.
func (s *stream) requestDigest(scope cell.DigestScope) error {
	return s.send(&peerpb.TransferRequest{Body: &peerpb.TransferRequest_Digest{Digest: &peerpb.TransferDigestRequest{
		StartCursor: []byte(scope.StartCursor), Progress: s.sent.Proto(), JournaledKeys: scope.JournaledKeys,
		RelievesLoad: s.relievesLoad,
	}}})
}

func (s *stream) send(request *peerpb.TransferRequest) error {
	request.Move = s.move
	s.timer.beginWait()
	err := s.client.Send(request)
	s.timer.endWait()
	if errors.Is(err, io.EOF) {
		// gRPC reports why a stream ended only to Recv.
		return s.receiveUntil(func() bool { return false })
	}
	return err
}

func (s *stream) receiveUntil(isDone func() bool) error {
	s.timer.beginWait()
	defer s.timer.endWait()
	for !isDone() {
		select {
		case response := <-s.responses:
			s.handleResponse(response)
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
	return context.Cause(s.ctx)
}

// receiveArrived handles the responses that need no waiting.
func (s *stream) receiveArrived() error {
	return s.receiveUntil(func() bool { return len(s.responses) == 0 })
}

func (s *stream) handleResponse(response *peerpb.TransferResponse) {
	if committed := response.GetCommitted(); committed != nil {
		s.committed = ownership.ParseProgress(committed)
		s.inFlightSizes, s.inFlightSize = s.inFlightSizes[1:], s.inFlightSize-s.inFlightSizes[0]
	} else {
		s.digests = append(s.digests, response.GetDigest())
	}
}

// receiveResponse skips keepalives.
func (s *stream) receiveResponse() (*peerpb.TransferResponse, error) {
	for {
		response, err := s.client.Recv()
		s.timer.recordResponse()
		if err != nil || response.Body != nil {
			return response, err
		}
	}
}

// receiveAll turns the Recv method of a gRPC stream into a channel. It passes the
// error that ends the stream to cancel, which must end ctx.
func receiveAll[Message any](
	ctx context.Context,
	cancel context.CancelCauseFunc,
	receive func() (*Message, error),
) <-chan *Message {
	messages := make(chan *Message, maxBatchesInFlight)
	go func() {
		for {
			message, err := receive()
			if err != nil {
				cancel(err)
				return
			}
			select {
			case messages <- message:
			case <-ctx.Done():
				return
			}
		}
	}()
	return messages
}
