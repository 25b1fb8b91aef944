package bucketrestore

import (
	"context"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// measureError is 0 for a step at which the state is that of instant. If isEntryTime, an entry has exactly that time.
func measureError(step backup.ClockStep, instant time.Time, isEntryTime bool) time.Duration {
	if isEntryTime {
		return instant.Sub(step.From.Wall)
	}
	return step.MeasureSkip(instant)
}

// stepSearch finds the step that passes instant with the smallest error.
type stepSearch struct {
	instant     time.Time
	isEntryTime bool
	// maxCellTime is when a correct clock has passed instant at the latest.
	maxCellTime time.Duration

	step backup.ClockStep
	// chain ends with the first entry of step.
	chain backup.Chain
}

func (s *stepSearch) measureError(step backup.ClockStep) time.Duration {
	return measureError(step, s.instant, s.isEntryTime)
}

// scanChain returns the time of the last entry of c, and whether no later entry matters.
func (s *stepSearch) scanChain(ctx context.Context, c backup.Chain) (last cell.EntryTime, isComplete bool, _ error) {
	err := c.ScanEntries(ctx, func(entry backup.Position, effects kv.Batch) error {
		logged, err := cell.ParseEntryTime(effects)
		if err != nil || logged.Wall.IsZero() {
			return err
		}
		step := backup.ClockStep{From: last, To: logged}
		passesInstant := !last.Wall.After(s.instant) && step.EndsAfter(backup.NewWallTime(s.instant))
		if passesInstant && s.measureError(step) < s.measureError(s.step) {
			s.step, s.chain = step, c
			s.chain.LastIndex = entry.Index - 1
		}
		last = logged
		isComplete = s.measureError(s.step) == 0 || (logged.Cell > s.maxCellTime && logged.Wall.After(s.instant))
		if isComplete {
			return kv.ErrStopScan
		}
		return nil
	})
	return last, isComplete, err
}

// findCloserStep follows a replay of source that ended at first, where the clock jumped across instant.
// The clock can have shown instant after its correction, or before it went back to the snapshot of source.
func (a restoreAttempt) findCloserStep(
	ctx context.Context, source backup.Chain, first backup.ClockStep, instant time.Time,
) (_ stepSearch, found bool, _ error) {
	maxCellTime := first.From.Cell + instant.Sub(first.From.Wall) + backup.MaxClockSkew
	search := stepSearch{instant: instant, isEntryTime: a.readsBaseline, maxCellTime: maxCellTime, step: first}
	if err := search.scanEarlierInterval(ctx, source); err != nil {
		return search, false, err
	}
	appliedIndex, _ := a.Store.Applied()
	isOwnLog := a.isOwnCell(source.Cell) && source.Snapshot.Incarnation == a.GetIncarnation()
	for startTime := time.Now(); ; a.UploadRequests.AddRequest() {
		later, err := source.FollowLog(ctx, source.Snapshot)
		if err != nil {
			return search, false, err
		}
		last, isComplete, err := search.scanChain(ctx, later)
		isUploading := isOwnLog && !later.IsBroken() && later.LastIndex < appliedIndex
		if err != nil || isComplete || (!isUploading && last.Wall.After(instant)) {
			return search, search.step != first, err
		}
		if time.Since(startTime) > a.getMaxUploadDelay() {
			return search, false, newMissingLogError(instant, source.Cell, last.Wall)
		}
		if !concurrent.Sleep(ctx, shippingPollInterval) {
			return search, false, ctx.Err()
		}
	}
}

// scanEarlierInterval scans the log that passed instant before the clock went back to the snapshot of source.
// FindChain has preferred that log already if the clock stayed more than MaxClockSkew before instant.
func (s *stepSearch) scanEarlierInterval(ctx context.Context, source backup.Chain) error {
	snapshots, err := source.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	instant := backup.NewWallTime(s.instant)
	for _, earlier := range slices.Backward(backup.ListIntervals(snapshots)) {
		start := earlier.Start
		if start.Incarnation != source.Snapshot.Incarnation || start.Index >= source.Snapshot.Index ||
			start.Time > instant {
			continue
		}
		switch found, err := source.FollowInterval(ctx, earlier); {
		case err != nil:
			return err
		case found.LastTime > instant || s.isEntryTime:
			_, _, err = s.scanChain(ctx, found)
			return err
		case start.Time < source.Snapshot.Time-backup.WallTime(backup.MaxSnapshotAge):
			return nil
		}
	}
	return nil
}
