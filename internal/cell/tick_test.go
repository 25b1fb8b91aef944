package cell_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell"
)

func TestIdleCellWithoutABackupLogsItsTimeLessOftenOnSlowDisks(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		countEntries := func() uint64 {
			time.Sleep(time.Minute)
			leader := f.WaitForLeader().Replica()
			firstIndex := leader.Status().LastIndex
			time.Sleep(2 * time.Minute)
			return leader.Status().LastIndex - firstIndex
		}
		setOperationDelay := func(delay time.Duration) {
			for _, n := range f.Nodes() {
				n.Disk().SetHook(func() error {
					time.Sleep(delay)
					return nil
				})
			}
		}
		require.InDelta(t, 30, countEntries(), 1)
		// A log sync is three operations, so the interval is 24 s plus the commit.
		setOperationDelay(time.Second)
		defer setOperationDelay(0)
		require.InDelta(t, 4, countEntries(), 1)

		settings := &cellindexv1.RetentionSettings{Revision: 1, BackupUrl: "file:///backup"}
		require.NoError(t, f.FindLeader().RunAsLeader(t.Context(), func(ctx context.Context, l *cell.Leader) error {
			return l.Retention.UpdateSettings(ctx, settings, 0)
		}))
		require.InDelta(t, 17, countEntries(), 1)
	})
}
