package cell

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestOrphansAreWithheldForAsLongAsARestoreCanReferenceThem(t *testing.T) {
	const url, now = "file:///backup", 10 * time.Hour
	settings := &cellindexv1.RetentionSettings{BackupUrl: url, RestoreWindow: durationpb.New(time.Hour)}
	var retention Retention
	retention.initialize(newCellSettings(settings), now)
	require.Equal(t, indefiniteGarbageDelay, retention.getOrphanDelay(now))

	retention.SetBackupProgress(BackupProgress{URL: url, CellTime: now - 2*time.Hour, ReleasedTime: now})
	release := retention.HoldGarbage()
	require.Equal(t, indefiniteGarbageDelay, retention.getOrphanDelay(now))
	release()
	require.Equal(t, 3*time.Hour, retention.getOrphanDelay(now))

	retention.SetBackupProgress(BackupProgress{URL: url, CellTime: now, ReleasedTime: now - 4*time.Hour})
	require.Equal(t, 4*time.Hour, retention.getOrphanDelay(now))
}

func TestLagOfABackupWithoutProgressStartsWithTheTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var retention Retention
		retention.initialize(newCellSettings(&cellindexv1.RetentionSettings{BackupUrl: "file:///backup"}), time.Hour)
		time.Sleep(time.Minute)
		var report peerpb.CellReport
		retention.addToReport(&report, time.Now())
		require.Equal(t, time.Minute, report.Backup.Lag.AsDuration())
	})
}
