package move

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// maxBatchesInFlight exceeds maxPendingImportCount, so that batches wait at the
	// destination, and its log does not idle for a round trip to the source. With
	// maxBatchSize it bounds the memory of a move.
	maxBatchesInFlight = 48
	// responseTimeout is how long a sender waits before it looks for another leader.
	responseTimeout = 5 * time.Second
)

var errResponseTimeout = fmt.Errorf("the destination did not respond for %v", responseTimeout)

// stream is the source's end of a Transfer stream. It is not safe for concurrent
// use, except for close.
type stream struct {
	ctx       context.Context
	close     context.CancelCauseFunc
	move      *peerpb.Move
	client    peerpb.TransferService_TransferClient
	responses <-chan *peerpb.TransferResponse

	// The destination has committed the copy at committed. inFlightCount batches
	// lead from there to sent.
	committed, sent ownership.Progress
	inFlightCount   int
	// digests holds the destination's answers to requestDigest until they are taken.
	digests []uint64
	// needsFollowerReads is sent with each request.
	needsFollowerReads bool
}

// openStream connects to the destination's leader, and resumes its copy.
func openStream(ctx context.Context, config Config, move ownership.Move) (*stream, error) {
	s := &stream{move: move.Proto()}
	var leader peerpb.TransferServiceClient
	progress, err := callLeader(ctx, config, move.Destination, func(ctx context.Context, node peerpb.TransferServiceClient) (*peerpb.MoveProgress, error) {
		leader = node
		return node.AcceptMove(ctx, s.move)
	})
	if err != nil {
		return nil, err
	}
	s.committed = ownership.ParseProgress(progress)
	s.sent = s.committed
	s.ctx, s.close = context.WithCancelCause(ctx)
	defer s.startTimeout().Stop()
	if s.client, err = leader.Transfer(s.ctx); err != nil {
		s.close(err)
		return nil, err
	}
	s.responses = receiveAll(s.ctx, s.close, s.client.Recv)
	return s, nil
}

// sendBatch waits for room in the window, but not for the acknowledgement of batch.
func (s *stream) sendBatch(batch cell.Batch) error {
	if err := s.receiveUntil(func() bool { return s.inFlightCount < maxBatchesInFlight }); err != nil {
		return err
	}
	s.sent = batch.To
	s.inFlightCount++
	return s.send(&peerpb.TransferRequest{Body: &peerpb.TransferRequest_Batch{Batch: &peerpb.TransferBatch{
		From: batch.From.Proto(), To: batch.To.Proto(), SourceTime: int64(batch.SourceTime), Changes: batch.Changes, TableChunk: batch.TableChunk,
		SourceIncarnation: uint64(batch.SourceIncarnation),
	}}})
}

// drain waits until the destination has committed every batch.
func (s *stream) drain() error {
	return s.receiveUntil(func() bool { return s.inFlightCount == 0 })
}

// requestDigest asks for the digest of scope, which ends at the cursor of s.sent.
func (s *stream) requestDigest(scope cell.DigestScope) error {
	return s.send(&peerpb.TransferRequest{Body: &peerpb.TransferRequest_Digest{Digest: &peerpb.TransferDigestRequest{
		StartCursor: []byte(scope.StartCursor), Progress: s.sent.Proto(), JournaledKeys: scope.JournaledKeys,
	}}})
}

func (s *stream) send(request *peerpb.TransferRequest) error {
	defer s.startTimeout().Stop()
	request.Move, request.NeedsFollowerReads = s.move, s.needsFollowerReads
	err := s.client.Send(request)
	if errors.Is(err, io.EOF) {
		// gRPC reports why a stream ended only to Recv.
		return s.receiveUntil(func() bool { return false })
	}
	return err
}

func (s *stream) receiveUntil(isDone func() bool) error {
	timeout := s.startTimeout()
	defer timeout.Stop()
	for !isDone() {
		select {
		case response := <-s.responses:
			timeout.Reset(responseTimeout)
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
		s.inFlightCount--
	} else {
		s.digests = append(s.digests, response.GetDigest())
	}
}

func (s *stream) startTimeout() *time.Timer {
	return time.AfterFunc(responseTimeout, func() { s.close(errResponseTimeout) })
}

// receiveAll turns the Recv method of a gRPC stream into a channel. It passes the
// error that ends the stream to cancel, which must end ctx.
func receiveAll[Message any](ctx context.Context, cancel context.CancelCauseFunc, receive func() (*Message, error)) <-chan *Message {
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
