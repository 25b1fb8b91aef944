package move

import (
	"context"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/ownership"
	"github.com/vokara/cellindex/internal/peerpb"
	"github.com/vokara/cellindex/internal/wait"
)

// decisionPollInterval is how often a destination asks the source about a move.
const decisionPollInterval = 500 * time.Millisecond

// runDestination ends an incoming move as its source decides. It never acts on a
// timeout: the source may have handed the span off just before it fell silent.
func (w *worker) runDestination(ctx context.Context) {
	for wait.Sleep(ctx, decisionPollInterval) {
		if err := w.followDecision(ctx); err != nil && ctx.Err() == nil {
			w.logger.Warn("cannot resolve an incoming move", "error", err)
		}
	}
}

func (w *worker) followDecision(ctx context.Context) error {
	decision, err := callLeader(ctx, w.config, w.move.Source, func(ctx context.Context, source peerpb.TransferServiceClient) (*peerpb.MoveDecision, error) {
		return source.GetMoveDecision(ctx, w.move.Proto())
	})
	switch {
	case err != nil:
		return err
	case decision.Canceled:
		return w.leader.Discard(w.move).Wait(ctx)
	case len(decision.Proof) > 0:
		return w.leader.Activate(w.move, decision.Proof).Wait(ctx)
	default:
		return nil
	}
}

// AcceptMove implements peerpb.TransferServiceServer.
func (s *Service) AcceptMove(ctx context.Context, request *peerpb.Move) (*peerpb.MoveProgress, error) {
	return handle(ctx, s, request.Destination, request, func(ctx context.Context, t *term, move ownership.Move) (*peerpb.MoveProgress, error) {
		if err := t.leader.Accept(move).Wait(ctx); err != nil {
			return nil, err
		}
		view := t.leader.OpenView(move)
		defer view.Close()
		progress, err := view.ReadProgress()
		return progress.Proto(), err
	})
}

// ActivateMove implements peerpb.TransferServiceServer.
func (s *Service) ActivateMove(ctx context.Context, request *peerpb.ActivateMoveRequest) (*peerpb.ActivateMoveResponse, error) {
	return handle(ctx, s, request.Move.GetDestination(), request.Move, func(ctx context.Context, t *term, move ownership.Move) (*peerpb.ActivateMoveResponse, error) {
		return &peerpb.ActivateMoveResponse{}, t.leader.Activate(move, request.Proof).Wait(ctx)
	})
}

// Transfer implements peerpb.TransferServiceServer. The source ends the stream by canceling it.
func (s *Service) Transfer(stream peerpb.TransferService_TransferServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	_, err = handle(stream.Context(), s, first.Move.GetDestination(), first.Move, func(ctx context.Context, t *term, move ownership.Move) (*struct{}, error) {
		return nil, (&receiver{term: t, move: move, stream: stream, importer: t.leader.NewImporter(move)}).run(ctx, first)
	})
	return err
}

// receiver serves one Transfer stream.
type receiver struct {
	*term
	move     ownership.Move
	stream   peerpb.TransferService_TransferServer
	importer *cell.Importer
	// imports holds the unacknowledged batches, oldest first. The sender limits their number.
	imports []pendingImport
	// waitingDigest, unless nil, waits for imports. Later requests wait for it.
	waitingDigest *peerpb.TransferDigestRequest
	// digests holds those that are being computed, oldest first.
	digests []<-chan digestResult
}

type pendingImport struct {
	proposal *cell.Proposal
	progress *peerpb.MoveProgress
}

func (r *receiver) run(ctx context.Context, first *peerpb.TransferRequest) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	requests := receiveAll(ctx, cancel, r.stream.Recv)
	err := r.startRequest(first)
	for err == nil {
		var imported <-chan error
		if len(r.imports) > 0 {
			imported = r.imports[0].proposal.Result()
		}
		var digested <-chan digestResult
		if len(r.digests) > 0 {
			digested = r.digests[0]
		}
		accepted := requests
		if r.waitingDigest != nil {
			accepted = nil
		}
		select {
		case request := <-accepted:
			err = r.startRequest(request)
		case result := <-imported:
			err = r.acknowledgeImport(result)
		case result := <-digested:
			err = r.answerDigest(result)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

func (r *receiver) startRequest(request *peerpb.TransferRequest) error {
	if r.waitingDigest = request.GetDigest(); r.waitingDigest != nil {
		return r.startWaitingDigest()
	}
	batch := request.GetBatch()
	proposal, err := r.importer.Import(cell.Batch{
		From:       ownership.ParseProgress(batch.GetFrom()),
		To:         ownership.ParseProgress(batch.GetTo()),
		SourceTime: time.Duration(batch.GetSourceTime()),
		Changes:    batch.GetChanges(),
		TableChunk: batch.GetTableChunk(),
	})
	r.imports = append(r.imports, pendingImport{proposal, batch.GetTo()})
	return err
}

func (r *receiver) startWaitingDigest() error {
	if r.waitingDigest == nil || len(r.imports) > 0 {
		return nil
	}
	expected := ownership.ParseProgress(r.waitingDigest.Progress)
	scope := cell.DigestScope{StartCursor: string(r.waitingDigest.StartCursor), EndCursor: expected.Cursor, JournaledKeys: r.waitingDigest.JournaledKeys}
	r.waitingDigest = nil
	view := r.leader.OpenView(r.move)
	actual, err := view.ReadProgress()
	if err == nil && actual != expected {
		err = fmt.Errorf("the copy is at %v, but the digest is requested at %v", actual, expected)
	}
	if err != nil {
		view.Close()
		return err
	}
	r.digests = append(r.digests, r.startDigest(view, scope))
	return nil
}

func (r *receiver) acknowledgeImport(err error) error {
	if err != nil {
		return err
	}
	progress := r.imports[0].progress
	r.imports = r.imports[1:]
	if err := r.startWaitingDigest(); err != nil {
		return err
	}
	return r.stream.Send(&peerpb.TransferResponse{Body: &peerpb.TransferResponse_Committed{Committed: progress}})
}

func (r *receiver) answerDigest(result digestResult) error {
	if result.err != nil {
		return result.err
	}
	r.digests = r.digests[1:]
	return r.stream.Send(&peerpb.TransferResponse{Body: &peerpb.TransferResponse_Digest{Digest: result.digest.Sum()}})
}
