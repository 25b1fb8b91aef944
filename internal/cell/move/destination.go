package move

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// decisionPollInterval is how often a destination asks the source about a move.
const decisionPollInterval = 500 * time.Millisecond

// runDestination ends an incoming move as its source decides. It never acts on a
// timeout: the source may have handed the span off just before it fell silent.
func (w *worker) runDestination(ctx context.Context) {
	for concurrent.Sleep(ctx, decisionPollInterval) {
		if err := w.followDecision(ctx); err != nil && ctx.Err() == nil {
			w.logger.Warn("cannot resolve an incoming move", "error", err)
		}
	}
}

func (w *worker) followDecision(ctx context.Context) error {
	recoveryCount := w.barrier.getRecoveryCount()
	decision, err := w.fetchDecision(ctx)
	switch {
	case err != nil:
		return err
	case decision.Canceled:
		return w.barrier.commitDeletion(ctx, recoveryCount, func() *cell.Proposal {
			return w.leader.Transitions.Discard(w.move)
		})
	case len(decision.Proof) > 0:
		return w.leader.Transitions.Activate(w.move, decision.Proof).Wait(ctx)
	default:
		return nil
	}
}

func (w *worker) fetchDecision(ctx context.Context) (*peerpb.MoveDecision, error) {
	if isOrphaned(w.move, w.config.GetMap()) {
		return &peerpb.MoveDecision{Canceled: true}, nil
	}
	sendRequest := func(ctx context.Context, source peerpb.TransferServiceClient) (*peerpb.MoveDecision, error) {
		return source.GetMoveDecision(ctx, w.move.Proto())
	}
	return callLeader(ctx, w.config, w.move.Source, sendRequest)
}

// isOrphaned reports whether routingMap, which may be nil, proves that the source of move was removed
// after it had given the span to other cells. The epoch rules out a map that predates the source.
func isOrphaned(move ownership.Move, routingMap *routing.Map) (isProven bool) {
	if routingMap == nil {
		return false
	}
	if _, hasSource := routingMap.Cell(move.Source); hasSource {
		return false
	}
	for route := range routingMap.RoutesIn(move.Span) {
		if route.Cell == move.Destination {
			return false
		}
		isProven = isProven || route.Epoch >= move.Epoch
	}
	return isProven
}

// AcceptMove implements peerpb.TransferServiceServer.
func (s *Service) AcceptMove(ctx context.Context, request *peerpb.Move) (*peerpb.MoveProgress, error) {
	handler := func(ctx context.Context, t *term, move ownership.Move) (*peerpb.MoveProgress, error) {
		if err := t.leader.Transitions.Accept(move).Wait(ctx); err != nil {
			return nil, err
		}
		if err := t.leader.Stager.CheckCanReceiveSpans(); err != nil {
			return nil, err
		}
		if err := t.leader.Retention.CheckBackupStarted(); err != nil {
			return nil, status.Error(backupPendingCode, err.Error())
		}
		view := t.leader.Moves.OpenView(move)
		defer view.Close()
		progress, err := view.ReadProgress()
		return progress.Proto(), err
	}
	return handleRequest(ctx, s, request.Destination, request, handler)
}

const (
	// backupPendingCode answers an activation that has committed, but is not in the backup after backupWaitTimeout.
	// It also answers AcceptMove until the backup has a restorable state.
	backupPendingCode = codes.Aborted
	// backupWaitTimeout ends before the source takes the silence for a failure of the network.
	backupWaitTimeout = callAttemptTimeout / 2
	// maxBackupWaitCount is how often a source waits for that before it reports the wait.
	maxBackupWaitCount = 10
)

// waitForOwnershipBackup precedes each response that lets another cell delete its copy of a span.
func (t *term) waitForOwnershipBackup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, backupWaitTimeout)
	defer cancel()
	if err := t.leader.Retention.WaitForOwnershipBackup(ctx); err != nil {
		return status.Error(backupPendingCode, err.Error())
	}
	return nil
}

// ActivateMove implements peerpb.TransferServiceServer.
func (s *Service) ActivateMove(
	ctx context.Context,
	request *peerpb.ActivateMoveRequest,
) (*peerpb.ActivateMoveResponse, error) {
	handler := func(ctx context.Context, t *term, move ownership.Move) (*peerpb.ActivateMoveResponse, error) {
		if err := t.leader.Transitions.Activate(move, request.Proof).Wait(ctx); err != nil {
			return nil, err
		}
		// The response lets the source delete its copy.
		return &peerpb.ActivateMoveResponse{}, t.waitForOwnershipBackup(ctx)
	}
	return handleRequest(ctx, s, request.Move.GetDestination(), request.Move, handler)
}

// Transfer implements peerpb.TransferServiceServer. The source ends the stream by canceling it.
func (s *Service) Transfer(stream peerpb.TransferService_TransferServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	handler := func(ctx context.Context, t *term, move ownership.Move) (*struct{}, error) {
		return nil, (&receiver{term: t, move: move, stream: stream}).run(ctx, first)
	}
	_, err = handleRequest(stream.Context(), s, first.Move.GetDestination(), first.Move, handler)
	return err
}
