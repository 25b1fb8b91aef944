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
	historyByCell map[routing.CellID]*history
}

// NewRemovedCellChecker returns a checker that uses region for all its checks.
func NewRemovedCellChecker(region *Region) *RemovedCellChecker {
	return &RemovedCellChecker{region, map[routing.CellID]*history{}}
}

// CheckCells returns an error that wraps ErrDamaged if a cell outside current lacks a file of the window before now.
func (c *RemovedCellChecker) CheckCells(
	ctx context.Context, current *routing.Map, settings *cellindexv1.RetentionSettings, now time.Time,
) error {
	windowStart := getWindowStart(settings, newWallTime(now))
	ids, err := listParsedNames(ctx, c.region.root, "", routing.ParseCellID)
	if err != nil {
		return err
	}
	earliest, _, err := c.region.readMapAt(ctx, windowStart)
	if err != nil {
		return err
	}
	hadRoute := map[routing.CellID]bool{}
	for route := range earliest.Routes() {
		hadRoute[route.Cell] = true
	}
	removed := map[routing.CellID]*history{}
	for _, id := range slices.AppendSeq(ids, maps.Keys(hadRoute)) {
		if current.CellNodes(id) == nil {
			removed[id] = cmp.Or(c.historyByCell[id], newHistory(c.region.openCell(id)))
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
	return concurrent.ForEach(ctx, maxConcurrentRequests, slices.Sorted(maps.Keys(removed)), checkCell)
}

func (h *history) checkRemovedCell(ctx context.Context, windowStart wallTime) error {
	last, err := h.findLastChain(ctx)
	if err != nil || max(last.lastTime, last.lastListed.time) < windowStart {
		return err
	}
	if last.isBroken() {
		return last.describeBreak()
	}
	stored, err := h.takeInventory(ctx)
	if err != nil || len(stored.snapshots) == 0 {
		return err
	}
	stored.snapshots = dropExpired(stored.snapshots, windowStart)
	if err := h.checkIntervals(ctx, stored); err != nil {
		return err
	}
	_, damage := h.findLatestDamage(stored.snapshots, windowStart)
	return damage
}
