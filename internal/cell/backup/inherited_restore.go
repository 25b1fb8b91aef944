package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

// A region can be restored from a backup that ends within a bucket restore. It inherits that restore, and finishes
// it from the same backup, to which it writes nothing. So does a copy of that region.

// FindRestoreSource returns the ID of the region in which a restore began, or "" if settings have not inherited it.
func FindRestoreSource(settings *cellindexv1.RetentionSettings, key routing.Key, targetTime time.Time) string {
	for _, inherited := range settings.GetInheritedRestores() {
		if bytes.Equal(inherited.RoutingKey, key[:]) && inherited.Time.AsTime().Equal(targetTime) {
			return inherited.SourceRegionId
		}
	}
	return ""
}

// listOwnAndInheritedRestores returns the unfinished restores of a cell with settings.
func listOwnAndInheritedRestores(
	ctx context.Context, reader kv.Reader, settings *cellindexv1.RetentionSettings,
) ([]index.UnfinishedRestore, error) {
	restores, err := index.ListUnfinishedRestores(ctx, reader, time.Time{})
	return slices.DeleteFunc(restores, func(restore index.UnfinishedRestore) bool {
		return isRestoreObsolete(restore, settings)
	}), err
}

func (a restoreAttempt) isInherited() (bool, error) {
	view := a.store.NewView()
	defer view.Close()
	return index.IsRestoreInherited(view, a.order.Key, a.order.TargetTime)
}

// finishInheritedRestore takes the RestoreRecord.StartTime of the order.
func (a restoreAttempt) finishInheritedRestore(
	ctx context.Context, settings *cellindexv1.RetentionSettings, startTime time.Time,
) (*cellindexv1.BucketRestorePlan, error) {
	instant, sources := a.order.TargetTime, ListSources(settings)
	if !startTime.IsZero() {
		return nil, fmt.Errorf("repeat the command, because the start of the restore at %s is %w: "+
			"the source's backup lacks it", formatTime(startTime), ErrNotRestorable)
	}
	sourceID := FindRestoreSource(settings, a.order.Key, instant)
	sourceIndex := slices.IndexFunc(sources, func(s *cellindexv1.SourceBackup) bool { return s.RegionId == sourceID })
	if sourceIndex < 0 {
		return nil, fmt.Errorf("%s is %w: 'garbage resume' has retired the source's backup, "+
			"which can reference freed locations", formatTime(instant), ErrNotRestorable)
	}
	// After the end of its backup, the source can have superseded the restore and delivered the bucket's garbage.
	source := sources[sourceIndex].CloneVT()
	source.CopyTime, sources[sourceIndex] = timestamppb.New(instant), source
	if err := a.checkAccepted(CheckSources(ctx, sources, "")); err != nil {
		return nil, err
	}
	region, err := a.service.OpenRegion(source.Url, source.RegionId)
	if err != nil {
		return nil, err
	}
	defer region.Close()
	a.readsSource = true
	return a.restoreFrom(ctx, region, func(_ *PastState, restore *index.BucketRestore) (*restorePlan, error) {
		return a.leader.Restorer.StartRestore(ctx, restore)
	})
}
