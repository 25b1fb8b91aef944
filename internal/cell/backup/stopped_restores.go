package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// restoreReportInterval bounds the delay until a cell reports the restore of a bucket that has moved into it.
const restoreReportInterval = 30 * time.Second

// restoreScan finds the restores of a replaced backup that the settings do not list. The command can have failed
// to read their holds.
type restoreScan struct {
	// state and revision are the ownership and the revision of the settings at the start of the last scan.
	state    *ownership.State
	revision uint64
	restores []index.UnfinishedRestore
}

// updateRestores reads every bucket record, if the cell has settings and the last scan is outdated.
func (s *restoreScan) updateRestores(t *term) {
	settings := t.leader.Retention.Settings()
	state, _ := t.leader.Ownership()
	if settings.GetRevision() == 0 || (state == s.state && settings.Revision == s.revision) {
		return
	}
	view := t.store.NewBackgroundView()
	defer view.Close()
	// The next interval repeats a failed scan.
	if restores, err := index.ListUnfinishedRestores(t.ctx, view, time.Time{}); err == nil {
		*s = restoreScan{state, settings.Revision, restores}
	}
}

// runRestoreReports publishes the unfinished restores of the cell's buckets until the term ends. In the first
// interval it reads only the buckets that have a hold in the store, or that the settings list as inherited.
func (s *Service) runRestoreReports(t *term) {
	var holds []holdName
	var scan restoreScan
	ticker := time.NewTicker(restoreReportInterval)
	defer ticker.Stop()
	for {
		// The inherited restores must not wait for the store.
		t.reportStoppedRestores(holds, scan.restores)
		// The shipper reports a failure of the store.
		if listed, err := s.listCurrentHolds(t); err == nil && !slices.Equal(listed, holds) {
			holds = listed
			t.reportStoppedRestores(holds, scan.restores)
		}
		select {
		case <-ticker.C:
			scan.updateRestores(t)
		case <-t.reportRequests:
		case <-t.ctx.Done():
			return
		}
	}
}

func (s *Service) listCurrentHolds(t *term) ([]holdName, error) {
	url := t.leader.Retention.Settings().GetBackupUrl()
	if url == "" {
		return nil, nil
	}
	region, err := s.OpenRegion(url, s.config.GetRegionID())
	if err != nil {
		return nil, err
	}
	defer region.Close()
	ctx, cancel := context.WithTimeout(t.ctx, restoreReportInterval)
	defer cancel()
	return region.openCell(t.cell).listHolds(ctx)
}

// reportStoppedRestores keeps the previous report while a restore runs, or if a read fails.
func (t *term) reportStoppedRestores(holds []holdName, scanned []index.UnfinishedRestore) {
	if !t.restoreSlot.TryAcquire(1) {
		return
	}
	defer t.restoreSlot.Release(1)
	settings, minTimeByKey := t.leader.Retention.Settings(), map[routing.Key]time.Time{}
	for _, hold := range holds {
		minTimeByKey[hold.key] = settings.GetBackupEnableTime().AsTime()
	}
	for _, restore := range scanned {
		minTimeByKey[restore.Key] = time.Time{}
	}
	for _, inherited := range settings.GetInheritedRestores() {
		if key, err := routing.ParseKey(inherited.RoutingKey); err == nil {
			minTimeByKey[key] = time.Time{}
		}
	}
	state, _ := t.leader.Ownership()
	view := t.store.NewView()
	defer view.Close()
	var stopped []*cellindexv1.RestoreBucketRequest
	for _, key := range slices.SortedFunc(maps.Keys(minTimeByKey), routing.Key.Compare) {
		if state.FindOwned(key) == nil {
			continue
		}
		restore, err := index.FindUnfinishedRestore(view, key, minTimeByKey[key])
		if err != nil {
			return
		}
		if restore != nil && !isRestoreObsolete(*restore, settings) {
			stopped = append(stopped, describeRestore(*restore))
		}
	}
	t.leader.Retention.SetStoppedRestores(stopped)
}

// isRestoreObsolete reports whether restore has left no mix, and withholds no garbage in a cell with settings.
func isRestoreObsolete(restore index.UnfinishedRestore, settings *cellindexv1.RetentionSettings) bool {
	return restore.IsBucketDeleted &&
		(settings.GetBackupUrl() == "" || restore.TargetTime.Before(settings.GetBackupEnableTime().AsTime()))
}
