package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

// ReadLastEntryTime returns the time of the last entry in the backup of a cell, or zero if that precedes incarnation.
// It fails if the backup has a later incarnation, or entries that its log does not reach.
func (r *Region) ReadLastEntryTime(
	ctx context.Context, id routing.CellID, incarnation uint64,
) (_ cell.EntryTime, err error) {
	defer containPanic(&err)
	newest, err := r.openCell(id).findLastChain(ctx)
	switch {
	case err != nil:
		return cell.EntryTime{}, err
	case newest.isBroken():
		return cell.EntryTime{}, newest.describeBreak()
	case newest.snapshot.incarnation > incarnation:
		return cell.EntryTime{}, fmt.Errorf("the backup of %v ends in incarnation %d, expected at most %d",
			id, newest.snapshot.incarnation, incarnation)
	case newest.snapshot.incarnation < incarnation:
		return cell.EntryTime{}, nil
	}
	for _, name := range slices.Backward(newest.segments) {
		var last segment
		if err := newest.readSegment(ctx, name, &last.BackupSegment); err != nil {
			return cell.EntryTime{}, err
		}
		if err := last.findLastTime(); err != nil || !last.lastTime.Wall.IsZero() {
			return last.lastTime, err
		}
	}
	return cell.EntryTime{}, fmt.Errorf("the log after the last snapshot of %v has no entry with a time", id)
}
