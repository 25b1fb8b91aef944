package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRecoveryAtEachStepOfAMove(t *testing.T) {
	idleSource, idleDestination := NewState(1, routing.FullSpan), NewState(2)
	handedOff := handOff(idleSource, firstMove, 0)
	finished := mustCommit(handedOff.Finish(firstMove))
	accepted := mustCommit(idleDestination.Accept(firstMove))
	prepared := ReplicaState{State: accepted, Receipts: map[Move]Receipt{firstMove: {Progress: completeCopy}}}
	activated := mustCommit(accepted.Activate(
		firstMove,
		handedOff.FindProof(modelKey.Start()),
		prepared.Receipts[firstMove],
		0,
	))

	for name, test := range map[string]struct {
		survivor      ReplicaState
		peer          *State
		outcome       cellindexv1.SpanRecovery_Outcome
		owner         routing.CellID
		isDataDeleted bool
	}{
		"source lacks an activated handoff": {
			ReplicaState{State: idleSource},
			activated,
			cellindexv1.SpanRecovery_RELINQUISHED,
			2,
			true,
		},
		"source lacks a pending handoff": {
			ReplicaState{State: idleSource},
			accepted,
			cellindexv1.SpanRecovery_KEPT,
			1,
			false,
		},
		"source has an activated handoff": {
			ReplicaState{State: handedOff},
			activated,
			cellindexv1.SpanRecovery_RELINQUISHED,
			2,
			true,
		},
		"source has a pending handoff": {
			ReplicaState{State: handedOff},
			accepted,
			cellindexv1.SpanRecovery_KEPT,
			1,
			false,
		},
		"destination lacks an unfinished move": {
			ReplicaState{State: idleDestination},
			handedOff,
			cellindexv1.SpanRecovery_RETURNED,
			1,
			false,
		},
		"destination lacks only the activation": {prepared, finished, cellindexv1.SpanRecovery_OUTDATED, 2, false},
		"destination has part of the final copy": {
			ReplicaState{State: accepted},
			finished,
			cellindexv1.SpanRecovery_EMPTY,
			2,
			true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			recovery, err := Recover(test.survivor, Evidence{Serving: []*State{test.peer}})
			require.NoError(t, err)
			require.Len(t, recovery.Spans, 1)
			require.Equal(t, test.outcome, recovery.Spans[0].Outcome)

			state, peer, deleted := recovery.State, test.peer, recovery.PartialCopies
			for _, dispute := range state.Disputes {
				require.Nil(t, state.FindOwned(modelKey.Start()))
				for _, move := range peer.ListOpenMoves(state.Cell, dispute) {
					peer = mustCommit(peer.Revoke(move, Receipt{}))
				}
				state, deleted, err = state.Resolve(dispute, peer)
				require.NoError(t, err)
			}
			require.Equal(t, test.isDataDeleted, len(deleted) > 0)
			for _, actual := range []*State{state, peer} {
				require.Equal(t, actual.Cell == test.owner, actual.FindOwned(modelKey.Start()) != nil, actual.Cell)
			}
		})
	}
}

func TestRecoveryKeepsTheDataOfASpanThatOnlyTheMapAssignsElsewhere(t *testing.T) {
	peer := NewState(2)
	evidence := Evidence{Routes: []routing.Route{{Span: routing.FullSpan, Cell: 2, Epoch: 9}}, Serving: []*State{peer}}
	recovery, err := Recover(ReplicaState{State: NewState(1, routing.FullSpan)}, evidence)
	require.NoError(t, err)

	_, _, err = recovery.State.Resolve(recovery.State.Disputes[0], peer)
	require.ErrorContains(t, err, "cell-002 does not confirm epoch 9")
}

func recoverState(t *testing.T, survivor *State, evidence Evidence) *State {
	recovery, err := Recover(ReplicaState{State: survivor}, evidence)
	require.NoError(t, err)
	return recovery.State
}

// resolveDisputes returns both states after one attempt at each dispute of recovered.
func resolveDisputes(t *testing.T, recovered, peer *State) (_, _ *State) {
	for _, dispute := range recovered.Disputes {
		require.Equal(t, peer.Cell, dispute.Peer)
		for _, move := range peer.ListOpenMoves(recovered.Cell, dispute) {
			peer = mustCommit(peer.Revoke(move, Receipt{}))
		}
		next, _, err := recovered.Resolve(dispute, peer)
		recovered = mustCommit(next, err)
	}
	return recovered, peer
}

// acceptOffer recovers both cells of a finished firstMove without it. Cell 2 offers
// the span to cell 1, which accepts it, while routes still name cell 2.
func acceptOffer(t *testing.T) (owner, offering *State, routes []routing.Route) {
	routes = []routing.Route{{Span: firstMove.Span, Cell: 2, Epoch: firstMove.Epoch}}
	owner = recoverState(t, NewState(1, routing.FullSpan), Evidence{
		Routes:  routes,
		Stopped: []ReplicaState{{State: NewState(2)}},
	})
	offering, _ = resolveDisputes(t,
		recoverState(t, NewState(2), Evidence{Routes: routes, Serving: []*State{owner}}),
		owner,
	)
	owner, _ = resolveDisputes(t, owner, offering)
	require.NoError(t, owner.CheckOwned(firstMove.Span))
	return owner, offering, routes
}

func TestSecondRecoveryIsRefusedWhileTheRecipientOfAnOfferIsUnreachable(t *testing.T) {
	owner, _, routes := acceptOffer(t)
	evidence := Evidence{
		Routes:      routes,
		Stopped:     []ReplicaState{{State: NewState(1)}},
		Unreachable: []routing.CellID{1},
	}
	_, err := Recover(ReplicaState{State: NewState(2)}, evidence)
	require.Equal(t, &UnreachableCellError{Recovered: 2, Unreachable: 1}, err)

	require.Empty(t, recoverState(t, NewState(2), Evidence{Routes: routes, Serving: []*State{owner}}).ListOwned())
}

func TestSecondRecoveryDoesNotRetractAnOfferThatHasMovedOn(t *testing.T) {
	_, offering, routes := acceptOffer(t)
	emptyPeer, laterOwner := NewState(1), &State{Cell: 3, Records: []Record{{Span: firstMove.Span, Cell: 3, Epoch: 4}}}
	actual, _ := resolveDisputes(t,
		recoverState(t, offering, Evidence{Routes: routes, Serving: []*State{emptyPeer, laterOwner}}),
		emptyPeer,
	)
	require.Empty(t, actual.ListOwned())
}

func TestMoveIsRevokedAsAWholeIfAThirdCellRecordsPartOfItsActivation(t *testing.T) {
	move := firstMove
	move.Span = routing.FullSpan
	source := handOff(NewState(1, routing.FullSpan), move, 0)
	third := &State{Cell: 3, Records: []Record{{Span: firstMove.Span, Cell: 2, Epoch: move.Epoch}}}
	for _, evidence := range []Evidence{
		{Serving: []*State{source, third}},
		{Serving: []*State{source}, Stopped: []ReplicaState{{State: third}}},
	} {
		destination, source := resolveDisputes(t, recoverState(t, NewState(2), evidence), source)
		require.Empty(t, destination.ListOwned())
		require.NoError(t, source.CheckOwned(move.Span))
	}
}
