package bucketrestore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
)

// isInherited reports whether the attempt continues a restore that began in the source of the region.
func (a restoreAttempt) isInherited(settings *cellindexv1.RetentionSettings) (bool, error) {
	if a.order.StartKey != "" {
		// The backup of this partition can end before the start of the restore, or after its own last step.
		return index.FindRestoreSource(settings, a.order.Key, a.order.TargetTime) != "", nil
	}
	view := a.Store.NewView()
	defer view.Close()
	isMarked, err := index.IsRestoreInherited(view, a.order.Key, a.order.TargetTime)
	return isMarked && a.isUnfinished, err
}

// finishInheritedRestore takes the RestoreRecord.StartTime of the order.
func (a restoreAttempt) finishInheritedRestore(
	ctx context.Context, settings *cellindexv1.RetentionSettings, startTime time.Time,
) (*cellindexv1.BucketRestorePlan, error) {
	instant, sources := a.order.TargetTime, backup.ListSources(settings)
	sourceID := index.FindRestoreSource(settings, a.order.Key, instant)
	sourceIndex := slices.IndexFunc(sources, func(s *cellindexv1.SourceBackup) bool { return s.RegionId == sourceID })
	if sourceIndex < 0 {
		return nil, fmt.Errorf("%s is %w: 'garbage resume' has retired the source's backup, "+
			"which can reference freed locations", backup.FormatTime(instant), backup.ErrNotRestorable)
	}
	// After the end of its backup, the source can have superseded the restore and delivered the bucket's garbage.
	source := sources[sourceIndex].CloneVT()
	source.CopyTime, sources[sourceIndex] = timestamppb.New(instant), source
	if err := a.checkAccepted(backup.CheckSources(ctx, sources, "")); err != nil {
		return nil, err
	}
	region, err := a.service.OpenRegion(source.Url, source.RegionId)
	if err != nil {
		return nil, err
	}
	defer region.Close()
	a.readsSource = true
	skipHold := func(bool, *index.BucketRestore) error { return nil }
	return a.restoreFrom(ctx, region, skipHold, func(restore *index.BucketRestore) (*restorePlan, error) {
		if startTime.IsZero() {
			return a.Leader.Restorer.StartRestore(ctx, restore)
		}
		if plan, err := a.Leader.Restorer.ContinueFromBaseline(ctx, restore); plan != nil || err != nil {
			return plan, err
		}
		return nil, fmt.Errorf("repeat the command, because the start of the restore at %s is %w: "+
			"the source's backup lacks it", backup.FormatTime(startTime), backup.ErrNotRestorable)
	})
}
