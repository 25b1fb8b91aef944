package recovery

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// lastEntryTimeout keeps a store that does not answer from blocking a recovery.
const lastEntryTimeout = 5 * time.Second

// hasContinuousTime reports whether the spans of survivor have followed the time of its incarnation ever since.
// Otherwise the first leader chooses the jump, which also covers those of moves and of later incarnations.
func (r Region) hasContinuousTime(
	s cellInventory, survivor ownership.ReplicaState, summary *cellindexv1.CellRecoveryPlan,
) bool {
	return !s.isSuperseded(uint64(survivor.Incarnation)) && len(summary.Spans) == 0 && !r.hasMovedSpan(survivor.State)
}

// skipLostTime applies cell.SkipLostTime to the recovery of a cell before protocol version 4 that has a backup.
func (r Region) skipLostTime(ctx context.Context, recovery *plan, survivor ownership.ReplicaState) error {
	url := r.findNewestRetention(recovery.inventory).GetBackupUrl()
	if url == "" || recovery.descriptor.SupportsProtocol(peerpb.ProtocolV4) ||
		!r.hasContinuousTime(recovery.inventory, survivor, recovery.summary) {
		return nil
	}
	backupEnd, isKnown := r.readBackupEndTime(ctx, url, survivor)
	if !isKnown {
		return nil // A recovery must work without the store.
	}
	return cell.SkipLostTime(&recovery.effects, recovery.source.State, backupEnd, r.WallClock())
}

func (r Region) readBackupEndTime(
	ctx context.Context, url string, survivor ownership.ReplicaState,
) (_ cell.EntryTime, isKnown bool) {
	stored, err := backup.OpenRegion(url, r.Map.RegionID())
	if err != nil {
		return cell.EntryTime{}, false
	}
	defer stored.Close()
	ctx, cancel := context.WithTimeout(ctx, lastEntryTimeout)
	defer cancel()
	end, err := stored.ReadLastEntryTime(ctx, survivor.Cell, uint64(survivor.Incarnation))
	return end, err == nil
}

// skipTimeSinceBackup applies cell.SkipLostTime to the restore of a cell before protocol version 4.
func (r Region) skipTimeSinceBackup(restart *Restart, source *backup.PastState) error {
	if !restart.inventory.isBackupV3 || !r.hasContinuousTime(restart.inventory, source.Ownership, restart.Summary) {
		return nil
	}
	survivor, err := kv.ReadKeyspaces(source, cell.OwnershipKeyspaces)
	if err != nil {
		return err
	}
	return cell.SkipLostTime(&restart.Effects, survivor, cell.EntryTime{}, r.WallClock())
}
