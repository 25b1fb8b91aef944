package bootstrap

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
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
	newest.ReplacedBackups, newest.ControlEpoch = nil, 0 // They belong to another region.
	index.ForgetReceivedBuckets(newest.Handovers)
	newest.EarlierSources = backup.ListSources(newest)
	newest.SourceRegionId, newest.SourceBackupUrl = source.RegionID(), backupURL
	newest.SourceCopyTime = backup.FindCopyTime(listEnds(cells))
	var inherited []*cellindexv1.InheritedRestore
	for _, restored := range cells {
		for _, restore := range restored.unfinishedRestores {
			key := source.Hasher().Key(restore.Account, restore.Bucket)
			sourceID := cmp.Or(index.FindRestoreSource(newest, key, restore.Time.AsTime()), source.RegionID())
			inherited = append(inherited,
				&cellindexv1.InheritedRestore{RoutingKey: key[:], Time: restore.Time, SourceRegionId: sourceID})
		}
	}
	newest.InheritedRestores = inherited
	return newest, nil
}
