package move

import (
	"context"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/ownership"
	"github.com/vokara/cellindex/internal/peerpb"
	"github.com/vokara/cellindex/internal/routing"
	"github.com/vokara/cellindex/internal/wait"
)

const disputeRetryInterval = 500 * time.Millisecond

// startDisputes resolves the disputes of a recovered cell in the background. Only
// a recovery adds a peer, so none appears during a term.
func (t *term) startDisputes(state *ownership.State) {
	peers := map[routing.CellID]bool{}
	for _, dispute := range state.Disputes {
		peers[dispute.Peer] = true
	}
	for peer := range peers {
		t.leader.Go(&t.tasks, func() { t.resolveDisputes(peer) })
	}
}

// resolveDisputes returns once no dispute with peer remains, or the term ends.
func (t *term) resolveDisputes(peer routing.CellID) {
	for pause := time.Duration(0); wait.Sleep(t.ctx, pause); pause = disputeRetryInterval {
		state, _ := t.leader.Ownership()
		disputes := slices.DeleteFunc(slices.Clone(state.Disputes), func(dispute ownership.Dispute) bool { return dispute.Peer != peer })
		if len(disputes) == 0 {
			t.config.Logger.Info("resolved the disputed spans", "cell", state.Cell, "peer", peer)
			return
		}
		for _, dispute := range disputes {
			if err := t.advanceDispute(dispute); err != nil && t.ctx.Err() == nil {
				t.config.Logger.Warn("cannot resolve a disputed span yet", "cell", state.Cell, "span", dispute.Span, "error", err)
			}
		}
	}
}

// advanceDispute revokes an open move of the peer or, if there is none, commits the owner.
func (t *term) advanceDispute(dispute ownership.Dispute) error {
	peerState, err := t.fetchOwnership(dispute.Peer)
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
		return t.leader.Resolve(dispute, peerState).Wait(t.ctx)
	}
	request := &peerpb.RevokeMoveRequest{Cell: uint32(dispute.Peer), Move: openMoves[0].Proto()}
	_, err = callLeader(t.ctx, t.config, dispute.Peer, func(ctx context.Context, peer peerpb.TransferServiceClient) (*peerpb.RevokeMoveResponse, error) {
		return peer.RevokeMove(ctx, request)
	})
	return err
}

func (t *term) fetchOwnership(id routing.CellID) (*ownership.State, error) {
	message, err := callLeader(t.ctx, t.config, id, func(ctx context.Context, peer peerpb.TransferServiceClient) (*peerpb.Ownership, error) {
		return peer.GetOwnership(ctx, &peerpb.GetOwnershipRequest{Cell: uint32(id)})
	})
	if err != nil {
		return nil, err
	}
	return ownership.ParseState(message)
}

// GetOwnership implements peerpb.TransferServiceServer.
func (s *Service) GetOwnership(ctx context.Context, request *peerpb.GetOwnershipRequest) (*peerpb.Ownership, error) {
	return handleAsLeader(ctx, s, request.Cell, func(ctx context.Context, t *term) (*peerpb.Ownership, error) {
		state, err := t.leader.Confirm(ctx)
		if err != nil {
			return nil, err
		}
		return state.Proto(), nil
	})
}

// RevokeMove implements peerpb.TransferServiceServer.
func (s *Service) RevokeMove(ctx context.Context, request *peerpb.RevokeMoveRequest) (*peerpb.RevokeMoveResponse, error) {
	return handle(ctx, s, request.Cell, request.Move, func(ctx context.Context, t *term, move ownership.Move) (*peerpb.RevokeMoveResponse, error) {
		return &peerpb.RevokeMoveResponse{}, t.leader.Revoke(move).Wait(ctx)
	})
}
