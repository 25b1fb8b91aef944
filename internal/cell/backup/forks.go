package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// A copy with the same directory IDs cannot be told from its stopped original, so it continues the backup.
// When the original returns, it finds entries that it never had, and records that fork as an empty blob
// with the name of the cell. Either copy can be the one that records it, so the other continues to upload.
// But nothing expires, and no restore is silent, until an operator has decided.
const (
	forksDirectory = "forks"
	forkLossName   = "fork"
)

// errForked is the errDiverged of a copy that has the same incarnation, and so the same claim to the backup.
var errForked = fmt.Errorf("%w", errDiverged)

// recordFork does nothing if the directory IDs show that this is the copy.
func (s *shipper) recordFork(ctx context.Context) error {
	writers := *s.writers.Load()
	if s.isCopyOf(writers[len(writers)-1], listDirectoryIDs(s.service.describeMembers(ctx, s.term))) {
		return nil
	}
	return s.target.writeFork(ctx)
}

func (b cellBackup) writeFork(ctx context.Context) error {
	if err := b.forks.writeEmptyBlob(ctx, b.cell.String()); err != nil {
		return err
	}
	return b.forks.openMirror().writeEmptyBlob(ctx, b.cell.String())
}

func (b cellBackup) listForkedCells(ctx context.Context) ([]routing.CellID, error) {
	return listMirroredNames(ctx, b.forks, routing.ParseCellID)
}

// checkNotForked refuses to read the backup of another cell, which the other copy of that cell may have written.
func (b cellBackup) checkNotForked(ctx context.Context) error {
	forked, err := b.listForkedCells(ctx)
	if slices.Contains(forked, b.cell) {
		return fmt.Errorf("the backup of %v is %w: two copies of that cell have run", b.cell, ErrNotRestorable)
	}
	return err
}

// FindForkLoss returns nil unless two copies of some cell have had a claim to the backup.
func (r *Region) FindForkLoss(ctx context.Context) (*Loss, error) {
	forked, err := r.openCell(routing.ControlCell).listForkedCells(ctx)
	if len(forked) == 0 {
		return nil, err
	}
	description := fmt.Sprintf("two copies of the region have run, and the backup of each cell has the writes of "+
		"only one: those of the other are lost for %v", forked[0])
	if len(forked) > 1 {
		description += fmt.Sprintf(" and %d more cells", len(forked)-1)
	}
	return &Loss{Name: forkLossName, Description: description}, err
}

// CheckForks fails while FindForkLoss has a result.
func (r *Region) CheckForks(ctx context.Context) error {
	loss, err := r.FindForkLoss(ctx)
	if loss == nil {
		return err
	}
	return errors.New(loss.Description + ". Nothing expires until the region that is to keep the backup, " +
		"and reports no backup_diverged, runs 'cellindex backup enable URL --confirm'")
}

// DeleteForks gives the backup to the copy that writes it.
func (r *Region) DeleteForks(ctx context.Context) error {
	if err := r.deleteForeignStarts(ctx); err != nil {
		return err
	}
	forks := r.root.openSubdirectory(forksDirectory)
	if err := forks.openMirror().deleteBlobsBefore(ctx, afterEveryName); err != nil {
		return err
	}
	return forks.deleteBlobsBefore(ctx, afterEveryName)
}
