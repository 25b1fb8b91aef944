package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestStoreReloadsDeltasAndRejectsStaleWriter(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		r.stopLeader()
		writer, stale := &store{log: r.log}, &store{log: r.log}
		require.NoError(t, writer.load(t.Context()))
		require.NoError(t, stale.load(t.Context()))
		for port := range maxStoredDeltaCount + 2 {
			require.NoError(t, writer.updateState(t.Context(), func(_ *peerpb.ControlState, change *routing.Change) {
				change.SetNodes = []routing.Node{{Name: "node-01", Rack: "rack-1", Address: fmt.Sprint("host:", port)}}
			}))
		}
		require.Less(t, r.log.store.Len(), 10, "old deltas must be deleted")
		require.ErrorIs(t, stale.confirmLeadership(t.Context()), errNotLeading)
		require.NoError(t, stale.load(t.Context()))
		require.True(t, writer.routingMap.Proto().EqualVT(stale.routingMap.Proto()))
	})
}
