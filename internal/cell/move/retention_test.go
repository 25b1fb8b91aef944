package move

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

func (r *region) setGarbagePaused(id routing.CellID, isPaused bool, revision uint64) {
	settings := &cellindexv1.RetentionSettings{Revision: revision, GarbagePaused: isPaused}
	update := func(ctx context.Context, leader *cell.Leader) error {
		return leader.Retention.UpdateSettings(ctx, settings, math.MaxUint64)
	}
	require.NoError(r.t, r.cells[id].FindLeader().RunAsLeader(r.t.Context(), update))
}

func TestDestinationAdoptsAPauseThatItHasMissed(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		resume := r.startUntil(bucketMove, "move is fenced")
		r.setGarbagePaused(1, true, 1)
		resume()
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		require.True(t, r.cells[2].FindLeader().Report().Retention.GetGarbagePaused())
	})
}

func TestDestinationKeepsAPauseThatTheSourceHasMissed(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		r.setGarbagePaused(1, false, 1)
		r.setGarbagePaused(2, true, 2)
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		require.True(t, r.cells[2].FindLeader().Report().Retention.GetGarbagePaused())
	})
}
