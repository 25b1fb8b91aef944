package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

// checkLostDeliveries refuses a time whose locations a lost incarnation may have delivered as garbage.
//
// A bucket records its deliveries, but a recovery can lose that record. The restore window then still
// protects the restore, unless the incarnation had missed a longer one.
func (a restoreAttempt) checkLostDeliveries(ctx context.Context, region *Region) error {
	instant := a.order.TargetTime
	owners, err := region.listOwnersSince(ctx, a.order.Key, newWallTime(instant))
	if err != nil {
		return err
	}
	owners = append(owners, a.cell)
	slices.Sort(owners)
	for _, id := range slices.Compact(owners) {
		source := region.openCell(id)
		snapshots, err := source.listSnapshots(ctx)
		if err != nil {
			return err
		}
		if id == a.cell { // Its incarnation may have no snapshot yet.
			current := position{incarnation: a.leader.Replica().Descriptor().Incarnation}
			snapshots = append(snapshots, snapshotName{position: current, time: endOfTime})
		}
		for _, next := range listIntervals(dropExpired(snapshots, newWallTime(instant))) {
			if next.start.incarnation >= next.end.incarnation {
				continue
			}
			if err := a.service.checkLastWindow(ctx, source, next.end.time-1, instant); err != nil {
				return err
			}
		}
		if err := source.checkLostMarks(ctx, snapshots, instant); err != nil {
			return err
		}
	}
	return nil
}

// checkLostMarks refuses an instant whose garbage an incarnation before that of the last of snapshots has released.
func (b cellBackup) checkLostMarks(ctx context.Context, snapshots []snapshotName, instant time.Time) error {
	marks, err := b.listMarks(ctx)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	for _, lost := range marks {
		if lost.incarnation < snapshots[len(snapshots)-1].incarnation && newWallTime(instant) < lost.releasedTime {
			return fmt.Errorf("%s is %w: %v had released its garbage until %s when it was lost, "+
				"so an earlier state can reference freed locations",
				formatTime(instant), ErrNotRestorable, b.cell, formatTime(lost.releasedTime.toTime()))
		}
	}
	return nil
}

// checkLastWindow refuses an instant before the restore window of the incarnation that ended before endTime.
// That is the only bound for a leader of the second release, which writes no marks.
func (r Reader) checkLastWindow(ctx context.Context, source cellBackup, endTime wallTime, instant time.Time) error {
	last, err := readAvoidingDamage(source.files, func() (*PastState, error) {
		found, err := source.findChain(ctx, endTime)
		if err != nil {
			return nil, err
		}
		return r.readState(ctx, found, endOfTime)
	})
	if err != nil {
		return err
	}
	defer last.Close()
	writes, readErr := kv.ReadKeyspaces(last, cell.OwnershipKeyspaces)
	settings, parseErr := cell.ParseSettings(writes)
	if err := errors.Join(readErr, parseErr); err != nil {
		return err
	}
	window := settings.Retention.GetRestoreWindow().AsDuration()
	if windowStart := last.Time.Add(-window); instant.Before(windowStart) {
		return fmt.Errorf("%s is %w: %v had a restore window of %v when it was lost, "+
			"so a state before %s can reference freed locations",
			formatTime(instant), ErrNotRestorable, source.cell, window, formatTime(windowStart))
	}
	return nil
}

// listOwnersSince returns the cells to which the stored routing maps assign key from instant on, with
// repetitions. It bisects the maps, because every move changes the epoch of a route.
func (r *Region) listOwnersSince(ctx context.Context, key routing.Key, instant wallTime) ([]routing.CellID, error) {
	names, err := r.listMaps(ctx)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	var owners []routing.CellID
	readRoute := func(index int) (route routing.Route) {
		var routingMap *routing.Map
		if err == nil {
			routingMap, _, err = r.readLastIntactMap(ctx, names[:index+1])
		}
		if err == nil {
			route = routingMap.Lookup(key)
			owners = append(owners, route.Cell)
		}
		return route
	}
	var bisectMaps func(firstIndex, lastIndex int, first, last routing.Route)
	bisectMaps = func(firstIndex, lastIndex int, first, last routing.Route) {
		if lastIndex-firstIndex > 1 && (first.Cell != last.Cell || first.Epoch != last.Epoch) {
			middleIndex := (firstIndex + lastIndex) / 2
			middle := readRoute(middleIndex)
			bisectMaps(firstIndex, middleIndex, first, middle)
			bisectMaps(middleIndex, lastIndex, middle, last)
		}
	}
	firstIndex, lastIndex := findMapIndex(names, instant), len(names)-1
	bisectMaps(firstIndex, lastIndex, readRoute(firstIndex), readRoute(lastIndex))
	return owners, err
}
