package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

// A move of several routes has an epoch above the highest of them, so the route of one key does not show it.
func TestRecoveryDisputesAnAnnouncedMoveWhoseEpochTheRouteDoesNotShow(t *testing.T) {
	move := Move{ID: "move", Span: routing.FullSpan, Source: 1, Destination: 2, Epoch: 4}
	routes := []routing.Route{{Span: move.Span, Cell: 1, Epoch: 1, MoveDestination: 2}}
	third := &State{Cell: 3, Records: []Record{{Span: move.Span, Cell: 2, Epoch: move.Epoch}}}
	for name, test := range map[string]struct {
		survivor ReplicaState
		serving  []*State
	}{
		"the source can have handed off": {
			survivor: ReplicaState{State: &State{Cell: 1, Records: []Record{{Span: move.Span, Cell: 1, Epoch: 3}}}},
		},
		"the source can revoke an activation": {
			survivor: ReplicaState{
				State:    &State{Cell: 2, Incoming: []Move{move}},
				Receipts: map[Move]Receipt{move: {Progress: Progress{Cursor: EndCursor}}},
			},
			serving: []*State{third},
		},
	} {
		peer := move.getPeer(test.survivor.Cell)
		evidence := Evidence{Routes: routes, Serving: test.serving, Stopped: []ReplicaState{{State: NewState(peer)}}}
		recovery, err := Recover(test.survivor, evidence)
		require.NoError(t, err, name)
		require.Empty(t, recovery.State.ListOwned(), name)
		require.Equal(t, peer, recovery.State.Disputes[0].Peer, name)
	}
}
