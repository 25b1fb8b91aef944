package backup

import (
	"context"
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
)

// RunRemovedCellChecks reports damage in the backups of removed cells while the node leads the control cell.
// It returns once ctx ends.
func (b *MapBackup) RunRemovedCellChecks(ctx context.Context) {
	for concurrent.Sleep(ctx, mapBackupInterval) {
		if current, settings := b.findCheckedSettings(); settings.GetBackupUrl() != "" {
			b.checkRemovedCells(ctx, settings.BackupUrl, current.RegionID())
		}
	}
}

// findCheckedSettings returns nil unless the node leads the control cell, and findBackupEnd has a result.
func (b *MapBackup) findCheckedSettings() (*routing.Map, *cellindexv1.RetentionSettings) {
	if _, observed := b.observeLeadership(); observed.findBackupEnd().IsZero() {
		return nil, nil
	}
	current := b.Service.config.Maps.Current()
	return current, peerpb.ReadSettings(current.ControlBackup()).Retention
}

// checkRemovedCells returns once the node no longer has to check the backup at url.
func (b *MapBackup) checkRemovedCells(ctx context.Context, url, regionID string) {
	stored, err := b.Backups.OpenRegion(url, regionID)
	if err != nil {
		return // Run reports it.
	}
	defer stored.Close()
	defer b.removedCellDamage.Store(nil)
	checker := cellbackup.NewRemovedCellChecker(stored)
	for checkTime := time.Now(); concurrent.Sleep(ctx, mapBackupInterval); {
		current, settings := b.findCheckedSettings()
		if settings.GetBackupUrl() != url {
			return
		}
		if time.Since(checkTime) < cellbackup.GetCheckInterval(settings) {
			continue
		}
		checkTime = time.Now()
		// Run reports a store that fails.
		err := checker.CheckCells(ctx, current, settings, b.Service.config.WallClock())
		if errors.Is(err, cellbackup.ErrDamaged) {
			b.removedCellDamage.Store(new("a restore to an earlier time needs a removed cell, and " + err.Error()))
		} else if err == nil {
			b.removedCellDamage.Store(nil)
		}
	}
}
