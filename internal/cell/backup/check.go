package backup

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A leader checks its backup checksPerWindow times in a restore window, within these bounds.
	minCheckInterval = time.Second
	maxCheckInterval = 40 * time.Second
	checksPerWindow  = 60
	// maxIntervalsPerCheck keeps the requests of the checks below those of the uploads.
	maxIntervalsPerCheck = 3
)

// checker compares listings of the store with what its leader has written. Each check covers the
// newest snapshot and its log, and continues a rotation through the earlier intervals.
type checker struct {
	shipper *shipper
	// damageBySnapshot holds the result of the last check of each interval, by its start.
	damageBySnapshot map[snapshotName]error
	// rotationIndex is that of the interval that the rotation checked last.
	rotationIndex int
}

func newChecker(s *shipper) *checker {
	return &checker{shipper: s, damageBySnapshot: map[snapshotName]error{}}
}

// run returns once ctx ends, or once the log must be resumed from the store.
func (c *checker) run(ctx context.Context) error {
	for {
		err := c.checkBackup(ctx)
		if ctx.Err() != nil || errors.Is(err, ErrDamaged) || errors.Is(err, errDiverged) {
			return err
		}
		c.shipper.progress.updateState(func(state *progressState) { state.checkFailure = err })
		// The jitter spreads the requests of cells whose backups began together.
		interval := c.shipper.getCheckInterval()
		select {
		case <-time.After(interval - rand.N(interval/4)):
		case <-c.shipper.checkRequests:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *shipper) getCheckInterval() time.Duration {
	window := s.leader.Retention.Settings().RestoreWindow.AsDuration()
	return min(max(window/checksPerWindow, minCheckInterval), maxCheckInterval)
}

func (c *checker) checkBackup(ctx context.Context) error {
	s := c.shipper
	expected := s.progress.getState()
	if expected.snapshot == nil {
		return nil
	}
	newest, err := s.target.followLog(ctx, *expected.snapshot)
	if err != nil {
		return err
	}
	if err := s.checkWriters(ctx, newest); err != nil {
		return err
	}
	stored, err := s.target.takeInventory(ctx)
	if err != nil {
		return err
	}
	switch err := s.target.checkSnapshot(ctx, newest.snapshot, stored.files); {
	case s.progress.getState().snapshot != expected.snapshot:
		return nil // Its successor may have expired it.
	case newest.lastIndex < expected.lastIndex:
		return newest.describeBreak()
	case errors.Is(err, ErrDamaged):
		s.service.config.Logger.Warn("replacing a damaged backup snapshot", "cell", s.cell, "error", err)
		s.progress.updateState(func(state *progressState) {
			state.snapshot, state.damage, state.intactSince = nil, err, endOfTime
		})
		return nil
	case err != nil:
		return err
	}
	stored.snapshots = slices.DeleteFunc(stored.snapshots, func(name snapshotName) bool {
		return !newest.snapshot.isAfter(name.position)
	})
	stored.snapshots = append(stored.snapshots, newest.snapshot)
	return c.checkHistory(ctx, stored, getWindowStart(s.leader.Retention.Settings(), newest.lastTime))
}

// checkHistory checks some intervals before the last snapshot of stored, and publishes the latest damage.
func (c *checker) checkHistory(ctx context.Context, stored inventory, windowStart wallTime) error {
	b := c.shipper.target
	stored.snapshots = dropExpired(stored.snapshots, windowStart)
	intervals := listIntervals(stored.snapshots)
	for _, index := range c.chooseIntervals(intervals) {
		err := b.checkInterval(ctx, intervals[index], stored.files)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		if err != nil && index > 0 && c.removeIfRedundant(ctx, intervals[index-1], intervals[index], stored) {
			delete(c.damageBySnapshot, intervals[index-1].start)
			c.shipper.checkRequests.addRequest()
			return nil
		}
		c.damageBySnapshot[intervals[index].start] = err
	}
	maps.DeleteFunc(c.damageBySnapshot, func(name snapshotName, _ error) bool {
		return !slices.Contains(stored.snapshots, name)
	})
	damage, intactSince := b.checkFirstSnapshot(stored.snapshots[0], windowStart), stored.snapshots[0].time
	for _, next := range intervals {
		intactSince = min(intactSince, next.end.time) // The clock may have gone back.
		if err := c.damageBySnapshot[next.start]; err != nil {
			damage, intactSince = err, next.end.time
		}
	}
	c.shipper.progress.updateState(func(state *progressState) {
		// A later snapshot may have expired a blob during the check.
		if state.snapshot != nil && *state.snapshot == stored.snapshots[len(intervals)] {
			state.damage, state.intactSince = damage, intactSince
		}
	})
	return nil
}

// chooseIntervals returns the next indexes of the rotation, and that of the last interval if it is unchecked.
func (c *checker) chooseIntervals(intervals []interval) (indexes []int) {
	// An operator who lengthens the upload interval wants fewer requests.
	uploadInterval := getUploadInterval(c.shipper.leader.Retention.Settings())
	count := max(int(maxIntervalsPerCheck*minUploadInterval/uploadInterval), 1)
	for range min(count, len(intervals)) {
		c.rotationIndex = (c.rotationIndex + 1) % len(intervals)
		indexes = append(indexes, c.rotationIndex)
	}
	if last := len(intervals) - 1; last >= 0 && !slices.Contains(indexes, last) {
		if _, isChecked := c.damageBySnapshot[intervals[last].start]; !isChecked {
			indexes = append(indexes, last)
		}
	}
	return indexes
}

// removeIfRedundant deletes the snapshot between two intervals if a restore can replay the log across it.
func (c *checker) removeIfRedundant(ctx context.Context, previous, damaged interval, stored inventory) bool {
	b, merged := c.shipper.target, interval{previous.start, damaged.end}
	if !merged.isContinuous() {
		return false
	}
	err := b.checkInterval(ctx, merged, stored.files)
	return err == nil && b.snapshots.deleteBlob(ctx, damaged.start.String()) == nil
}
