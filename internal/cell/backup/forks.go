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

// WriteFork records that two copies of the cell have run.
func (b CellBackup) WriteFork(ctx context.Context) error {
	if err := b.forks.WriteEmptyBlob(ctx, b.Cell.String()); err != nil {
		return err
	}
	return b.forks.openMirror().WriteEmptyBlob(ctx, b.Cell.String())
}

func (b CellBackup) listForkedCells(ctx context.Context) ([]routing.CellID, error) {
	return listMirroredNames(ctx, b.forks, routing.ParseCellID)
}

// CheckNotForked refuses to read the backup of another cell, which the other copy of that cell may have written.
func (b CellBackup) CheckNotForked(ctx context.Context) error {
	forked, err := b.listForkedCells(ctx)
	if slices.Contains(forked, b.Cell) {
		return fmt.Errorf("the backup of %v is %w: two copies of that cell have run", b.Cell, ErrNotRestorable)
	}
	return err
}

// FindForkLoss returns nil unless two copies of some cell have had a claim to the backup.
func (r *Region) FindForkLoss(ctx context.Context) (*Loss, error) {
	forked, err := r.OpenCell(routing.ControlCell).listForkedCells(ctx)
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
	forks := r.Root.openSubdirectory(forksDirectory)
	if err := forks.openMirror().deleteBlobsBefore(ctx, afterEveryName); err != nil {
		return err
	}
	return forks.deleteBlobsBefore(ctx, afterEveryName)
}
