package bootstrap

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// newRestoredRetention returns the newest settings of source and the staged cells. It disables
// the backup and pauses the garbage, whose locations the source region may still reference.
func newRestoredRetention(
	backupURL string, source *routing.Map, cells []restoredCell,
) (*cellindexv1.RetentionSettings, error) {
	newest := &cellindexv1.RetentionSettings{}
	if recorded := peerpb.ReadSettings(source.ControlBackup()).Retention; recorded != nil {
		newest = recorded
	}
	gracePeriod := newest.GarbageGracePeriod.AsDuration()
	for _, restored := range cells {
		settings, err := cell.ParseSettings(restored.state)
		if err != nil {
			return nil, err
		}
		if settings.Retention.GetRevision() > newest.Revision {
			newest = settings.Retention
		}
		gracePeriod = max(gracePeriod, time.Duration(settings.GarbageGracePeriod))
	}
	newest.Revision++
	newest.BackupUrl, newest.GarbagePaused, newest.GarbageGracePeriod = "", true, durationpb.New(gracePeriod)
	newest.SourceRegionId, newest.SourceBackupUrl = source.RegionID(), backupURL
	return newest, nil
}

// checkNotRetired refuses staged cells whose garbage the source region has released.
func checkNotRetired(ctx context.Context, backupURL string, source *routing.Map, cells []restoredCell) error {
	stored, err := backup.OpenRegion(backupURL, source.RegionID())
	if err != nil {
		return err
	}
	defer stored.Close()
	firstRevision, err := stored.FindFirstRestorableRevision(ctx)
	if err != nil {
		return err
	}
	for _, restored := range cells {
		settings, err := cell.ParseSettings(restored.state)
		if err != nil {
			return err
		}
		if err := restored.Loss.CheckWindow(settings.Retention); err != nil {
			return err
		}
		isRetired := settings.Retention.GetRevision() < firstRevision || settings.Retention.GetBackupUrl() == ""
		if restored.Point != nil && isRetired {
			return fmt.Errorf("the backup of %v ends where it was disabled, and %w", restored.ID, backup.ErrRetired)
		}
	}
	return nil
}
