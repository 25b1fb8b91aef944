package backup

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const maxConcurrentMarkListings = 32

// checkReleasedGarbage fails if a cell of r has released garbage that is newer than copyTime, at which
// another region copied r's state. An absent copyTime precedes every release.
func (r *Region) checkReleasedGarbage(ctx context.Context, copyTime *timestamppb.Timestamp) error {
	routingMap, err := r.ReadNewestMap(ctx)
	if err != nil {
		return err
	}
	ids, err := listParsedNames(ctx, r.root, "", routing.ParseCellID)
	if err != nil {
		return err
	}
	for _, listed := range routingMap.DataCells() {
		ids = append(ids, listed.ID)
	}
	slices.Sort(ids)
	checkCell := func(ctx context.Context, _ int, id routing.CellID) error {
		marks, err := r.openCell(id).listMarks(ctx)
		if err == nil && len(marks) == 0 && routingMap.CellNodes(id) != nil {
			return fmt.Errorf("%v has no record of its released garbage", id)
		}
		for _, m := range marks {
			if m.releasedTime > newWallTime(copyTime.AsTime()) {
				return fmt.Errorf("region %s has released the garbage of %v until %s, so a copy of an earlier state %w",
					r.id, id, formatTime(m.releasedTime.toTime()), ErrRetired)
			}
		}
		return err
	}
	return concurrent.ForEach(ctx, maxConcurrentMarkListings, slices.Compact(ids), checkCell)
}
