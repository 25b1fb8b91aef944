package recovery

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// maxSkippedIncarnationCount bounds the skip for a source from before a restore, whose incarnation has 40 bits.
const maxSkippedIncarnationCount = 16

// skipLostTime makes span time jump in the effects of a cell before protocol version 4, whose first leader
// can run the previous release.
func (r Region) skipLostTime(ctx context.Context, recovery *plan) error {
	if recovery.descriptor.SupportsProtocol(peerpb.ProtocolV4) {
		return nil
	}
	source, now := recovery.source, r.WallClock()
	incarnation := source.Manifest.Cell.GetIncarnation()
	url := r.findNewestRetention(recovery.inventory).GetBackupUrl()
	if url == "" {
		// The skip grows with each incarnation, so that a return to an older state also exceeds the later ones.
		incarnationCount := min(recovery.descriptor.Incarnation-incarnation, maxSkippedIncarnationCount)
		margin := time.Duration(incarnationCount) * ownership.MaxLostTime
		return cell.SkipLostTime(&recovery.effects, source.State, now, margin)
	}
	// A leader of version 3 counts a skip towards the restore window, so it must not exceed the lost time.
	earlier := backup.EarlierState{RegionID: r.Map.RegionID(), Cell: recovery.inventory.cell, Incarnation: incarnation}
	if end, err := earlier.FindBackupEnd(ctx, url); err == nil && end.After(now) {
		now = end
	}
	return cell.SkipLostTime(&recovery.effects, source.State, now, ownership.MaxDeadlineRetention)
}

// SkipTimeAfterBackup is like Region.skipLostTime, for effects that follow the restored state.
func SkipTimeAfterBackup(effects *kv.Batch, state kv.Batch, now time.Time) error {
	if version, err := cell.ParseProtocolVersion(state); err != nil || version >= peerpb.ProtocolV4 {
		return err
	}
	return cell.SkipLostTime(effects, state, now, ownership.MaxDeadlineRetention)
}
