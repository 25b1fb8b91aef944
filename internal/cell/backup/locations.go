package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/locationcheck"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// A store can be rolled back, so it never proves a state safe. Its marks and retirements only show releases.

// FindRelease returns the locationcheck.Evidence.Release of the marks of e, whose Point is not nil.
// state reproduces the cell.OwnershipKeyspaces at that point.
func (e End) FindRelease(state kv.Batch) error {
	restored, err := cell.ParseLastEntryTime(state)
	if err != nil || e.Loss == nil {
		return err
	}
	for _, m := range e.marks {
		// A later incarnation can have started from a state before the restored one.
		isLaterRelease := m.Incarnation > e.Point.Incarnation && m.releasedCellTime > 0
		if isLaterRelease || m.hasReleasedAfter(e.Point.Incarnation, restored) {
			return fmt.Errorf("the state at %s is from %s, and the cell has released its garbage until %s",
				e.Loss.Name, FormatTime(e.Time), FormatTime(m.ReleasedTime.ToTime()))
		}
	}
	return nil
}

// FindReleaseAfter is FindRelease for the state of a replica of incarnation. e may be zero.
func (e End) FindReleaseAfter(incarnation uint64, state kv.Batch) error {
	last, err := cell.ParseLastEntryTime(state)
	for _, m := range e.marks {
		if err == nil && m.hasReleasedAfter(incarnation, last) {
			return fmt.Errorf("the backup shows that the cell has released its garbage until %s, after the state",
				FormatTime(m.ReleasedTime.ToTime()))
		}
	}
	return nil
}

// RestoredCell is one cell of a restore of a region.
type RestoredCell struct {
	End
	// State reproduces the cell.OwnershipKeyspaces at End.
	State kv.Batch
}

// CheckLocations returns the verdict for a restore of the region, which is never Safe, because no control cell
// takes part. earlierSources are the sources of r, if that is itself a paused copy.
func (r *Region) CheckLocations(
	ctx context.Context, cells []RestoredCell, earlierSources []*cellindexv1.SourceBackup,
) (locationcheck.Verdict, error) {
	firstRevision, err := r.FindFirstRestorableRevision(ctx)
	switch {
	case errors.Is(err, ErrRetired):
		return locationcheck.NewFreed(err), nil
	case err != nil:
		return locationcheck.Verdict{}, err
	}
	cells = slices.Clone(cells)
	oldCopyErr := cmp.Or(findOldCopy(cells), findHandedOffCopy(cells))
	for _, restored := range slices.DeleteFunc(cells, func(c RestoredCell) bool { return c.Point == nil }) {
		settings, err := cell.ParseSettings(restored.State)
		if err != nil {
			return locationcheck.Verdict{}, err
		}
		if release := restored.FindRelease(restored.State); release != nil {
			return locationcheck.NewFreed(release), nil
		}
		if settings.Retention.GetRevision() < firstRevision || settings.Retention.GetBackupUrl() == "" {
			return locationcheck.NewFreed(
				fmt.Errorf("the backup of %v ends where it was disabled", restored.getCell())), nil
		}
	}
	if oldCopyErr != nil {
		return locationcheck.NewFreed(oldCopyErr), nil
	}
	if verdict := CheckSources(ctx, earlierSources, ""); verdict.Level != locationcheck.Safe {
		return verdict, nil
	}
	return locationcheck.NewUnverified(fmt.Errorf("only region %s knows whether it has released garbage "+
		"that its backup does not record, as after a rollback of the store", r.id)), nil
}

// CheckSources returns the verdict for the locations that a restored region shares with sources. The operator has
// accepted them as unverified at the restore, so it is Safe if their backups show no release or retirement since.
// pausedRegionID, unless it is empty, is a region that has delivered no garbage, so its own retirements are from
// failed updates.
func CheckSources(
	ctx context.Context, sources []*cellindexv1.SourceBackup, pausedRegionID string,
) locationcheck.Verdict {
	verdict := locationcheck.Verdict{Level: locationcheck.Safe}
	for _, source := range sources {
		stored, err := OpenRegion(source.Url, source.RegionId)
		if err == nil {
			if err = stored.checkNotRetiredSince(ctx, source.CopyTime, pausedRegionID); err == nil {
				err = stored.checkReleasedGarbage(ctx, source.CopyTime)
			}
			stored.Close()
		}
		if errors.Is(err, ErrRetired) {
			return locationcheck.NewFreed(fmt.Errorf("the state is of a restored copy, and its source %w", err))
		} else if err != nil {
			verdict = locationcheck.NewUnverified(
				fmt.Errorf("the state is of a restored copy, whose source %s is unreadable: %w", source.RegionId, err))
		}
	}
	return verdict
}

// findOldCopy fails if a cell ends before the release of some mark, and has no mark of its own, or another cell has
// a loss. The restore can then take a span of the second from the old copy of the first.
func findOldCopy(cells []RestoredCell) error {
	var releasedTime WallTime
	var incomplete []*Loss
	for _, restored := range cells {
		for _, m := range restored.marks {
			releasedTime = max(releasedTime, m.ReleasedTime)
		}
		if restored.Loss != nil {
			incomplete = append(incomplete, restored.Loss)
		}
	}
	for _, holder := range cells {
		if copyTime := findEarliestCopyTime(holder.End); copyTime < releasedTime {
			return fmt.Errorf("a span returns to its state of %s, and garbage has been released until %s",
				FormatTime(copyTime.ToTime()), FormatTime(releasedTime.ToTime()))
		}
		if holder.Point == nil || NewWallTime(holder.Time) >= releasedTime {
			continue
		}
		isUnmarked := holder.mark.Incarnation < holder.Point.Incarnation
		if slices.ContainsFunc(incomplete, func(loss *Loss) bool { return loss != holder.Loss || isUnmarked }) {
			return fmt.Errorf("%v has a state from %s, which can be an old copy of a span whose later states are "+
				"lost, and garbage has been released until %s",
				holder.getCell(), FormatTime(holder.Time), FormatTime(releasedTime.ToTime()))
		}
	}
	return nil
}

// findHandedOffCopy fails if a cell without a snapshot has released garbage, and another cell keeps the data of a
// span that it has handed off to that cell, also in a dispute. That copy is as old as the handoff.
func findHandedOffCopy(cells []RestoredCell) error {
	hasReleased := map[routing.CellID]bool{}
	for _, lost := range cells {
		hasReleased[lost.cell] = lost.Point == nil && lost.mark.releasedCellTime > 0
	}
	isDisputed := func(dispute ownership.Dispute) bool { return dispute.HasData && hasReleased[dispute.Peer] }
	isHandedOff := func(move ownership.Outgoing) bool {
		return move.Phase == ownership.HandedOff && hasReleased[move.Destination]
	}
	for _, holder := range cells {
		state, err := cell.ParseReplicaState(holder.State, 0)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(state.Disputes, isDisputed) || slices.ContainsFunc(state.Outgoing, isHandedOff) {
			return fmt.Errorf("%v has an old copy of a span whose owner has released garbage", state.Cell)
		}
	}
	return nil
}

func (c RestoredCell) getCell() routing.CellID { return routing.CellID(c.Point.GetCellId()) }
