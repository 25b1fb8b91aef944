package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

func TestGarbageIsWithheldWhileADiscardedStateIsRestorable(t *testing.T) {
	const cellTime = 10 * time.Hour
	recoveryTime := time.Unix(1e9, 0)
	settings := &cellindexv1.RetentionSettings{BackupUrl: "file:///backup", RestoreWindow: durationpb.New(time.Hour)}
	var effects kv.Batch
	require.NoError(t, WriteRecoveredRetention(&effects, settings, recoveryTime))
	stored, err := ParseSettings(effects)
	require.NoError(t, err)
	var retention Retention
	retention.initialize(stored, cellTime)
	for elapsed, expected := range map[time.Duration]time.Duration{
		59 * time.Minute: indefiniteGarbageDelay, 61 * time.Minute: time.Hour,
	} {
		retention.SetBackupProgress(BackupProgress{
			Activation:   retention.GetBackupActivation(),
			CellTime:     cellTime,
			ReleasedTime: cellTime,
			LagStart:     recoveryTime.Add(elapsed),
		})
		require.Equal(t, expected, retention.getOrphanDelay(cellTime))
	}
}
