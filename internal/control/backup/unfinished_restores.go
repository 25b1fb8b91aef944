package backup

import (
	"context"
	"fmt"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
)

// inheritRestores lists in proposed the unfinished bucket restores whose backup it retires, so that the cells
// continue to report them without a delay. It returns a loss for each.
func (o Observation) inheritRestores(
	ctx context.Context, current, proposed *cellindexv1.RetentionSettings,
) (losses []string) {
	if current.BackupUrl == "" || proposed.BackupUrl == current.BackupUrl {
		return nil
	}
	// The holds include the running restores, and those of cells without a leader.
	var restores []*cellindexv1.RestoreBucketRequest
	readHolds := func(ctx context.Context, stored *cellbackup.Region) (err error) {
		ctx, cancel := context.WithTimeout(ctx, quickCheckTimeout)
		defer cancel()
		restores, err = stored.ReadHolds(ctx)
		return err
	}
	if err := updateStore(ctx, current.BackupUrl, o.Map.RegionID(), readHolds); err != nil {
		losses = append(losses, fmt.Sprintf("The unfinished restores cannot be listed (%q). None could be repeated, "+
			"and 'cellindex status' would name each bucket with a mix of two states.", err))
	}
	for _, observed := range o.Cells {
		restores = append(restores, observed.Leader.GetCell().GetStoppedRestores()...)
	}
	for _, restore := range restores {
		key := o.Map.Hasher().Key(restore.Account, restore.Bucket)
		if index.FindRestoreSource(proposed, key, restore.Time.AsTime()) != "" {
			continue
		}
		proposed.InheritedRestores = append(proposed.InheritedRestores, &cellindexv1.InheritedRestore{
			RoutingKey: key[:], Time: restore.Time, SourceRegionId: o.Map.RegionID(),
		})
		losses = append(losses, fmt.Sprintf("The unfinished restore of %s/%s to %s could not be repeated, "+
			"so the bucket would keep a mix of two states.",
			restore.Account, restore.Bucket, restore.Time.AsTime().Format(time.RFC3339Nano)))
	}
	return losses
}
