package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/redact"
	"github.com/vokara/cellindex/internal/cell"
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/locationcheck"
	"github.com/vokara/cellindex/internal/storage/blob"
)

func newConfirmationRefusal(current, proposed *cellindexv1.RetentionSettings, losses []string) error {
	plan := &cellindexv1.RetentionPlan{
		Current: cellbackup.RedactSettings(current), Proposed: cellbackup.RedactSettings(proposed), Losses: losses,
	}
	refusal := grpcstatus.New(codes.FailedPrecondition, "it removes protection, and requires --confirm")
	refusal, err := refusal.WithDetails(plan)
	if err != nil {
		return err
	}
	return refusal.Err()
}

// retireBackups marks each backup whose garbage current withholds and proposed does not. It continues after an
// error, which --abandon-store ignores.
func (o Observation) retireBackups(ctx context.Context, current, proposed *cellindexv1.RetentionSettings) (err error) {
	switch {
	case current.BackupUrl == "" || proposed.BackupUrl == current.BackupUrl:
	case o.HasDivergedBackup():
		err = errors.New("the backup cannot be marked as retired, because another copy of the region writes it")
	default:
		err = o.retireBackup(ctx, current.BackupUrl, o.Map.RegionID(), proposed)
	}
	for _, url := range cell.ListUnretiredURLs(current) {
		if !blob.IsSameURL(url, proposed.BackupUrl) {
			err = errors.Join(err, o.retireBackup(ctx, url, o.Map.RegionID(), proposed))
		}
	}
	if current.SourceBackupUrl != proposed.SourceBackupUrl {
		for _, source := range cellbackup.ListSources(current) {
			err = errors.Join(err, o.retireBackup(ctx, source.Url, source.RegionId, proposed))
		}
	}
	return err
}

func (o Observation) retireBackup(
	ctx context.Context, url, regionID string, settings *cellindexv1.RetentionSettings,
) error {
	err := updateStore(ctx, url, regionID, func(ctx context.Context, stored *cellbackup.Region) error {
		return stored.RecordRetirement(ctx, settings, o.Map.RegionID())
	})
	if err != nil {
		return fmt.Errorf("the backup at %s cannot be marked as retired: %w", redact.URL(url), err)
	}
	return nil
}

// checkPromotion refuses to resume the garbage of a restored region whose sources may have freed its locations.
// That would free them a second time, and retire the only backup without such locations. It adds the handovers of
// the sources to proposed.
func (o Observation) checkPromotion(
	ctx context.Context, current, proposed *cellindexv1.RetentionSettings, request locationcheck.Acceptance,
) error {
	if current.SourceBackupUrl == proposed.SourceBackupUrl {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sourceCheckTimeout)
	defer cancel()
	verdict := cellbackup.CheckSources(ctx, cellbackup.ListSources(current), o.Map.RegionID())
	if err := adoptHandovers(ctx, cellbackup.ListSources(current), proposed); err != nil &&
		verdict.Level == locationcheck.Safe {
		verdict = locationcheck.NewUnverified(err)
	}
	if err := verdict.CheckAccepted(request); err != nil {
		return newRefusal(err.Error() + ", or restore the region again from its source's backup")
	}
	return nil
}

// updateStores activates a backup last, because a refused request must leave a retired one retired.
func (o Observation) updateStores(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest, previous, settings *cellindexv1.RetentionSettings,
	now time.Time,
) error {
	const unwritableFormat = "the backup store is not writable: %v"
	// An absent backup at the current URL is more likely unmounted than deleted.
	if request.GetBackupUrl() != "" && settings.BackupUrl != previous.BackupUrl {
		initialize := func(ctx context.Context, stored *cellbackup.Region) error {
			return stored.Initialize(ctx, o.Map, now)
		}
		if err := updateStore(ctx, settings.BackupUrl, o.Map.RegionID(), initialize); err != nil {
			return grpcstatus.Errorf(codes.Unknown, unwritableFormat, err)
		}
	}
	if err := o.retireBackups(ctx, previous, settings); err != nil && !request.AbandonStore {
		return newRefusal(err.Error() + "; repair the store, or pass --abandon-store and never restore from it")
	}
	if request.GetBackupUrl() == "" {
		return nil
	}
	if err := o.activateStore(ctx, previous, settings); err != nil {
		return grpcstatus.Errorf(codes.Unknown, unwritableFormat, err)
	}
	return nil
}

func (o Observation) activateStore(ctx context.Context, previous, settings *cellindexv1.RetentionSettings) error {
	activate := func(ctx context.Context, stored *cellbackup.Region) error {
		if settings.ConfirmedRevision == settings.Revision && o.isWritingEveryBackup() {
			if err := stored.DeleteForks(ctx); err != nil {
				return err
			}
		}
		err := stored.RecordActivation(ctx, settings)
		// A shorter window makes room in a full store, and an active backup needs no further record.
		isShorter := settings.RestoreWindow.AsDuration() < previous.RestoreWindow.AsDuration()
		if err != nil && isShorter && settings.BackupUrl == previous.BackupUrl {
			return stored.CheckActive(ctx, settings)
		}
		return err
	}
	return updateStore(ctx, settings.BackupUrl, o.Map.RegionID(), activate)
}

// updateStore gives update at most storeCheckTimeout.
func updateStore(
	ctx context.Context, url, regionID string, update func(context.Context, *cellbackup.Region) error,
) error {
	stored, err := cellbackup.OpenRegion(url, regionID)
	if err != nil {
		return err
	}
	defer stored.Close()
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	return update(ctx, stored)
}
