package recovery

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/vokara/cellindex/internal/cell/backup"
)

// PlanRestoration treats the end of a backup like a surviving replica, and is refused like a
// recreation. The initial state is source.
func (r Region) PlanRestoration(ctx context.Context, source *backup.PastState) (Restart, error) {
	restart, err := r.planWithoutReplicas(ctx, source.Ownership.Cell, source.Point)
	if err != nil {
		return Restart{}, err
	}
	restart.Summary.BackupTime, restart.Summary.AffectedBuckets = timestamppb.New(source.Time), source.Buckets
	restart.IsSuperseded = restart.inventory.isSuperseded(source.Point.GetIncarnation())
	if source.Buckets != nil && restart.IsSuperseded {
		restart.Summary.AffectedBuckets = source.Buckets.CloneVT()
		restart.Summary.AffectedBuckets.Since = nil
	}
	survivor := source.Ownership
	survivor.IsFenced = source.Point.GetIncarnation() < restart.inventory.fence.GetIncarnation()
	newest := r.findNewestRetention(restart.inventory)
	restart.fork = restart.inventory.newFork(source.Point.GetIncarnation(), source.Time, newest)
	restart.Effects, err = r.correctOwnership(ctx, survivor, restart.Summary)
	isInWindow := r.WallClock().Sub(source.Time).Abs() < newest.GetRestoreWindow().AsDuration()
	if err == nil && source.Loss != nil && !isInWindow && r.hasMovedSpan(survivor.State) {
		restart.Summary.FreedLocationRisk = "the backup ends before the restore window, and " +
			backup.ErrMovedSpan.Error()
	}
	return restart, err
}

// isSupersededByBackup reports whether the cell has lost its majority, and the backup ends after every
// copy. s has at least one copy.
func (s cellInventory) isSupersededByBackup() bool {
	return s.backupEnd != nil && !s.hasIntactMajority() &&
		!slices.ContainsFunc(s.copies, func(c replicaCopy) bool {
			return c.LastIndex > 0 && cmp.Or(
				cmp.Compare(c.Manifest.Cell.Incarnation, s.backupEnd.Incarnation),
				cmp.Compare(c.LastIndex, s.backupEnd.LastIndex)) >= 0
		})
}
