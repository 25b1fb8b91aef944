package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/redact"
	"github.com/vokara/cellindex/internal/cell"
)

// A region that stops withholding the garbage of a backup retires that backup first, because
// a restore of the whole region can ask only the store. Each blob holds RetentionSettings.
const (
	activationsDirectory = "activations"
	retirementsDirectory = "retirements"
)

// ErrRetired is wrapped by the error for a state whose garbage was released.
var ErrRetired = errors.New("can reference freed locations")

// ListSources returns the backups whose locations a restored region with settings still shares, oldest first.
func ListSources(settings *cellindexv1.RetentionSettings) []*cellindexv1.SourceBackup {
	if settings.GetSourceBackupUrl() == "" {
		return nil
	}
	last := &cellindexv1.SourceBackup{
		RegionId: settings.SourceRegionId, Url: settings.SourceBackupUrl, CopyTime: settings.SourceCopyTime,
	}
	return append(slices.Clone(settings.EarlierSources), last)
}

// revisionName is a revision of the RetentionSettings.
type revisionName uint64

func (n revisionName) String() string { return fmt.Sprintf("%020d", uint64(n)) }

func parseRevisionName(text string) (revisionName, error) {
	revision, err := strconv.ParseUint(text, 10, 64)
	return revisionName(revision), err
}

// RecordActivation states that the backup is in use from the revision of settings on.
func (r *Region) RecordActivation(ctx context.Context, settings *cellindexv1.RetentionSettings) error {
	return r.writeRevision(ctx, activationsDirectory, settings, "")
}

// RecordRetirement states that the settings of the region retiringRegionID release the garbage of the backup.
func (r *Region) RecordRetirement(
	ctx context.Context, settings *cellindexv1.RetentionSettings, retiringRegionID string,
) error {
	return r.writeRevision(ctx, retirementsDirectory, settings, retiringRegionID)
}

// writeRevision raises settings.Revision above any higher one in the store. A failed update or
// another region can have left that, and it would prevail.
func (r *Region) writeRevision(
	ctx context.Context, kind string, settings *cellindexv1.RetentionSettings, retiringRegionID string,
) error {
	activation, retirement, err := r.findNewestRevisions(ctx)
	if err != nil {
		return err
	}
	if newest := uint64(max(activation, retirement)); newest > settings.Revision {
		cell.SetRevision(settings, newest+1)
	}
	record := RedactSettings(settings)
	record.RetiringRegionId = retiringRegionID
	return r.Root.openSubdirectory(kind).writeMirrored(ctx, revisionName(settings.Revision), record)
}

// findNewestRevision returns 0 if the directory kind is empty.
func (r *Region) findNewestRevision(ctx context.Context, kind string) (revisionName, error) {
	names, err := listMirroredNames(ctx, r.Root.openSubdirectory(kind), parseRevisionName)
	if len(names) == 0 {
		return 0, err
	}
	return names[len(names)-1], err
}

func (r *Region) findNewestRevisions(ctx context.Context) (activation, retirement revisionName, _ error) {
	retirement, retirementErr := r.findNewestRevision(ctx, retirementsDirectory)
	activation, activationErr := r.findNewestRevision(ctx, activationsDirectory)
	return activation, retirement, errors.Join(retirementErr, activationErr)
}

// ErrInactive is the error of CheckActive for a backup that cells write although it is retired.
var ErrInactive = errors.New("the backup is marked as retired, by a command that then failed or by another region; " +
	"repeat that command, or run 'cellindex backup enable URL' if no other region has collected garbage")

// CheckActive fails if a restore of the region would refuse the states that cells with settings write.
func (r *Region) CheckActive(ctx context.Context, settings *cellindexv1.RetentionSettings) error {
	activation, retirement, err := r.findNewestRevisions(ctx)
	if err == nil && min(activation, revisionName(settings.Revision)) < retirement {
		return ErrInactive
	}
	return err
}

// FindFirstRestorableRevision returns the lowest revision of the settings that a restored state of a
// cell may have. It returns an error that wraps ErrRetired if no state may be restored.
func (r *Region) FindFirstRestorableRevision(ctx context.Context) (uint64, error) {
	activation, retirement, err := r.findNewestRevisions(ctx)
	if err != nil {
		return 0, err
	}
	// The revisions are equal after a change between two URLs of one store.
	if activation < retirement {
		return 0, r.newRetirementError()
	}
	return uint64(retirement), nil
}

func (r *Region) newRetirementError() error {
	return fmt.Errorf("region %s has retired its backup at %s, which %w", r.id, redact.URL(r.url), ErrRetired)
}
