package backup

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const maxConcurrentMarkListings = 32

// checkReleasedGarbage fails if a cell of r has released garbage that is newer than copyTime, at which
// another region copied r's state. An absent copyTime precedes every release.
func (r *Region) checkReleasedGarbage(ctx context.Context, copyTime *timestamppb.Timestamp) error {
	ids, err := listParsedNames(ctx, r.root, "", routing.ParseCellID)
	if err != nil {
		return err
	}
	checkCell := func(ctx context.Context, _ int, id routing.CellID) error {
		marks, err := r.openCell(id).listMarks(ctx)
		for _, m := range marks {
			if m.releasedTime > newWallTime(copyTime.AsTime()) {
				return fmt.Errorf("region %s has released the garbage of %v until %s, so a copy of an earlier state %w",
					r.id, id, formatTime(m.releasedTime.toTime()), ErrRetired)
			}
		}
		return err
	}
	return concurrent.ForEach(ctx, maxConcurrentMarkListings, ids, checkCell)
}
