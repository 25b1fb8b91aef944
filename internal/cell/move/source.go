package move

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// retryInterval separates attempts, and so gives writes time between two fences.
	retryInterval = 500 * time.Millisecond
	// stallTimeout cancels a move whose destination commits nothing. It bounds the
	// journal that the source accumulates.
	stallTimeout = 10 * time.Minute
	// maxFailedFenceCount cancels a move whose destination commits batches, but never
	// the last one in time. It bounds the time for which fences delay writes.
	maxFailedFenceCount = 60
)

// rpcErrorPrefix is what gRPC puts before a message. It tells an operator nothing.
var rpcErrorPrefix = regexp.MustCompile(`rpc error: code = \w+ desc = `)

// source is the worker of an outgoing move.
type source struct {
	*worker
	// progressTime is when the destination last committed a batch.
	progressTime time.Time
	// failedFenceCount is the number of attempts that have failed with the span fenced.
	failedFenceCount int
}

// runSource takes an outgoing move from its committed phase to its end, which cancels ctx.
func (w *worker) runSource(ctx context.Context) {
	s := &source{worker: w, progressTime: time.Now()}
	// A fence that this loop finds is left over from a failed cutover, by this
	// leader or an earlier one. Writes are waiting, so it is removed before the pause.
	for pause := time.Duration(0); ; pause = retryInterval {
		err := s.removeFence(ctx)
		if !concurrent.Sleep(ctx, pause) {
			return
		}
		if err == nil {
			err = s.runAttempt(ctx)
		}
		if err != nil && ctx.Err() == nil {
			s.recordFailure(rpcErrorPrefix.ReplaceAllString(err.Error(), ""))
		}
	}
}

// recordFailure logs only a new reason, because a move can wait for minutes.
func (s *source) recordFailure(reason string) {
	previous := s.waitReason.Swap(&reason)
	if previous == nil || *previous != reason {
		s.logger.Warn("move attempt failed", "error", reason)
	}
}

func (s *source) getOutgoing() ownership.Outgoing {
	state, _ := s.leader.Ownership()
	outgoing, _ := state.FindOutgoing(s.move)
	return outgoing
}

func (s *source) removeFence(ctx context.Context) error {
	if s.getOutgoing().Phase != ownership.Fenced {
		return nil
	}
	err := s.leader.Transitions.Unfence(s.move).Wait(ctx)
	if s.getOutgoing().Phase != ownership.Fenced {
		return nil // The removal at fenceTimeout can precede this one.
	}
	return err
}

func (s *source) runAttempt(ctx context.Context) error {
	if s.getOutgoing().Phase == ownership.Copying {
		if err := s.transferSpan(ctx); err != nil {
			if errors.Is(err, errFenceTimeout) || s.getOutgoing().Phase == ownership.Fenced {
				s.failedFenceCount++
			}
			return s.cancelIfPermanent(ctx, err)
		}
	}
	recoveryCount := s.barrier.getRecoveryCount()
	request := &peerpb.ActivateMoveRequest{Move: s.move.Proto(), Proof: s.getOutgoing().Proof}
	sendRequest := func(
		ctx context.Context,
		destination peerpb.TransferServiceClient,
	) (*peerpb.ActivateMoveResponse, error) {
		return destination.ActivateMove(ctx, request)
	}
	_, err := callLeader(ctx, s.config, s.move.Destination, sendRequest)
	for waitCount := 1; status.Code(err) == backupPendingCode; waitCount++ {
		if waitCount == maxBackupWaitCount {
			return err
		}
		_, err = callLeader(ctx, s.config, s.move.Destination, sendRequest)
	}
	if err != nil {
		return fmt.Errorf("activate the span in %v: %w", s.move.Destination, err)
	}
	s.logger.InfoContext(ctx, "move is activated")
	return s.barrier.commitDeletion(ctx, recoveryCount, func() *cell.Proposal {
		return s.leader.Transitions.Finish(s.move)
	})
}

// cancelIfPermanent cancels the move if another attempt would not overcome failure.
func (s *source) cancelIfPermanent(ctx context.Context, failure error) error {
	switch {
	case errors.Is(failure, errDigestMismatch),
		errors.Is(failure, errFormatMismatch),
		errors.Is(failure, errNotConverging),
		errors.Is(failure, cell.ErrCopyRegressed):
	case cellindexv1.AsError(failure).Reason == cellindexv1.Error_DISK_FULL:
		failure = cellindexv1.AsError(failure)
	case s.failedFenceCount >= maxFailedFenceCount:
		failure = fmt.Errorf("%d fences have delayed writes without a handoff: %w", s.failedFenceCount, failure)
	case time.Since(s.progressTime) > stallTimeout:
		failure = fmt.Errorf("no progress for %v: %w", stallTimeout, failure)
	default:
		return failure
	}
	s.logger.Error("canceling move", "reason", failure)
	return s.leader.Transitions.Cancel(s.move.ID, failure.Error()).Wait(ctx)
}
