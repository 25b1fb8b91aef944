package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRecoveryKeepsASpanThatTheSurvivorHasActivated(t *testing.T) {
	span := firstMove.Span
	source := handOff(NewState(1, routing.FullSpan), firstMove, 0)
	laggingSource := &State{Cell: 1, Disputes: []Dispute{{Record: Record{Span: span, Cell: 1, Epoch: 1}, Peer: 2}}}
	survivor := &State{Cell: 2, Records: []Record{{Span: span, Cell: 2, Epoch: firstMove.Epoch}}}
	recovery, err := Recover(ReplicaState{State: survivor}, Evidence{
		Routes:  []routing.Route{{Span: span, Cell: 1, Epoch: 1, MoveDestination: 2}},
		Stopped: []ReplicaState{{State: laggingSource}},
	})
	require.NoError(t, err)
	for _, dispute := range recovery.State.Disputes {
		for _, move := range source.ListOpenMoves(2, dispute) {
			source = mustCommit(source.Revoke(move, Receipt{}))
		}
		_, relinquished, err := recovery.State.Resolve(dispute, source)
		require.NoError(t, err)
		require.Empty(t, relinquished, "the plan was %v", recovery.Spans[0].Outcome)
	}
}
