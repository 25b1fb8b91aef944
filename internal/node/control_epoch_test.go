package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/fence"
)

func TestNodeRefusesTheOrdersOfAFencedControlCellAfterARestart(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		nodes := []routing.Node{r.a.describe()}
		proposed := &peerpb.Fence{CellId: uint32(routing.ControlCell), Incarnation: 2}
		require.Len(t, r.w.node.fences.Raise(t.Context(), r.w.node.pool, r.id, nodes, proposed.CloneVT()), 1)
		require.Empty(t, r.w.node.fences.Raise(t.Context(), r.w.node.pool, r.id, nodes, proposed.CloneVT()),
			"a node stores an epoch for one recovery only")
		r.restartOnly("a")

		connection, err := r.a.node.pool.Get(r.a.address)
		require.NoError(t, err)
		_, err = peerpb.NewNodeServiceClient(connection).DeleteCell(
			fence.WithControlEpoch(t.Context(), 1), &peerpb.DeleteCellRequest{RegionId: r.id, CellId: 2},
		)
		require.ErrorContains(t, err, "control epoch is 1, expected at least 2")
	})
}
