package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const maxConcurrentCells = 128

// End is the last state that the backup of a cell can restore.
type End struct {
	// Point is nil if the cell has no intact snapshot.
	Point *peerpb.RestorePoint
	// Loss is nil if the backup has no later entry, or if the cell is new.
	Loss *Loss

	// Time is that of the last entry.
	Time time.Time

	cell routing.CellID
	// pointWithCopies is nil without AddEarlierCopy.
	pointWithCopies *peerpb.RestorePoint
	// mark merges those of marks that the last incarnation has written.
	mark  Mark
	marks []Mark
}

func (r *Region) describeEnd(c Chain) End {
	point := &peerpb.RestorePoint{
		BackupUrl:   r.url,
		RegionId:    r.id,
		CellId:      uint32(c.Cell),
		Snapshot:    c.Snapshot.String(),
		LastIndex:   c.LastIndex,
		Incarnation: c.Snapshot.Incarnation,
		WriterTerm:  c.Snapshot.Volume.Writer.Term,
	}
	if len(c.Segments) > 0 {
		point.WriterTerm = c.Segments[len(c.Segments)-1].Volume.Writer.Term
	}
	return End{
		Point: point, Loss: c.findLoss(), Time: c.getCompleteTime(), cell: c.Cell, mark: c.mark, marks: c.listedMarks,
	}
}

// describeLostCell returns the end of a cell that has no intact snapshot, for the reason cause. failed is the result
// of findLastChain, whose marks still show how long the cell has run and what it has released.
func describeLostCell(id routing.CellID, failed Chain, cause error) End {
	return End{Loss: newCellLoss(id, cause), cell: id, mark: failed.mark, marks: failed.listedMarks}
}

// getLastKnownTime returns Time, or that of the mark if more than the last segment is lost.
func (e End) getLastKnownTime() time.Time {
	if markTime := e.mark.Time.ToTime(); e.Loss != nil && !e.Loss.isLastSegment && markTime.After(e.Time) {
		return markTime
	}
	return e.Time
}

// FindEnds returns the end of each of routingMap.DataCells. It relies on listings, so staging one can
// still meet damage.
func (r *Region) FindEnds(ctx context.Context, routingMap *routing.Map) ([]End, error) {
	hasRoute := map[routing.CellID]bool{}
	for route := range routingMap.Routes() {
		hasRoute[route.Cell] = true
	}
	cells, startTime := routingMap.DataCells(), time.Now()
	ends := make([]End, len(cells))
	findEnd := func(ctx context.Context, i int, listed routing.Cell) error {
		newest, err := r.OpenCell(listed.ID).findLastChain(ctx)
		switch hasNoSnapshot := errors.Is(err, ErrNotRestorable); {
		case hasNoSnapshot && !hasRoute[listed.ID] && !slices.ContainsFunc(newest.listedMarks, Mark.provesSnapshot):
			// A new cell holds the only copy of nothing, and ownership.RecoverAll refuses any other.
		case hasNoSnapshot || errors.Is(err, ErrDamaged):
			ends[i] = describeLostCell(listed.ID, newest, err)
		case err != nil:
			return err
		default:
			ends[i] = r.describeEnd(newest)
		}
		return nil
	}
	if err := concurrent.ForEach(ctx, maxConcurrentCells, cells, findEnd); err != nil {
		return nil, err
	}
	addEarlyEndLosses(ends, peerpb.ReadSettings(routingMap.ControlBackup()).Retention, time.Since(startTime))
	return ends, nil
}

// FindEnd returns the end of one cell's backup. Like FindEnds, it relies on listings.
func (r *Region) FindEnd(ctx context.Context, id routing.CellID) (End, error) {
	newest, err := r.OpenCell(id).findLastChain(ctx)
	return r.describeEnd(newest), err
}

// FindLaterEnd returns the end of a cell's backup, and whether it is intact and has advanced since earlier.
func (r *Region) FindLaterEnd(ctx context.Context, id routing.CellID, earlier End) (_ End, hasAdvanced bool, _ error) {
	newest, err := r.OpenCell(id).findLastChain(ctx)
	if errors.Is(err, ErrNotRestorable) {
		return End{}, false, nil
	}
	isLater := newest.getEnd().IsAfter(Position{earlier.Point.GetIncarnation(), earlier.Point.GetLastIndex()})
	return r.describeEnd(newest), err == nil && isLater && !newest.IsBroken(), err
}

// toRegionTime converts a time of the leader's clock near the end, so that the ends of two cells can be compared.
func (e End) toRegionTime(leaderTime time.Time) time.Time { return leaderTime.Add(-e.mark.ClockOffset) }

// findLatestEnd returns the element of ends, which is not empty, with the highest getLastKnownTime.
func findLatestEnd(ends []End) End {
	return slices.MaxFunc(ends, func(a, b End) int {
		return a.toRegionTime(a.getLastKnownTime()).Compare(b.toRegionTime(b.getLastKnownTime()))
	})
}

// addEarlyEndLosses sets the Loss of each cell whose backup ends well before the latest of ends, as after
// failed uploads. A running region has advanced by searchDuration between the first and the last of ends.
func addEarlyEndLosses(ends []End, settings *cellindexv1.RetentionSettings, searchDuration time.Duration) {
	latest, maxSpread := findLatestEnd(ends), GetUploadInterval(settings)+MaxShippingDelay+searchDuration
	latestTime := latest.toRegionTime(latest.getLastKnownTime())
	for i := range ends {
		end := &ends[i]
		endTime := end.toRegionTime(end.Time)
		if end.Point == nil || latestTime.Sub(endTime) <= maxSpread {
			continue
		}
		if id := routing.CellID(end.Point.CellId); end.Loss == nil || end.Loss.isLastSegment {
			end.Loss = &Loss{
				Name: formatLossName(id, end.Point.LastIndex),
				Description: fmt.Sprintf("%v loses any writes after %s, where its backup ends, while %v reaches %s",
					id, FormatTime(endTime), latest.cell, FormatTime(latestTime)),
			}
		}
	}
}

// ListLosses returns what a restore of the region from ends lacks.
func (r *Region) ListLosses(ctx context.Context, ends []End) ([]*Loss, error) {
	forkLoss, forkErr := r.FindForkLoss(ctx)
	mapLoss, mapErr := r.findMapLoss(ctx, ends)
	losses := []*Loss{forkLoss, mapLoss}
	for _, end := range ends {
		if end.Loss != nil && end.pointWithCopies == nil {
			end.Loss = new(*end.Loss)
			end.Loss.Description += " (a bucket that has since moved into it can return to its state before that " +
				"move, or be lost)"
		}
		losses = append(losses, end.Loss)
	}
	return slices.DeleteFunc(losses, func(loss *Loss) bool { return loss == nil }), errors.Join(forkErr, mapErr)
}

// AvoidDamage follows a failed restore to failed. It downloads the last state of a cell until it
// has one without damage, which later searches of r find too. Without any, the result has only a Loss.
func (r *Region) AvoidDamage(
	ctx context.Context, id routing.CellID, failed *peerpb.RestorePoint,
) (_ End, hasChanged bool) {
	verified, err := r.OpenCell(id).findVerifiedChain(ctx)
	if errors.Is(err, ErrDamaged) {
		return describeLostCell(id, verified, err), true
	}
	end := r.describeEnd(verified)
	hasChanged = end.Point.Snapshot != failed.GetSnapshot() || end.Point.LastIndex < failed.GetLastIndex()
	return end, err == nil && hasChanged
}
