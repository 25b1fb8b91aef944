package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const maxConcurrentMarkListings = 32

// checkNotRetiredSince fails if r is retired, or has been since copyTime: no mark records the garbage of that period.
// It ignores the retirements by pausedRegionID.
func (r *Region) checkNotRetiredSince(
	ctx context.Context, copyTime *timestamppb.Timestamp, pausedRegionID string,
) error {
	records := r.Root.openSubdirectory(retirementsDirectory)
	retirements, retirementsErr := listMirroredNames(ctx, records, parseRevisionName)
	activations, err := listMirroredNames(ctx, r.Root.openSubdirectory(activationsDirectory), parseRevisionName)
	if err := errors.Join(retirementsErr, err); err != nil {
		return err
	}
	// A revision is at least the Unix time of its update in microseconds.
	copyRevision := revisionName(copyTime.AsTime().UnixMicro())
	for _, retirement := range retirements {
		// The revisions are equal after a change between two URLs of one store.
		nextIndex, isSameStore := slices.BinarySearch(activations, retirement)
		if isSameStore || (nextIndex < len(activations) && retirement < copyRevision) {
			continue
		}
		var record cellindexv1.RetentionSettings
		err := records.readMessage(ctx, retirement.String(), &record)
		if err != nil || pausedRegionID == "" || record.RetiringRegionId != pausedRegionID {
			return r.newRetirementError()
		}
	}
	return nil
}

// FindCopyTime returns the RetentionSettings.SourceCopyTime of a region that starts from ends, or nil if every
// cell is lost. Idle cells end at different times, so without a loss it includes what their marks have released.
func FindCopyTime(ends []End) *timestamppb.Timestamp {
	hasLoss := slices.ContainsFunc(ends, func(end End) bool { return end.Loss != nil })
	earliestEnd, releasedTime := findEarliestCopyTime(ends...), WallTime(0)
	for _, end := range ends {
		if end.Point != nil {
			earliestEnd = min(earliestEnd, NewWallTime(end.Time))
			releasedTime = max(releasedTime, end.mark.ReleasedTime)
		}
	}
	switch {
	case earliestEnd == EndOfTime:
		return nil
	case hasLoss:
		return timestamppb.New(earliestEnd.ToTime())
	default:
		return timestamppb.New(max(earliestEnd, releasedTime).ToTime())
	}
}

// checkReleasedGarbage fails if a cell of r has released garbage that is newer than copyTime, at which
// another region copied r's state. An absent copyTime precedes every release.
func (r *Region) checkReleasedGarbage(ctx context.Context, copyTime *timestamppb.Timestamp) error {
	routingMap, err := r.ReadNewestMap(ctx)
	if err != nil {
		return err
	}
	ids, err := listParsedNames(ctx, r.Root, "", routing.ParseCellID)
	if err != nil {
		return err
	}
	for _, listed := range routingMap.DataCells() {
		ids = append(ids, listed.ID)
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	// A missing record must not end the search, because a release needs the stronger flag.
	missingRecords := make([]error, len(ids))
	checkCell := func(ctx context.Context, i int, id routing.CellID) error {
		marks, err := r.OpenCell(id).ListMarks(ctx)
		if missingRecords[i] = err; err == nil && len(marks) == 0 && routingMap.CellNodes(id) != nil {
			missingRecords[i] = fmt.Errorf("%v has no record of its released garbage", id)
		}
		for _, m := range marks {
			if m.ReleasedTime > NewWallTime(copyTime.AsTime()) {
				return fmt.Errorf("region %s has released the garbage of %v until %s, so a copy of an earlier state %w",
					r.id, id, FormatTime(m.ReleasedTime.ToTime()), ErrRetired)
			}
		}
		return nil
	}
	err = concurrent.ForEach(ctx, maxConcurrentMarkListings, ids, checkCell)
	return cmp.Or(err, cmp.Or(missingRecords...))
}
