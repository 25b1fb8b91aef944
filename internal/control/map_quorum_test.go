package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/fence"
)

func TestMapQuorumIntersectsEveryRecovery(t *testing.T) {
	runInRegion(t, topology{nodeCount: 9, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		time.Sleep(settleDuration)
		config, names := r.controller.config, r.ListNodeNames()
		routingMap := config.Maps.Current()
		reports := status.CollectReports(t.Context(), config.Pool, routingMap)
		// The control cell is on the first three nodes.
		require.NoError(t, checkMapQuorum(routingMap, reports, names[:4]))
		require.Error(t, checkMapQuorum(routingMap, reports, names[:5]), "5 of 9 nodes can recover a cell")
		require.NoError(t, checkMapQuorum(routingMap, reports, names[6:]))
		require.Error(t, checkMapQuorum(routingMap, reports, names[5:]), "4 of 6 others can recover the control cell")
		reports[names[5]].RoutingMapUnsaved = true
		require.Error(t, checkMapQuorum(routingMap, reports, names[6:]))
	})
}

func TestLeaderStopsWhenAnyNodeHasALaterControlEpoch(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		nodes := []routing.Node{r.DescribeNode("node-06").Node}
		proposed := &peerpb.Fence{CellId: uint32(routing.ControlCell), Incarnation: 2}
		fence.Open(fence.Config{}).Raise(t.Context(), r.controller.config.Pool, "", nodes, proposed)
		time.Sleep(settleDuration)
		_, err := r.controller.ListOperations(t.Context(), nil)
		require.Equal(t, cellindexv1.Error_NOT_LEADER, cellindexv1.AsError(err).GetReason())
	})
}
