package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/redact"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/locationcheck"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/storage/blob"
)

func newConfirmationRefusal(current, proposed *cellindexv1.RetentionSettings, losses []string) error {
	plan := &cellindexv1.RetentionPlan{
		Current: backup.RedactSettings(current), Proposed: backup.RedactSettings(proposed), Losses: losses,
	}
	refusal := grpcstatus.New(codes.FailedPrecondition, "it removes protection, and requires --confirm")
	refusal, err := refusal.WithDetails(plan)
	if err != nil {
		return err
	}
	return refusal.Err()
}

// retireBackups marks each backup whose garbage current withholds and proposed does not.
func (r *region) retireBackups(ctx context.Context, current, proposed *cellindexv1.RetentionSettings) (err error) {
	switch disabledURL := current.DisabledBackupUrl; {
	case current.BackupUrl == "" && proposed.BackupUrl != "" && disabledURL != "":
		if !blob.IsSameURL(disabledURL, proposed.BackupUrl) {
			err = r.retireDisabledBackup(ctx, disabledURL, proposed)
		}
	case current.BackupUrl == "" || proposed.BackupUrl == current.BackupUrl:
	case r.hasDivergedBackup():
		err = errors.New("the backup cannot be marked as retired, because another copy of the region writes it")
	default:
		err = r.retireBackup(ctx, current.BackupUrl, r.routingMap.RegionID(), proposed)
	}
	if len(cell.ListUnretiredURLs(proposed)) == 0 {
		err = errors.Join(err, r.retireReplacedBackups(ctx, current, proposed))
	}
	if current.SourceBackupUrl != proposed.SourceBackupUrl {
		for _, source := range backup.ListSources(current) {
			err = errors.Join(err, r.retireBackup(ctx, source.Url, source.RegionId, proposed))
		}
	}
	return err
}

// retireReplacedBackups marks each backup that current has replaced without a retirement, unless proposed uses it.
func (r *region) retireReplacedBackups(
	ctx context.Context, current, proposed *cellindexv1.RetentionSettings,
) (err error) {
	for _, url := range cell.ListUnretiredURLs(current) {
		if !blob.IsSameURL(url, proposed.BackupUrl) {
			err = errors.Join(err, r.retireBackup(ctx, url, r.routingMap.RegionID(), proposed))
		}
	}
	return err
}

// releaseReplacedBackups retires the backups that a merge of settings has replaced, and then releases their garbage.
func (s BackupService) releaseReplacedBackups(ctx context.Context) error {
	r, err := s.observeRegion(ctx)
	if err != nil {
		return err
	}
	previous := r.describeRetention()
	if len(cell.ListUnretiredURLs(previous)) == 0 {
		return nil
	}
	first, cellErr := r.findFirstServingCell()
	settings, err := backup.UpdateSettings(previous, &cellindexv1.UpdateRetentionRequest{}, s.WallClock())
	if err := errors.Join(cellErr, err); err != nil {
		return err
	}
	cell.MarkBackupsRetired(settings)
	if err := r.retireReplacedBackups(ctx, previous, settings); err != nil {
		return fmt.Errorf("all garbage is withheld, because a concurrent command has replaced a backup, and %w; "+
			"repair the store, or run 'cellindex garbage resume --abandon-store' and never restore from it", err)
	}
	_, err = r.publishRetention(ctx, first, previous, settings)
	return err
}

// checkPromotion refuses to resume the garbage of a restored region whose sources may have freed its locations.
// That would free them a second time, and retire the only backup without such locations.
func (r *region) checkPromotion(
	ctx context.Context, current, proposed *cellindexv1.RetentionSettings, request locationcheck.Acceptance,
) error {
	if current.SourceBackupUrl == proposed.SourceBackupUrl {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sourceCheckTimeout)
	defer cancel()
	verdict := backup.CheckSources(ctx, backup.ListSources(current), r.routingMap.RegionID())
	if err := verdict.CheckAccepted(request); err != nil {
		return newRefusal(err.Error()+", or restore the region again from its source's backup", nil)
	}
	return nil
}

// retireBackup also retires each backup that has replaced the one at url, unless settings use it. Both sides of a
// partition can replace one backup. Each writes before it reads, so at least one of them finds the other's.
// It continues after an error, which --abandon-store ignores.
func (r *region) retireBackup(
	ctx context.Context, url, regionID string, settings *cellindexv1.RetentionSettings,
) (joined error) {
	for urls, index := []string{url}, 0; index < len(urls); index++ {
		if slices.Contains(urls[:index], urls[index]) {
			continue
		}
		successors, err := r.recordRetirement(ctx, urls[index], regionID, settings)
		joined, urls = errors.Join(joined, err), append(urls, successors...)
	}
	return joined
}

// recordRetirement returns the listSuccessorURLs of the backup at url, even if its store refuses the record.
func (r *region) recordRetirement(
	ctx context.Context, url, regionID string, settings *cellindexv1.RetentionSettings,
) (successors []string, err error) {
	if regionID == r.routingMap.RegionID() && url != r.findRetention().GetBackupUrl() {
		err = updateStore(ctx, url, regionID, r.checkNotSuperseded)
	}
	if err == nil {
		err = updateStore(ctx, url, regionID, func(ctx context.Context, stored *backup.Region) error {
			return stored.RecordRetirement(ctx, settings, r.routingMap.RegionID())
		})
	}
	// A discarded leader must not retire the backups of its successor, and a second timeout would add nothing.
	if !errors.Is(err, backup.ErrSuperseded) && !errors.Is(err, context.DeadlineExceeded) {
		var listErr error
		successors, listErr = r.listSuccessorURLs(ctx, url, regionID, settings)
		err = cmp.Or(err, listErr)
	}
	if err != nil {
		err = fmt.Errorf("the backup at %s cannot be marked as retired: %w", redact.URL(url), err)
	}
	return successors, err
}

// retireDisabledBackup names the new URL of settings in the backup at url, where another side of a partition
// finds it. That backup is retired, and may have been deleted, so a failure of its store is not an error.
// isReplacementRecorded then finds the record missing.
func (r *region) retireDisabledBackup(ctx context.Context, url string, settings *cellindexv1.RetentionSettings) error {
	successors, err := r.recordRetirement(ctx, url, r.routingMap.RegionID(), settings)
	if !errors.Is(err, backup.ErrSuperseded) && !errors.Is(err, errUnknownOwner) {
		err = nil
	}
	return errors.Join(err, r.retireSuccessors(ctx, successors, settings))
}

func (r *region) retireSuccessors(
	ctx context.Context, urls []string, settings *cellindexv1.RetentionSettings,
) (joined error) {
	for _, url := range urls {
		joined = errors.Join(joined, r.retireBackup(ctx, url, r.routingMap.RegionID(), settings))
	}
	return joined
}

var errUnknownOwner = errors.New("a retirement names a backup that can belong to this region or to a promoted copy")

// listSuccessorURLs is backup.Region.ListSuccessors without the backup that settings use, and those of other regions.
func (r *region) listSuccessorURLs(
	ctx context.Context, url, regionID string, settings *cellindexv1.RetentionSettings,
) (urls []string, _ error) {
	var successors []backup.Successor
	err := updateStore(ctx, url, regionID, func(ctx context.Context, stored *backup.Region) (err error) {
		successors, err = stored.ListSuccessors(ctx)
		return err
	})
	for _, next := range successors {
		if regionID == r.routingMap.RegionID() && blob.IsSameURL(next.URL, redact.URL(settings.BackupUrl)) {
			continue
		}
		isOwn := true
		readOwner := func(ctx context.Context, stored *backup.Region) (err error) {
			isOwn, err = stored.IsInitialized(ctx)
			return err
		}
		if next.IsAmbiguous {
			if readErr := updateStore(ctx, next.URL, regionID, readOwner); readErr != nil {
				err = errors.Join(err, fmt.Errorf("%w: %s is unreadable: %w", errUnknownOwner, next.URL, readErr))
				continue
			}
		}
		if isOwn {
			urls = append(urls, next.URL)
		}
	}
	return urls, err
}

// checkNotSuperseded fails if stored shows that a recovery has discarded the leader of a cell. That leader would
// fill a new backup with locations that its successor can already have freed.
func (r *region) checkNotSuperseded(ctx context.Context, stored *backup.Region) error {
	checkCell := func(ctx context.Context, _ int, observed *status.CellView) error {
		if observed.Leader == nil {
			return nil
		}
		return stored.CheckNotSuperseded(ctx, observed.ID, observed.Leader.Incarnation)
	}
	return concurrent.ForEach(ctx, maxConcurrentCellCalls, r.cells, checkCell)
}

// updateStore gives update at most storeCheckTimeout.
func updateStore(ctx context.Context, url, regionID string, update func(context.Context, *backup.Region) error) error {
	stored, err := backup.OpenRegion(url, regionID)
	if err != nil {
		return err
	}
	defer stored.Close()
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	return update(ctx, stored)
}
