package backup

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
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
	Service *Service
	Backups cellbackup.Reader
	Logger  *slog.Logger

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
	var writer Leadership
	var writeTime, failureStart time.Time
	for concurrent.Sleep(ctx, mapBackupInterval) {
		leading, observed := b.observeLeadership()
		current, backupEnd := b.Service.config.Maps.Current(), observed.findBackupEnd()
		var err error
		isDue := current != written || leading != writer || time.Since(writeTime) >= mapCheckInterval
		if !backupEnd.IsZero() && isDue {
			failureStart = cmp.Or(failureStart, time.Now())
			if err = b.writeMap(ctx, leading, current, backupEnd); err == nil {
				written, writer, writeTime = current, leading, time.Now()
			}
		}
		if len(cell.ListUnretiredURLs(observed.State.GetRetention())) > 0 {
			failureStart = cmp.Or(failureStart, time.Now())
			err = cmp.Or(b.retireReplacedBackups(ctx), err)
		}
		if err == nil {
			failureStart = time.Time{}
			b.failure.Store(nil)
			continue
		}
		b.Logger.Warn("backup of the routing map failed", "error", err)
		if time.Since(failureStart) >= mapFailureReportDelay {
			b.failure.Store(new(err.Error()))
		}
		concurrent.Sleep(ctx, mapRetryDelay)
	}
}

// observeLeadership returns zero values unless the node leads the control cell.
func (b *MapBackup) observeLeadership() (Leadership, Observation) {
	leadership, err := b.Service.config.GetLeadership()
	if err != nil {
		return nil, Observation{}
	}
	return leadership, leadership.GetLastObservation()
}

// retireReplacedBackups commits an empty update, which retires them like any other.
func (b *MapBackup) retireReplacedBackups(ctx context.Context) error {
	if _, err := b.Service.CommitRetention(ctx, &cellindexv1.UpdateRetentionRequest{}); err != nil {
		return fmt.Errorf("all garbage is withheld until 'cellindex garbage resume' has retired a replaced backup: %s",
			grpcstatus.Convert(err).Message())
	}
	return nil
}

func (b *MapBackup) writeMap(
	ctx context.Context, writer Leadership, routingMap *routing.Map, backupEnd time.Time,
) error {
	state := &peerpb.ControlState{}
	if err := state.UnmarshalVT(routingMap.ControlBackup()); err != nil || state.Retention.GetBackupUrl() == "" {
		return err
	}
	stored, err := b.Backups.OpenRegion(state.Retention.BackupUrl, routingMap.RegionID())
	if err != nil {
		return err
	}
	defer stored.Close()
	if err := stored.WriteMap(ctx, routingMap, b.Service.config.WallClock()); err != nil {
		return fmt.Errorf("the routing map is not backed up: %w", err)
	}
	writer.SetStoredMap(routingMap)
	if err := stored.CheckActive(ctx, state.Retention); err != nil {
		return err
	}
	if err := stored.CheckForks(ctx); err != nil {
		return err
	}
	now := slices.MinFunc([]time.Time{backupEnd, b.Service.config.WallClock()}, time.Time.Compare)
	return stored.Expire(ctx, routingMap, state.Retention, now)
}
