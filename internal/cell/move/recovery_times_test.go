package move

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func TestLeaderStoresTheRecoveryTimesOfAFence(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		recoveries := []*peerpb.SpanRecord{{Span: bucketMove.Span.Proto(), DeliveryLossTimeMs: 7}}
		r.config.Fences.Merge(t.Context(), &peerpb.Fence{CellId: 3, Incarnation: 2, V3Recoveries: recoveries})
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		time.Sleep(time.Second)
		destination := r.cells[bucketMove.Destination]
		view := destination.WaitForLeader().Store().NewView()
		defer view.Close()
		writes, err := kv.ReadKeyspaces(view, cell.OwnershipKeyspaces)
		require.NoError(t, err)
		stored, err := cell.ParseReplicaState(writes, ownership.Incarnation(1))
		require.NoError(t, err)
		require.EqualValues(t, 7, stored.FindOwned(bucketMove.Span.First).DeliveryLossTimeMs)
	})
}
