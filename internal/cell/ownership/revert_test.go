package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRevertChangesNoOwner(t *testing.T) {
	archived := NewState(1, routing.FullSpan)
	recovery, err := Revert(archived, archived)
	require.NoError(t, err)
	require.Equal(t, archived.Records, recovery.State.Records)

	span := routing.SingleKeySpan(routing.Key{7})
	moving, err := archived.StartMove(Move{ID: "move", Span: span, Source: 1, Destination: 2, Epoch: 2})
	require.NoError(t, err)
	_, err = Revert(moving, archived)
	require.ErrorContains(t, err, "unfinished move")

	for _, latest := range []Record{{Span: span, Cell: 2, Epoch: 2}, {Span: routing.FullSpan, Cell: 1, Epoch: 3}} {
		current := archived.clone()
		current.setRecord(latest)
		_, err = Revert(current, archived)
		require.ErrorContains(t, err, "a span has moved")
	}
}
