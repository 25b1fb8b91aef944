package bucketrestore

import (
	"context"
	"maps"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/backup/upload"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// restoreReportInterval bounds the delay until a cell reports the restores in a range that it has gained.
	restoreReportInterval = 30 * time.Second
	// ownershipReportDelay limits the rate of the reports that changes of ownership cause.
	ownershipReportDelay = time.Second
)

// restoreScan finds the restores of a replaced backup that the settings do not list. The command can have failed
// to read their holds.
type restoreScan struct {
	// state and revision are the ownership and the revision of the settings at the start of the last scan.
	state    *ownership.State
	revision uint64
	restores []index.UnfinishedRestore
}

// updateRestores reads every bucket record, if the cell has settings and the last scan is outdated.
func (s *restoreScan) updateRestores(t *upload.Term) {
	settings := t.Leader.Retention.Settings()
	state, _ := t.Leader.Ownership()
	if settings.GetRevision() == 0 || (state == s.state && settings.Revision == s.revision) {
		return
	}
	view := t.Store.NewBackgroundView()
	defer view.Close()
	// The next interval repeats a failed scan.
	if restores, err := index.ListUnfinishedRestores(t.Context, view, time.Time{}); err == nil {
		*s = restoreScan{state, settings.Revision, restores}
	}
}

// runRestoreReports publishes the unfinished restores of the cell's buckets until the term ends. In the first
// interval it reads only the buckets that have a hold in the store, or that the settings list as inherited.
func (s *Service) runRestoreReports(t *upload.Term) {
	var holds []backup.HoldName
	var scan restoreScan
	ticker := time.NewTicker(restoreReportInterval)
	defer ticker.Stop()
	for {
		_, ownershipChanged := t.Leader.Ownership()
		// The inherited restores must not wait for the store.
		reportStoppedRestores(t, holds, scan.restores)
		// The shipper reports a failure of the store.
		if listed, err := s.updateHolds(t); err == nil && !slices.Equal(listed, holds) {
			holds = listed
			reportStoppedRestores(t, holds, scan.restores)
		}
		select {
		case <-ticker.C:
			scan.updateRestores(t)
		case <-ownershipChanged:
			select {
			case <-time.After(ownershipReportDelay):
			case <-t.ReportRequests:
			case <-t.Context.Done():
				return
			}
		case <-t.ReportRequests:
		case <-t.Leader.Restorer.GetAdoptions():
		case <-t.Context.Done():
			return
		}
	}
}

// updateHolds returns the holds in the store. It also stores that of a restore which a first partition has adopted,
// and releases that of one which a demotion has ended.
func (s *Service) updateHolds(t *upload.Term) ([]backup.HoldName, error) {
	url := t.Leader.Retention.Settings().GetBackupUrl()
	if url == "" {
		return nil, nil
	}
	region, err := s.OpenRegion(url, s.Config.GetRegionID())
	if err != nil {
		return nil, err
	}
	defer region.Close()
	ctx, cancel := context.WithTimeout(t.Context, restoreReportInterval)
	defer cancel()
	stored := region.OpenCell(t.Cell)
	holds, err := stored.ListHolds(ctx)
	if err != nil || !t.RestoreSlot.TryAcquire(1) {
		return holds, err
	}
	defer t.RestoreSlot.Release(1)
	state, _ := t.Leader.Ownership()
	if slices.ContainsFunc(holds, func(hold backup.HoldName) bool { return state.FindOwned(hold.Key.Start()) != nil }) {
		_ = t.ReleaseHolds(ctx, stored) // The next interval repeats it, as it does a failed write.
	}
	view := t.Store.NewView()
	defer view.Close()
	for _, start := range listSplitPartitions(state) {
		restore, _ := index.FindUnfinishedRestore(view, start, t.Leader.Retention.Settings().BackupEnableTime.AsTime())
		if restore == nil {
			continue
		}
		name := backup.HoldName{TargetTime: backup.NewWallTime(restore.TargetTime), Key: restore.Key}
		if !slices.Contains(holds, name) {
			_ = stored.Holds.WriteMessage(ctx, name.String(), backup.DescribeRestore(*restore))
		}
	}
	return holds, nil
}

// listSplitPartitions returns the start of each owned partition of a split bucket.
func listSplitPartitions(state *ownership.State) (starts []routing.Position) {
	for _, record := range state.ListOwned() {
		for _, key := range [...]routing.Key{record.Span.First, record.Span.Last} {
			if partition := record.Span.ClipToBucket(key); partition.IsPartial() {
				starts = append(starts, partition.Start())
			}
		}
	}
	return slices.Compact(starts)
}

// reportStoppedRestores keeps the previous report while a restore runs, or if a read fails.
func reportStoppedRestores(t *upload.Term, holds []backup.HoldName, scanned []index.UnfinishedRestore) {
	if !t.RestoreSlot.TryAcquire(1) {
		return
	}
	defer t.RestoreSlot.Release(1)
	settings, minTimeByKey := t.Leader.Retention.Settings(), map[routing.Key]time.Time{}
	for _, hold := range holds {
		minTimeByKey[hold.Key] = settings.GetBackupEnableTime().AsTime()
	}
	for _, restore := range scanned {
		minTimeByKey[restore.Key] = time.Time{}
	}
	for _, inherited := range settings.GetInheritedRestores() {
		if key, err := routing.ParseKey(inherited.RoutingKey); err == nil {
			minTimeByKey[key] = time.Time{}
		}
	}
	state, _ := t.Leader.Ownership()
	for _, record := range state.ListOwned() {
		// The hold of a bucket that has moved here is in the backup of another cell.
		if key := record.Span.First; key == record.Span.Last && !record.Span.IsPartial() {
			minTimeByKey[key] = time.Time{}
		}
	}
	view := t.Store.NewView()
	defer view.Close()
	var stopped []*cellindexv1.RestoreBucketRequest
	var starts []routing.Position
	for _, key := range slices.SortedFunc(maps.Keys(minTimeByKey), routing.Key.Compare) {
		if state.FindOwned(key.Start()) != nil {
			starts = append(starts, key.Start())
		}
	}
	// A recovery can have made a split bucket begin a restore again, whose hold had been released.
	for _, start := range listSplitPartitions(state) {
		if !slices.Contains(starts, start) {
			starts = append(starts, start)
		}
	}
	for _, start := range starts {
		restore, err := index.FindUnfinishedRestore(view, start, minTimeByKey[start.Key])
		if err != nil {
			return
		}
		if restore != nil && !backup.IsRestoreObsolete(*restore, settings) {
			stopped = append(stopped, backup.DescribeRestore(*restore))
		}
	}
	t.Leader.Retention.SetStoppedRestores(stopped)
}
