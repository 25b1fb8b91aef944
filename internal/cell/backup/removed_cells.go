package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// RemovedCellChecker checks the backups that restores to earlier times need, and that have no leader any more.
type RemovedCellChecker struct {
	region        *Region
	historyByCell map[routing.CellID]*History
}

// NewRemovedCellChecker returns a checker that uses region for all its checks.
func NewRemovedCellChecker(region *Region) *RemovedCellChecker {
	return &RemovedCellChecker{region, map[routing.CellID]*History{}}
}

// CheckCells returns an error that wraps ErrDamaged if a cell outside current lacks a file of the window before now.
func (c *RemovedCellChecker) CheckCells(
	ctx context.Context, current *routing.Map, settings *cellindexv1.RetentionSettings, now time.Time,
) error {
	windowStart := GetWindowStart(settings, NewWallTime(now))
	ids, err := listParsedNames(ctx, c.region.Root, "", routing.ParseCellID)
	if err != nil {
		return err
	}
	earliest, _, err := c.region.ReadMapAt(ctx, windowStart)
	if err != nil {
		return err
	}
	hadRoute := map[routing.CellID]bool{}
	for route := range earliest.Routes() {
		hadRoute[route.Cell] = true
	}
	removed := map[routing.CellID]*History{}
	for _, id := range slices.AppendSeq(ids, maps.Keys(hadRoute)) {
		if current.CellNodes(id) == nil {
			removed[id] = cmp.Or(c.historyByCell[id], NewHistory(c.region.OpenCell(id)))
		}
	}
	c.historyByCell = removed
	checkCell := func(ctx context.Context, _ int, id routing.CellID) error {
		err := removed[id].checkRemovedCell(ctx, windowStart)
		if errors.Is(err, ErrNotRestorable) && hadRoute[id] {
			return fmt.Errorf("the backup of %v is %w: it has no snapshot", id, ErrDamaged)
		} else if errors.Is(err, ErrNotRestorable) {
			return nil // An expired cell leaves empty directories.
		}
		return err
	}
	return concurrent.ForEach(ctx, MaxConcurrentRequests, slices.Sorted(maps.Keys(removed)), checkCell)
}

func (h *History) checkRemovedCell(ctx context.Context, windowStart WallTime) error {
	last, err := h.findLastChain(ctx)
	if err != nil || max(last.LastTime, last.LastListed.Time) < windowStart {
		return err
	}
	if last.IsBroken() {
		return last.DescribeBreak()
	}
	stored, err := h.TakeInventory(ctx)
	if err != nil || len(stored.Snapshots) == 0 {
		return err
	}
	stored.Snapshots = DropExpired(stored.Snapshots, windowStart)
	if err := h.CheckIntervals(ctx, stored); err != nil {
		return err
	}
	_, damage := h.FindLatestDamage(stored.Snapshots, windowStart)
	return damage
}
