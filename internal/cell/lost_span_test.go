package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func TestLostSpanRecordsADeliveryLoss(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		leader, lostSpan := f.leader.Load(), routing.FullSpan.Subtract(ownedSpan)[0]
		for _, assignment := range []ownership.Assignment{
			{Route: routing.Route{Span: lostSpan, Cell: 1, Epoch: 9}},
			{Route: routing.Route{Span: ownedSpan, Cell: 1, Epoch: 9}, ExpectedClaims: []routing.Route{
				{Span: ownedSpan, Cell: 1, Epoch: 1},
			}},
		} {
			require.NoError(t, leader.Transitions.Assign(assignment).Wait(t.Context()))
		}
		state, _ := leader.Ownership()
		require.Len(t, state.ListOwned(), 2)
		for _, record := range state.ListOwned() {
			require.Equal(t, record.Span == lostSpan, record.DeliveryLossTimeMs != 0, record.Span)
		}
	})
}
