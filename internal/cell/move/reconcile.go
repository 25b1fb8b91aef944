package move

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// MeasureSpan implements peerpb.TransferServiceServer.
func (s *Service) MeasureSpan(ctx context.Context, request *peerpb.Move) (*peerpb.SpanSize, error) {
	handler := func(ctx context.Context, t *term, move ownership.Move) (*peerpb.SpanSize, error) {
		state, err := t.leader.Confirm(ctx)
		if err != nil {
			return nil, err
		}
		// A recovery awaits the destination of an announced move. During a dispute,
		// that would hide the cell to which the span can pass.
		if err := state.CheckOwned(move.Span); err != nil {
			return nil, err
		}
		return t.leader.Contents.MeasureSpan(move.Span)
	}
	return handleRequest(ctx, s, request.Source, request, handler)
}

// ReconcileMove implements peerpb.TransferServiceServer.
func (s *Service) ReconcileMove(
	ctx context.Context,
	request *peerpb.ReconcileMoveRequest,
) (*peerpb.TransferStatus, error) {
	handler := func(ctx context.Context, t *term, move ownership.Move) (status *peerpb.TransferStatus, err error) {
		t.relief.setMember(move.ID, request.RelievesLoad)
		defer func() {
			if status.GetState() != peerpb.TransferStatus_RUNNING {
				t.relief.setMember(move.ID, false)
			}
		}()
		status, err = t.readStatus(ctx, move)
		if err != nil ||
			(status != nil && (request.CancelReason == "" || status.State != peerpb.TransferStatus_RUNNING)) {
			return status, err
		}
		if request.RelievesLoad && request.CancelReason == "" && !t.relief.tryAcquireSlot(move.ID) {
			return &peerpb.TransferStatus{Phase: ownership.Copying, WaitReason: slotWaitReason}, nil
		}
		if err := t.startOrCancel(ctx, move, request.CancelReason); err != nil {
			return nil, err
		}
		if status, err = t.readStatus(ctx, move); status == nil && err == nil {
			err = fmt.Errorf("%v ended and left no record", move)
		}
		return status, err
	}
	return handleRequest(ctx, s, request.Move.GetSource(), request.Move, handler)
}

// GetMoveDecision implements peerpb.TransferServiceServer.
func (s *Service) GetMoveDecision(ctx context.Context, request *peerpb.Move) (*peerpb.MoveDecision, error) {
	handler := func(ctx context.Context, t *term, move ownership.Move) (*peerpb.MoveDecision, error) {
		state, err := t.leader.Confirm(ctx)
		if err != nil {
			return nil, err
		}
		decision := state.Decide(move)
		return &peerpb.MoveDecision{Proof: decision.Proof, Canceled: decision.Canceled}, nil
	}
	return handleRequest(ctx, s, request.Source, request, handler)
}

// startOrCancel records a refusal to start as a cancellation. That makes it final:
// a delayed duplicate of the order cannot start the move afterwards.
func (t *term) startOrCancel(ctx context.Context, move ownership.Move, cancelReason string) error {
	if cancelReason == "" {
		rand.Read(move.Secret[:])
		err := t.leader.Transitions.StartMove(move).Wait(ctx)
		if !errors.Is(err, ownership.ErrRefused) {
			return err
		}
		cancelReason = err.Error()
	}
	if err := t.leader.Transitions.Cancel(move.ID, cancelReason).Wait(ctx); !errors.Is(err, ownership.ErrRefused) {
		return err
	}
	// The move is handed off, which its status shows.
	return nil
}

// readStatus returns nil for a move that the cell has neither started nor canceled.
func (t *term) readStatus(ctx context.Context, move ownership.Move) (*peerpb.TransferStatus, error) {
	state, err := t.leader.Confirm(ctx)
	if err != nil {
		return nil, err
	}
	for _, outgoing := range state.Outgoing {
		if outgoing.ID == move.ID {
			return t.describeRunningMove(outgoing), nil
		}
	}
	if state.IsDisputed(move.Span) {
		// The routing map must name both cells until the owner is known.
		return &peerpb.TransferStatus{State: peerpb.TransferStatus_RUNNING}, nil
	}
	if state.HasHandedOff(move) {
		return &peerpb.TransferStatus{State: peerpb.TransferStatus_FINISHED}, nil
	}
	for _, canceled := range state.Canceled {
		if canceled.ID == move.ID {
			return &peerpb.TransferStatus{State: peerpb.TransferStatus_CANCELED, CancelReason: canceled.Reason}, nil
		}
	}
	return nil, nil
}
