package upload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/cell/backup"
)

// checker compares listings of the store with what its leader has written. Each check covers the
// whole restore window.
type checker struct {
	shipper *shipper
	history *backup.History
}

func newChecker(s *shipper) *checker {
	return &checker{shipper: s, history: backup.NewHistory(s.target)}
}

// run returns once ctx ends, or once the log must be resumed from the store.
func (c *checker) run(ctx context.Context) error {
	for {
		err := c.checkBackup(ctx)
		if err == nil && c.shipper.progress.getState().snapshot != nil {
			err = c.shipper.checkIncarnationStarts(ctx)
		}
		if ctx.Err() != nil || errors.Is(err, backup.ErrDamaged) || errors.Is(err, ErrDiverged) {
			return err
		}
		c.shipper.progress.updateState(func(state *progressState) { state.checkFailure = err })
		// The jitter spreads the requests of cells whose backups began together.
		interval := backup.GetCheckInterval(c.shipper.Leader.Retention.Settings())
		select {
		case <-time.After(interval - rand.N(interval/4)):
		case <-c.shipper.checkRequests:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *checker) checkBackup(ctx context.Context) error {
	s := c.shipper
	expected := s.progress.getState()
	if expected.snapshot == nil {
		return nil
	}
	newest, err := s.target.FollowLog(ctx, *expected.snapshot)
	if err != nil {
		return err
	}
	if err := s.checkWriters(ctx, newest); err != nil {
		return err
	}
	stored, err := s.target.TakeInventory(ctx)
	if err != nil {
		return err
	}
	switch err := s.target.CheckSnapshot(ctx, newest.Snapshot, stored.Files); {
	case s.progress.getState().snapshot != expected.snapshot:
		return nil // Its successor may have expired it.
	case newest.LastIndex < expected.lastIndex:
		return newest.DescribeBreak()
	case errors.Is(err, backup.ErrDamaged):
		s.service.Config.Logger.Warn("replacing a damaged backup snapshot", "cell", s.Cell, "error", err)
		s.progress.updateState(func(state *progressState) {
			state.snapshot, state.damage, state.intactSince = nil, err, backup.EndOfTime
		})
		return nil
	case err != nil:
		return err
	}
	stored.Snapshots = slices.DeleteFunc(stored.Snapshots, func(name backup.SnapshotName) bool {
		return !newest.Snapshot.IsAfter(name.Position)
	})
	stored.Snapshots = append(stored.Snapshots, newest.Snapshot)
	// The reported window ends before a listed segment whose mark is not written yet.
	windowEnd := min(newest.LastTime, backup.NewWallTime(expected.lastTime.Wall))
	return c.checkHistory(ctx, stored, backup.GetWindowStart(s.Leader.Retention.Settings(), windowEnd))
}

// checkHistory checks the intervals before the last snapshot of stored, and publishes the latest damage.
func (c *checker) checkHistory(ctx context.Context, stored backup.Inventory, windowStart backup.WallTime) error {
	stored.Snapshots = backup.DropExpired(stored.Snapshots, windowStart)
	if err := c.history.CheckIntervals(ctx, stored); err != nil {
		return err
	}
	if c.history.HasUnreadSegments {
		c.shipper.checkRequests.AddRequest()
	}
	if c.history.RemoveRedundantSnapshot(ctx, stored) {
		c.shipper.checkRequests.AddRequest()
		return nil
	}
	intactSince, damage := c.history.FindLatestDamage(stored.Snapshots, windowStart)
	c.shipper.progress.updateState(func(state *progressState) {
		// A later snapshot may have expired a blob during the check.
		if state.snapshot != nil && *state.snapshot == stored.Snapshots[len(stored.Snapshots)-1] {
			state.damage, state.intactSince = damage, intactSince
		}
	})
	return nil
}
