package move

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const disputeRetryInterval = 500 * time.Millisecond

// startDisputes resolves the disputes with each new peer in the background.
func (t *term) startDisputes(state *ownership.State) {
	for _, dispute := range state.Disputes {
		if !t.disputePeers[dispute.Peer] {
			t.disputePeers[dispute.Peer] = true
			t.leader.Go(&t.tasks, func() { t.resolveDisputes(dispute.Peer) })
		}
	}
}

// resolveDisputes runs until the term ends, because a revoked move can add a dispute with peer.
func (t *term) resolveDisputes(peer routing.CellID) {
	for pause := time.Duration(0); concurrent.Sleep(t.ctx, pause); pause = disputeRetryInterval {
		state, changed := t.leader.Ownership()
		disputes := slices.DeleteFunc(
			slices.Clone(state.Disputes),
			func(dispute ownership.Dispute) bool { return dispute.Peer != peer },
		)
		if len(disputes) == 0 {
			if err := concurrent.WaitForClose(t.ctx, changed); err != nil {
				return
			}
		}
		for _, dispute := range disputes {
			if err := t.advanceDispute(dispute); err != nil && t.ctx.Err() == nil {
				t.config.Logger.Warn(
					"cannot resolve a disputed span yet",
					"cell", state.Cell,
					"span", dispute.Span,
					"error", err,
				)
			}
		}
	}
}

// advanceDispute revokes an open move of the peer or, if there is none, commits the owner.
func (t *term) advanceDispute(dispute ownership.Dispute) error {
	peerState, err := t.fetchCellState(dispute.Peer)
	if err != nil {
		return err
	}
	// The confirmation comes second. A deposed leader could otherwise revoke a
	// move that began after its successor had resolved the dispute.
	state, err := t.leader.Confirm(t.ctx)
	if err != nil || !slices.Contains(state.Disputes, dispute) {
		return err
	}
	openMoves := peerState.ListOpenMoves(state.Cell, dispute)
	if len(openMoves) == 0 {
		return t.commitResolution(state, dispute, peerState)
	}
	request := &peerpb.RevokeMoveRequest{
		Cell:     uint32(dispute.Peer),
		Move:     openMoves[0].Proto(),
		Disputes: ownership.EncodeDisputes(state.Disputes),
	}
	sendRequest := func(ctx context.Context, peer peerpb.TransferServiceClient) (*peerpb.RevokeMoveResponse, error) {
		return peer.RevokeMove(ctx, request)
	}
	_, err = callLeader(t.ctx, t.config, dispute.Peer, sendRequest)
	return err
}

func (t *term) commitResolution(state *ownership.State, dispute ownership.Dispute, peerState *ownership.State) error {
	others, err := state.ReadThirdCells(dispute, peerState, regionReader{t})
	if err != nil {
		return err
	}
	_, relinquished, err := state.Resolve(dispute, peerState, others...)
	if err == nil && len(relinquished) > 0 {
		err = t.prepareDeletion(dispute.Peer)
	}
	if err != nil {
		return err
	}
	if err := t.leader.Transitions.Resolve(dispute, peerState, others...).Wait(t.ctx); err != nil {
		return err
	}
	t.config.Logger.Info("resolved a disputed span", "cell", state.Cell, "span", dispute.Span, "peer", dispute.Peer)
	return nil
}

// prepareDeletion fails while the cell's own backup can have the only copy of a span of peer.
func (t *term) prepareDeletion(peer routing.CellID) error {
	if _, err := t.fetchOwnership(&peerpb.GetOwnershipRequest{Cell: uint32(peer), RequiresBackup: true}); err != nil {
		return err
	}
	return t.leader.Transitions.ArchiveStore(t.ctx)
}

func (t *term) fetchCellState(id routing.CellID) (*ownership.State, error) {
	return t.fetchOwnership(&peerpb.GetOwnershipRequest{Cell: uint32(id)})
}

// fetchOwnership also commits the handovers of the other cell. A recovered cell has all that precede its recovery, and
// an older copy of its span resumes only after this call, in a dispute or a revocation.
func (t *term) fetchOwnership(request *peerpb.GetOwnershipRequest) (*ownership.State, error) {
	sendRequest := func(ctx context.Context, peer peerpb.TransferServiceClient) (*peerpb.Ownership, error) {
		return peer.GetOwnership(ctx, request)
	}
	message, err := callLeader(t.ctx, t.config, routing.CellID(request.Cell), sendRequest)
	if err == nil && message.Retention != nil {
		err = t.leader.Retention.UpdateSettings(t.ctx, message.Retention, math.MaxUint64)
	}
	if err != nil {
		return nil, err
	}
	return ownership.ParseState(message)
}

// GetOwnership implements peerpb.TransferServiceServer.
func (s *Service) GetOwnership(ctx context.Context, request *peerpb.GetOwnershipRequest) (*peerpb.Ownership, error) {
	return handleAsLeader(ctx, s, request.Cell, func(ctx context.Context, t *term) (*peerpb.Ownership, error) {
		if request.ForRecovery {
			t.barrier.beginRecovery()
		}
		state, err := t.leader.Confirm(ctx)
		if err == nil && request.RequiresBackup {
			err = t.waitForOwnershipBackup(ctx)
		}
		if err != nil {
			return nil, err
		}
		response := state.Proto()
		if settings := t.leader.Retention.Settings(); settings.GetHandovers() != nil {
			response.Retention = settings
		}
		return response, nil
	})
}

// AssignSpan implements peerpb.TransferServiceServer.
func (s *Service) AssignSpan(ctx context.Context, request *peerpb.Assignment) (*peerpb.AssignSpanResponse, error) {
	handler := func(ctx context.Context, t *term) (*peerpb.AssignSpanResponse, error) {
		assignment, err := ownership.ParseAssignment(request)
		if err != nil {
			return nil, err
		}
		return &peerpb.AssignSpanResponse{}, t.leader.Transitions.Assign(assignment).Wait(ctx)
	}
	return handleAsLeader(ctx, s, request.Recipient, handler)
}

// RevokeMove implements peerpb.TransferServiceServer.
func (s *Service) RevokeMove(
	ctx context.Context,
	request *peerpb.RevokeMoveRequest,
) (*peerpb.RevokeMoveResponse, error) {
	handler := func(ctx context.Context, t *term, move ownership.Move) (*peerpb.RevokeMoveResponse, error) {
		rivals, err := ownership.ParseDisputes(request.Disputes)
		if err != nil {
			return nil, err
		}
		recoveryCount := t.barrier.getRecoveryCount()
		if err := t.confirmDisputes(move, rivals); err != nil {
			return nil, err
		}
		if state, _ := t.leader.Ownership(); state.CheckIncoming(move) == nil {
			if err := t.leader.Transitions.ArchiveStore(t.ctx); err != nil {
				return nil, err
			}
		}
		return &peerpb.RevokeMoveResponse{}, t.barrier.commitDeletion(ctx, recoveryCount, func() *cell.Proposal {
			return t.leader.Transitions.Revoke(move, rivals)
		})
	}
	return handleRequest(ctx, s, request.Cell, request.Move, handler)
}

// confirmDisputes fails unless the other cell of move still has disputes. Its
// request can have been delayed past its next loss and recovery.
func (t *term) confirmDisputes(move ownership.Move, disputes []ownership.Dispute) error {
	sender := move.Source
	if state, _ := t.leader.Ownership(); state.Cell == sender {
		sender = move.Destination
	}
	senderState, err := t.fetchCellState(sender)
	if err == nil && !slices.Equal(senderState.Disputes, disputes) {
		err = fmt.Errorf("%w: the disputes of %v have changed since its request", ownership.ErrRefused, sender)
	}
	return err
}
