package upload

import (
	"context"
	"fmt"

	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
)

// storePendingHolds returns nil once the store has every hold of the cell.
func (t *Term) storePendingHolds(ctx context.Context, b backup.CellBackup) error {
	pending, err := t.Leader.Retention.ReadPendingHolds()
	for name, request := range pending {
		if err := b.Holds.WriteMessage(ctx, name, request); err != nil {
			return fmt.Errorf("%w; %w", err, b.NewUnfinishedRestoreError(request))
		}
		if err := t.Leader.Retention.SetPendingHold(ctx, name, nil); err != nil {
			return err
		}
	}
	return err
}

// storeRecoveredHolds precedes the first snapshot of an incarnation. Its recovery can have lost the last
// steps of a restore whose hold was deleted.
func (t *Term) storeRecoveredHolds(ctx context.Context, b backup.CellBackup) error {
	if t.GetIncarnation() == cell.FirstIncarnation {
		return nil
	}
	view := t.Store.NewBackgroundView()
	enableTime := t.Leader.Retention.Settings().GetBackupEnableTime().AsTime()
	restores, err := index.ListUnfinishedRestores(ctx, view, enableTime)
	view.Close()
	for i := 0; err == nil && i < len(restores); i++ {
		name := backup.HoldName{TargetTime: backup.NewWallTime(restores[i].TargetTime), Key: restores[i].Key}
		err = b.Holds.WriteMessage(ctx, name.String(), backup.DescribeRestore(restores[i]))
		t.ReportRequests.AddRequest()
	}
	return err
}

// ReleaseHolds deletes the holds of the cell's buckets that no unfinished restore needs. The caller has RestoreSlot.
func (t *Term) ReleaseHolds(ctx context.Context, b backup.CellBackup) error {
	pending, err := t.Leader.Retention.ReadPendingHolds()
	if err != nil {
		return err
	}
	for text := range pending {
		name, err := backup.ParseHoldName(text)
		if err == nil {
			err = t.releaseHold(ctx, name, func() error { return t.Leader.Retention.SetPendingHold(ctx, text, nil) })
		}
		if err != nil {
			return err
		}
	}
	holds, err := b.ListHolds(ctx)
	for i := 0; err == nil && i < len(holds); i++ {
		err = t.releaseHold(ctx, holds[i], func() error { return b.Holds.DeleteBlob(ctx, holds[i].String()) })
	}
	return err
}

// releaseHold calls deleteHold if the cell owns the bucket of hold, and its restore has finished or never can.
func (t *Term) releaseHold(ctx context.Context, hold backup.HoldName, deleteHold func() error) error {
	state, err := t.Leader.Confirm(ctx)
	if err != nil || state.FindOwned(hold.Key.Start()) == nil {
		return err
	}
	targetTime := hold.TargetTime.ToTime()
	isPending, err := t.Leader.Restorer.IsPending(hold.Key, targetTime)
	if err != nil || (isPending && !targetTime.Before(t.Leader.Retention.Settings().BackupEnableTime.AsTime())) {
		return err
	}
	return deleteHold()
}
