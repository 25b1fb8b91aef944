package cell

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func TestOrphansAreWithheldForAsLongAsARestoreCanReferenceThem(t *testing.T) {
	const url, now = "file:///backup", 10 * time.Hour
	settings := &cellindexv1.RetentionSettings{BackupUrl: url, RestoreWindow: durationpb.New(time.Hour)}
	var retention Retention
	retention.initialize(newCellSettings(settings), now-2*time.Hour)
	record := &ownership.Record{}
	require.Equal(t, indefiniteGarbageDelay, retention.getOrphanDelay(record, now))

	current := retention.GetBackupActivation()
	retention.SetBackupProgress(BackupProgress{
		Activation: current, CellTime: now - 2*time.Hour, ReleasedTime: new(now),
	})
	release := retention.HoldGarbage()
	require.Equal(t, indefiniteGarbageDelay, retention.getOrphanDelay(record, now))
	release()
	require.Equal(t, 3*time.Hour, retention.getOrphanDelay(record, now))
	retention.ownershipChangeTime.Store(int64(now))
	require.Equal(t, indefiniteGarbageDelay, retention.getOrphanDelay(record, now))

	retention.SetBackupProgress(BackupProgress{
		Activation: current, CellTime: now, ReleasedTime: new(now - 4*time.Hour),
	})
	require.Equal(t, 4*time.Hour, retention.getOrphanDelay(record, now))
	retention.SetBackupProgress(BackupProgress{Activation: current, CellTime: now})
	require.Equal(t, indefiniteGarbageDelay, retention.getOrphanDelay(record, now))
}

func TestBackupThatIsEnabledAgainDoesNotReportItsEarlierInterval(t *testing.T) {
	enableAt := func(second int64) *peerpb.CellSettings {
		instant := timestamppb.New(time.Unix(second, 0))
		return newCellSettings(&cellindexv1.RetentionSettings{BackupUrl: "file:///backup", BackupEnableTime: instant})
	}
	var retention Retention
	retention.initialize(enableAt(1), time.Hour)
	retention.SetBackupProgress(BackupProgress{
		Activation: retention.GetBackupActivation(),
		Status:     &cellindexv1.CellBackupStatus{RestorableUntil: timestamppb.New(time.Unix(2, 0))},
	})
	retention.storeSettings(enableAt(3))
	var report peerpb.CellReport
	retention.addToReport(&report, time.Now())
	require.Nil(t, report.Backup.RestorableUntil)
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
