package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func TestGarbageIsWithheldWhileADiscardedStateIsRestorable(t *testing.T) {
	const cellTime, spanTime = 10 * time.Hour, 1000 * time.Hour
	settings := &cellindexv1.RetentionSettings{BackupUrl: "file:///backup", RestoreWindow: durationpb.New(time.Hour)}
	var retention Retention
	retention.initialize(newCellSettings(settings), cellTime)
	retention.SetBackupProgress(BackupProgress{
		Activation: retention.GetBackupActivation(), CellTime: cellTime, ReleasedTime: new(cellTime),
	})
	for elapsed, expected := range map[time.Duration]time.Duration{
		59 * time.Minute: indefiniteGarbageDelay, 61 * time.Minute: time.Hour,
	} {
		record := &ownership.Record{TimeOffset: spanTime - cellTime, ResumeTime: spanTime - elapsed}
		require.Equal(t, expected, retention.getOrphanDelay(record, cellTime))
	}
}
