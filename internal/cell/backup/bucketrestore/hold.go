package bucketrestore

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
)

// recordHold precedes the first step. A full or read-only store prevents no restore from the cell's own backup:
// the hold is then pending in the cell's state, and the cell expires nothing and hands no span off.
func (a restoreAttempt) recordHold(
	ctx context.Context, b backup.CellBackup, restore *index.BucketRestore, needsStoredHold bool,
) error {
	name := backup.HoldName{TargetTime: backup.NewWallTime(restore.TargetTime), Key: restore.Key}
	request := &cellindexv1.RestoreBucketRequest{Time: timestamppb.New(restore.TargetTime)}
	request.Account, request.Bucket = restore.GetBucketName()
	switch err := b.Holds.WriteMessage(ctx, name.String(), request); {
	case err == nil:
		return nil
	case needsStoredHold:
		return fmt.Errorf("%s is %w until the backup store accepts a write, which keeps the bucket's earlier cell "+
			"from expiring that state during the restore: %w",
			backup.FormatTime(restore.TargetTime), backup.ErrNotRestorable, err)
	default:
		return a.Leader.Retention.SetPendingHold(ctx, name.String(), request)
	}
}
