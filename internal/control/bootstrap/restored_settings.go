package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/ownership"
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
		newest = cell.MergeRetention(newest, settings.Retention)
		gracePeriod = max(gracePeriod, time.Duration(settings.GarbageGracePeriod))
	}
	newest.Revision++
	newest.BackupUrl, newest.GarbagePaused, newest.GarbageGracePeriod = "", true, durationpb.New(gracePeriod)
	newest.ReplacedBackups, newest.DisabledBackupUrl = nil, "" // They are backups of another region.
	newest.EarlierSources = backup.ListSources(newest)
	newest.SourceRegionId, newest.SourceBackupUrl = source.RegionID(), backupURL
	newest.SourceCopyTime = backup.FindCopyTime(listEnds(cells))
	var inherited []*cellindexv1.InheritedRestore
	for _, restored := range cells {
		for _, restore := range restored.unfinishedRestores {
			key := source.Hasher().Key(restore.Account, restore.Bucket)
			sourceID := cmp.Or(backup.FindRestoreSource(newest, key, restore.Time.AsTime()), source.RegionID())
			inherited = append(inherited,
				&cellindexv1.InheritedRestore{RoutingKey: key[:], Time: restore.Time, SourceRegionId: sourceID})
		}
	}
	newest.InheritedRestores = inherited
	return newest, nil
}

// checkNoFreedLocations refuses staged cells whose garbage some region may have released.
// retention is the result of newRestoredRetention.
func checkNoFreedLocations(
	ctx context.Context, stored *backup.Region, cells []restoredCell, retention *cellindexv1.RetentionSettings,
) error {
	firstRevision, err := stored.FindFirstRestorableRevision(ctx)
	if err != nil {
		return err
	}
	for _, restored := range cells {
		settings, err := cell.ParseSettings(restored.state)
		if err != nil {
			return err
		}
		if err := restored.CheckGarbage(restored.state, retention); err != nil {
			return err
		}
		isRetired := settings.Retention.GetRevision() < firstRevision || settings.Retention.GetBackupUrl() == ""
		if restored.Point != nil && isRetired {
			return fmt.Errorf("the backup of %v ends where it was disabled, and %w", restored.ID, backup.ErrRetired)
		}
	}
	if err := checkCopiesOfLostSpans(cells, backup.FindReleasedTime(listEnds(cells), retention)); err != nil {
		return err
	}
	return backup.CheckSources(ctx, retention.EarlierSources, "")
}

// checkCopiesOfLostSpans refuses a cell that can hold a copy from before releasedTime of a span that has since moved
// to a cell with a loss. The restore would serve that copy, whose later owners have delivered its garbage.
func checkCopiesOfLostSpans(cells []restoredCell, releasedTime time.Time) error {
	for _, other := range cells {
		if other.Loss == nil {
			continue
		}
		for _, holder := range cells {
			if holder.Point == nil || holder.ID == other.ID {
				continue
			}
			hasOldCopy := holder.Time.Before(releasedTime)
			if !hasOldCopy && other.isLost() {
				var err error
				if hasOldCopy, err = holder.hasHandedOffCopy(other.ID); err != nil {
					return err
				}
			}
			if hasOldCopy {
				return fmt.Errorf("the state at %v:%d can have an old copy of a span of %v, and %w",
					holder.ID, holder.Point.LastIndex, other.ID, backup.ErrRetired)
			}
		}
	}
	return nil
}

// hasHandedOffCopy reports whether c keeps the data of a span that it has handed off to destination, also in a
// dispute. The age of that copy is unknown.
func (c restoredCell) hasHandedOffCopy(destination routing.CellID) (bool, error) {
	parsed, err := cell.ParseReplicaState(c.state, ownership.Incarnation(c.Point.Incarnation))
	if err != nil {
		return false, err
	}
	for _, dispute := range parsed.Disputes {
		if dispute.HasData && dispute.Peer == destination {
			return true, nil
		}
	}
	for _, outgoing := range parsed.Outgoing {
		if outgoing.Phase == ownership.HandedOff && outgoing.Destination == destination {
			return true, nil
		}
	}
	return false, nil
}
