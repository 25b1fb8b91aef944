package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	// A leader checks its backup checksPerWindow times in a restore window, within these bounds.
	minCheckInterval = time.Second
	maxCheckInterval = 40 * time.Second
	checksPerWindow  = 60
)

// checker compares listings of the store with what its leader has written. Each check covers the
// whole restore window.
type checker struct {
	shipper *shipper
	history *history
}

func newChecker(s *shipper) *checker {
	return &checker{shipper: s, history: newHistory(s.target)}
}

// run returns once ctx ends, or once the log must be resumed from the store.
func (c *checker) run(ctx context.Context) error {
	for {
		err := c.checkBackup(ctx)
		if err == nil && c.shipper.progress.getState().snapshot != nil {
			err = c.shipper.checkIncarnationStarts(ctx)
		}
		if ctx.Err() != nil || errors.Is(err, ErrDamaged) || errors.Is(err, errDiverged) {
			return err
		}
		c.shipper.progress.updateState(func(state *progressState) { state.checkFailure = err })
		// The jitter spreads the requests of cells whose backups began together.
		interval := GetCheckInterval(c.shipper.leader.Retention.Settings())
		select {
		case <-time.After(interval - rand.N(interval/4)):
		case <-c.shipper.checkRequests:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetCheckInterval returns the longest pause between two checks of a backup.
func GetCheckInterval(settings *cellindexv1.RetentionSettings) time.Duration {
	return min(max(settings.RestoreWindow.AsDuration()/checksPerWindow, minCheckInterval), maxCheckInterval)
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
	// The reported window ends before a listed segment whose mark is not written yet.
	windowEnd := min(newest.lastTime, newWallTime(expected.lastTime.Wall))
	return c.checkHistory(ctx, stored, getWindowStart(s.leader.Retention.Settings(), windowEnd))
}

// checkHistory checks the intervals before the last snapshot of stored, and publishes the latest damage.
func (c *checker) checkHistory(ctx context.Context, stored inventory, windowStart wallTime) error {
	stored.snapshots = dropExpired(stored.snapshots, windowStart)
	if err := c.history.checkIntervals(ctx, stored); err != nil {
		return err
	}
	if c.history.hasUnreadSegments {
		c.shipper.checkRequests.addRequest()
	}
	if c.history.removeRedundantSnapshot(ctx, stored) {
		c.shipper.checkRequests.addRequest()
		return nil
	}
	intactSince, damage := c.history.findLatestDamage(stored.snapshots, windowStart)
	c.shipper.progress.updateState(func(state *progressState) {
		// A later snapshot may have expired a blob during the check.
		if state.snapshot != nil && *state.snapshot == stored.snapshots[len(stored.snapshots)-1] {
			state.damage, state.intactSince = damage, intactSince
		}
	})
	return nil
}
