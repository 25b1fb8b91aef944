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
		return Evidence{Serving: serving}.listReplacingCopies(lost)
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
		return Evidence{Routes: routes, Stopped: []ReplicaState{lagging}, Serving: serving}.listReplacingCopies(lost)
	}
	require.Equal(t, routing.SpanSet{firstMove.Span}, listCopies(2, epoch+1))
	require.Empty(t, listCopies(3, epoch+1))
	require.Empty(t, listCopies(2, epoch+1, NewState(3, firstMove.Span)))
	require.Empty(t, listCopies(2, epoch-1))
	lagging.IsFenced = true
	require.Equal(t, routing.SpanSet{firstMove.Span}, listCopies(2, epoch-1))
}

func TestUndatedCopiesOfARecovery(t *testing.T) {
	source, idle := NewState(1, routing.FullSpan), NewState(2)
	accepted, handedOff := mustCommit(idle.Accept(firstMove)), handOff(source, firstMove, 0)
	activated := NewState(2)
	activated.setRecord(Record{Span: firstMove.Span, Cell: 2, Epoch: firstMove.Epoch})
	announced := routing.Route{Span: firstMove.Span, Cell: 1, Epoch: firstMove.Epoch - 1, MoveDestination: 2}
	finished := routing.Route{Span: firstMove.Span, Cell: 2, Epoch: firstMove.Epoch}
	returned := routing.Route{Span: firstMove.Span, Cell: 1, Epoch: firstMove.Epoch + 1}
	for name, test := range map[string]struct {
		survivor, peer                        *State
		route                                 routing.Route
		isPeerStopped, isRecovered, isUndated bool
	}{
		"source during the copy":                {source, accepted, announced, false, true, false},
		"source before the move is accepted":    {survivor: source, peer: idle, route: announced},
		"source that relinquishes the span":     {survivor: source, peer: activated, route: finished},
		"destination during the copy":           {survivor: accepted, peer: source, route: announced},
		"destination that returns the span":     {survivor: accepted, peer: handedOff, route: announced},
		"destination after the activation":      {survivor: activated, peer: handedOff, route: announced},
		"source of a span that has returned":    {source, idle, returned, false, false, true},
		"source with a recovered destination":   {source, idle, announced, false, true, true},
		"source with a stopped destination":     {source, accepted, announced, true, false, true},
		"source after a move to a stopped cell": {source, activated, finished, true, false, true},
		"destination with a lagging source":     {idle, source, finished, true, false, true},
	} {
		survivor := ReplicaState{State: test.survivor, Incarnation: 1, Sequence: 9}
		evidence := Evidence{Routes: []routing.Route{test.route}, Serving: []*State{test.peer}}
		if test.isPeerStopped {
			evidence.Serving, evidence.Stopped = nil, []ReplicaState{{State: test.peer, Incarnation: 1, Sequence: 9}}
		}
		recovery, err := Recover(survivor, evidence)
		require.NoError(t, err, name)
		isRecovered := func(routing.CellID) bool { return test.isRecovered }
		undated, err := recovery.ListUndatedCopies(survivor, evidence, isRecovered)
		require.NoError(t, err, name)
		require.Equal(t, test.isUndated, undated.Overlaps(firstMove.Span), name)
	}
}
