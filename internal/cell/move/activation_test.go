package move

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// No client calls meanwhile, so no redirect carries the proof to the destination.
func TestSourceKeepsItsCopyUntilTheDestinationHasActivated(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		resume := r.startUntil(bucketMove, "move is handed off")
		repair := crashNodes(r.cells[2].Nodes()...)
		resume()
		time.Sleep(time.Minute)
		require.Equal(t, ownership.HandedOff, r.reconcileMove(bucketMove, "").Phase)
		repair()
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
	})
}

func TestSourceKeepsTheCopyThatARecoveryHasSeen(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		resume := r.startUntil(bucketMove, "move is activated")
		repair := crashNodes(r.cells[2].Nodes()...)
		seen, err := callLeader(t.Context(), r.config, 1,
			func(ctx context.Context, source peerpb.TransferServiceClient) (*peerpb.Ownership, error) {
				return source.GetOwnership(ctx, &peerpb.GetOwnershipRequest{Cell: 1, ForRecovery: true})
			})
		require.NoError(t, err)
		require.Len(t, seen.Outgoing, 1)
		resume()
		time.Sleep(time.Minute)
		require.Equal(t, ownership.HandedOff, r.reconcileMove(bucketMove, "").Phase)
		repair()
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
	})
}

func TestRevocationFromALostCellDoesNotEndAMove(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		resume := r.startUntil(bucketMove, "move is handed off")
		repair := crashNodes(r.cells[2].Nodes()...)
		resume()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := callLeader(ctx, r.config, 1,
			func(ctx context.Context, source peerpb.TransferServiceClient) (*peerpb.RevokeMoveResponse, error) {
				state, err := source.GetOwnership(ctx, &peerpb.GetOwnershipRequest{Cell: 1})
				if err != nil {
					return nil, err
				}
				return source.RevokeMove(ctx, &peerpb.RevokeMoveRequest{
					Cell: 1, Move: state.Outgoing[0].Move,
					Disputes: ownership.EncodeDisputes([]ownership.Dispute{{Peer: 1}}),
				})
			})
		require.Error(t, err)
		require.Equal(t, ownership.HandedOff, r.reconcileMove(bucketMove, "").Phase)
		repair()
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
	})
}
