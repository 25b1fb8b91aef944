package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	mapBackupInterval = time.Second
	// mapCheckInterval is how often the backup of an unchanged map is checked and expired.
	mapCheckInterval = 30 * time.Second
	// A failure is retried after mapRetryDelay, and reported once it has lasted mapFailureReportDelay.
	mapRetryDelay         = 2 * time.Second
	mapFailureReportDelay = 5 * time.Second
)

// MapBackup adds each routing map to the backup while its node leads the control cell.
type MapBackup struct {
	Controller *Controller
	Backups    backup.Reader
	WallClock  func() time.Time

	failure, removedCellDamage atomic.Pointer[string]
}

// DescribeFailure returns why the backup may lack the current map or refuse a restore, or "".
func (b *MapBackup) DescribeFailure() string {
	if failure := cmp.Or(b.failure.Load(), b.removedCellDamage.Load()); failure != nil {
		return *failure
	}
	return ""
}

// Run returns once ctx ends.
func (b *MapBackup) Run(ctx context.Context) {
	var written *routing.Map
	var writer *leader
	var writeTime, failureStart time.Time
	for concurrent.Sleep(ctx, mapBackupInterval) {
		current, backupEnd := b.Controller.config.Maps.Current(), b.getBackupEnd()
		var err error
		leading := b.Controller.leader.Load()
		isDue := current != written || leading != writer || time.Since(writeTime) >= mapCheckInterval
		if leading != nil && !backupEnd.IsZero() && isDue {
			failureStart = cmp.Or(failureStart, time.Now())
			if err = b.writeMap(ctx, leading, current, backupEnd); err == nil {
				written, writer, writeTime = current, leading, time.Now()
			}
		}
		if b.hasUnretiredBackup() {
			failureStart = cmp.Or(failureStart, time.Now())
			err = cmp.Or(b.retireReplacedBackups(ctx), err)
		}
		if err == nil {
			failureStart = time.Time{}
			b.failure.Store(nil)
			continue
		}
		b.Controller.config.Logger.Warn("backup of the routing map failed", "error", err)
		if time.Since(failureStart) >= mapFailureReportDelay {
			b.failure.Store(new(err.Error()))
		}
		concurrent.Sleep(ctx, mapRetryDelay)
	}
}

// hasUnretiredBackup is false unless the node leads the control cell.
func (b *MapBackup) hasUnretiredBackup() bool {
	published, _ := b.Controller.loadSnapshot()
	return len(cell.ListUnretiredURLs(published.state.GetRetention())) > 0
}

// retireReplacedBackups commits an empty update, which retires them like any other.
func (b *MapBackup) retireReplacedBackups(ctx context.Context) error {
	if _, err := b.Controller.CommitRetention(ctx, &cellindexv1.UpdateRetentionRequest{}); err != nil {
		return fmt.Errorf("all garbage is withheld until 'cellindex garbage resume' has retired a replaced backup: %s",
			grpcstatus.Convert(err).Message())
	}
	return nil
}

// getBackupEnd returns zero unless the node leads the control cell and findBackupEnd has a result.
func (b *MapBackup) getBackupEnd() time.Time {
	published, _ := b.Controller.loadSnapshot()
	return published.backupEnd
}

// findBackupEnd returns the earliest end of the cells' backups, which one wrong clock cannot advance. It
// returns zero until the cells have found that no other copy of the region writes their backup.
func (r *region) findBackupEnd() (earliest time.Time) {
	if r.hasDivergedBackup() {
		return time.Time{}
	}
	for _, cell := range r.cells {
		end := cell.Leader.GetCell().GetBackup().GetRestorableUntil()
		if end != nil && (earliest.IsZero() || end.AsTime().Before(earliest)) {
			earliest = end.AsTime()
		}
	}
	return earliest
}

func (r *region) hasDivergedBackup() bool {
	return slices.ContainsFunc(r.cells, func(cell *status.CellView) bool {
		return cell.Leader.GetCell().GetBackup().GetDiverged()
	})
}

// isWritingEveryBackup reports whether each data cell has found that the backup is its own.
func (r *region) isWritingEveryBackup() bool {
	return !slices.ContainsFunc(r.cells, func(cell *status.CellView) bool {
		return cell.Leader.GetCell().GetBackup().GetRestorableUntil() == nil
	})
}

func (b *MapBackup) writeMap(ctx context.Context, writer *leader, routingMap *routing.Map, backupEnd time.Time) error {
	state, err := restoreBackup(routingMap)
	if err != nil || state.Retention.GetBackupUrl() == "" {
		return err
	}
	stored, err := b.Backups.OpenRegion(state.Retention.BackupUrl, routingMap.RegionID())
	if err != nil {
		return err
	}
	defer stored.Close()
	if err := stored.WriteMap(ctx, routingMap, b.WallClock()); err != nil {
		return fmt.Errorf("the routing map is not backed up: %w", err)
	}
	writer.backedUpMap.Store(routingMap)
	if err := stored.CheckActive(ctx, state.Retention); err != nil {
		return err
	}
	if err := stored.CheckForks(ctx); err != nil {
		return err
	}
	now := slices.MinFunc([]time.Time{backupEnd, b.WallClock()}, time.Time.Compare)
	return stored.Expire(ctx, routingMap, state.Retention, now)
}

// checkBackupListsCell fails if a restore of the region could omit the cell name, and so any span that moves to it.
// A cell that owns a span has passed this check, or was in the first map of the backup.
func (r *region) checkBackupListsCell(name string) error {
	url := r.findRetention().GetBackupUrl()
	if url == "" {
		return nil
	}
	id, err := routing.ParseCellID(name)
	for route := range r.routingMap.Routes() {
		if route.Cell == id {
			return nil
		}
	}
	if stored := r.backedUpMap.Load(); stored == nil || stored.CellNodes(id) == nil ||
		peerpb.ReadSettings(stored.ControlBackup()).Retention.GetBackupUrl() != url {
		return fmt.Errorf("the backup store is not known to have a routing map that lists %s: "+
			"see 'cellindex backup status'", name)
	}
	return err
}
