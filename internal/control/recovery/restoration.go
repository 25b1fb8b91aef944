package recovery

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// PlanRestoration treats the end of a backup like a surviving replica, and is refused like a
// recreation. It returns the plan, which lacks the incarnation and the voters, and the
// effects that correct the ownership of source.
func (r Region) PlanRestoration(
	ctx context.Context, source *backup.PastState,
) (*cellindexv1.CellRecoveryPlan, kv.Batch, error) {
	summary, err := r.planWithoutReplicas(ctx, source.Ownership.Cell, source.Point)
	if err != nil {
		return nil, nil, err
	}
	summary.BackupTime, summary.AffectedBuckets = timestamppb.New(source.Time), source.Buckets
	survivor := source.Ownership
	survivor.IsFenced = source.Point.GetIncarnation() < r.Fences.GetIncarnation(survivor.Cell)
	effects, err := r.correctOwnership(ctx, survivor, summary)
	return summary, effects, err
}

// isSupersededByBackup reports whether the cell has lost its majority, and the backup ends after every
// copy. s has at least one copy.
func (s cellInventory) isSupersededByBackup() bool {
	current := s.findNewestDescriptor()
	return s.backupEnd != nil && len(s.listIntactVoters(current)) <= len(current.ListVoters())/2 &&
		!slices.ContainsFunc(s.copies, func(c replicaCopy) bool {
			return c.LastIndex > 0 && cmp.Or(
				cmp.Compare(c.Manifest.Cell.Incarnation, s.backupEnd.Incarnation),
				cmp.Compare(c.LastIndex, s.backupEnd.LastIndex)) >= 0
		})
}
