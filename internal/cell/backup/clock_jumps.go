package backup

import (
	"context"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell"
)

// clockStep holds the times of two consecutive entries.
type clockStep struct {
	from, to cell.EntryTime
}

// measureSkip returns by how much the wall clock must have jumped to pass instant within s. Cell time
// is monotonic, but stands still without a leader, so an election counts as a jump too.
func (s clockStep) measureSkip(instant time.Time) time.Duration {
	return max(instant.Sub(s.from.Wall)-(s.to.Cell-s.from.Cell), 0)
}

// stepSearch finds the step that passes instant with the smallest skip.
type stepSearch struct {
	instant time.Time
	// maxCellTime is when a correct clock has passed instant at the latest.
	maxCellTime time.Duration

	step clockStep
	// chain ends with the first entry of step.
	chain chain
}

// scanChain returns the time of the last entry of c, and whether no later entry matters.
func (s *stepSearch) scanChain(ctx context.Context, c chain) (last cell.EntryTime, isComplete bool, _ error) {
	err := c.scanEntries(ctx, func(entry position, effects kv.Batch) error {
		logged, err := cell.ParseEntryTime(effects)
		if err != nil || logged.Wall.IsZero() {
			return err
		}
		step := clockStep{last, logged}
		passesInstant := !last.Wall.After(s.instant) && logged.Wall.After(s.instant)
		if passesInstant && step.measureSkip(s.instant) < s.step.measureSkip(s.instant) {
			s.step, s.chain = step, c
			s.chain.lastIndex = entry.index - 1
		}
		last = logged
		isComplete = s.step.measureSkip(s.instant) == 0 || (logged.Cell > s.maxCellTime && logged.Wall.After(s.instant))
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
	ctx context.Context, source chain, first clockStep, instant time.Time,
) (_ stepSearch, found bool, _ error) {
	maxCellTime := first.from.Cell + instant.Sub(first.from.Wall) + maxClockSkew
	search := stepSearch{instant: instant, maxCellTime: maxCellTime, step: first}
	if err := search.scanEarlierInterval(ctx, source); err != nil {
		return search, false, err
	}
	appliedIndex, _ := a.store.Applied()
	isOwnLog := a.isOwnCell(source.cell) && source.snapshot.incarnation == a.getIncarnation()
	for startTime := time.Now(); ; a.uploadRequests.addRequest() {
		later, err := source.followLog(ctx, source.snapshot)
		if err != nil {
			return search, false, err
		}
		last, isComplete, err := search.scanChain(ctx, later)
		isUploading := isOwnLog && !later.isBroken() && later.lastIndex < appliedIndex
		if err != nil || isComplete || (!isUploading && last.Wall.After(instant)) {
			return search, search.step != first, err
		}
		if time.Since(startTime) > a.getMaxUploadDelay() {
			return search, false, newMissingLogError(instant, source.cell, last.Wall)
		}
		if !concurrent.Sleep(ctx, shippingPollInterval) {
			return search, false, ctx.Err()
		}
	}
}

// scanEarlierInterval scans the log that passed instant before the clock went back to the snapshot of source.
// findChain has preferred that log already if the clock stayed more than maxClockSkew before instant.
func (s *stepSearch) scanEarlierInterval(ctx context.Context, source chain) error {
	snapshots, err := source.listSnapshots(ctx)
	if err != nil {
		return err
	}
	instant := newWallTime(s.instant)
	for _, earlier := range slices.Backward(listIntervals(snapshots)) {
		start := earlier.start
		if start.incarnation != source.snapshot.incarnation || start.index >= source.snapshot.index ||
			start.time > instant {
			continue
		}
		switch found, err := source.followInterval(ctx, earlier); {
		case err != nil:
			return err
		case found.lastTime > instant:
			_, _, err = s.scanChain(ctx, found)
			return err
		case start.time < source.snapshot.time-wallTime(maxSnapshotAge):
			return nil
		}
	}
	return nil
}
