package cell_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
)

func TestTicksWaitForThoseOfOtherCellsUnlessTheCellHasABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ticks := cell.NewEntryLimiter()
		f := startFixtureWithOptions(t, celltest.Options{
			ID: 1, Spans: []routing.Span{routing.FullSpan}, PeriodicEntries: ticks,
		})
		// countEntries runs otherCount ticks of tickDuration, and returns the entries of the next 20 s.
		countEntries := func(otherCount int, tickDuration time.Duration) uint64 {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for range otherCount {
				go ticks.RunEntry(ctx, func() { concurrent.Sleep(ctx, tickDuration) })
			}
			leader := f.WaitForLeader().Replica()
			firstIndex := leader.Status().LastIndex
			time.Sleep(20 * time.Second)
			return leader.Status().LastIndex - firstIndex
		}
		require.InDelta(t, 5, countEntries(100, time.Millisecond), 1)
		require.InDelta(t, 5, countEntries(2, time.Hour), 1, "stalled cells")
		require.Zero(t, countEntries(50, time.Second))

		settings := &cellindexv1.RetentionSettings{Revision: 1, BackupUrl: "file:///backup"}
		require.NoError(t, f.FindLeader().RunAsLeader(t.Context(), func(ctx context.Context, l *cell.Leader) error {
			return l.Retention.UpdateSettings(ctx, settings, 0)
		}))
		time.Sleep(time.Second) // The entries that waited in the previous period commit.
		require.InDelta(t, 5, countEntries(50, time.Second), 1)
	})
}
