package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func TestOnlyACopyThatNoCellServesReplacesALostCell(t *testing.T) {
	source, idleDestination := NewState(1, routing.FullSpan), NewState(2)
	handedOff, accepted := handOff(source, firstMove, 0), mustCommit(idleDestination.Accept(firstMove))
	listCopies := func(lost routing.CellID, serving ...*State) routing.SpanSet {
		return Evidence{Serving: serving}.ListReplacingCopies(lost)
	}
	require.Equal(t, routing.SpanSet{firstMove.Span}, listCopies(2, handedOff))
	require.Equal(t, routing.SpanSet{firstMove.Span}, listCopies(1, accepted))
	require.Empty(t, listCopies(2, source))
	require.Empty(t, listCopies(3, handedOff, accepted))
}

func TestReplicaThatMissedAMoveReplacesALostCell(t *testing.T) {
	lagging := ReplicaState{State: NewState(1, routing.FullSpan)}
	epoch := lagging.Records[0].Epoch
	listCopies := func(lost routing.CellID, routeEpoch routing.Epoch, serving ...*State) routing.SpanSet {
		routes := []routing.Route{{Span: firstMove.Span, Cell: 2, Epoch: routeEpoch}}
		return Evidence{Routes: routes, Stopped: []ReplicaState{lagging}, Serving: serving}.ListReplacingCopies(lost)
	}
	require.Equal(t, routing.SpanSet{firstMove.Span}, listCopies(2, epoch+1))
	require.Empty(t, listCopies(3, epoch+1))
	require.Empty(t, listCopies(2, epoch+1, NewState(3, firstMove.Span)))
	require.Empty(t, listCopies(2, epoch-1))
	lagging.IsFenced = true
	require.Equal(t, routing.SpanSet{firstMove.Span}, listCopies(2, epoch-1))
}
