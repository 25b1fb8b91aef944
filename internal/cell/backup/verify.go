package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/locationcheck"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// maxOwnershipReadCount bounds the repetitions for spans that move between the reads of their two cells.
const maxOwnershipReadCount = 3

// Verifier proves that the backup of a region restores.
type Verifier struct {
	reader     Reader
	region     *Region
	routingMap *routing.Map
	// ownershipByCell holds the last state of each cell that VerifyCell has restored.
	ownershipByCell map[routing.CellID]ownership.ReplicaState
}

// Verification describes the last state in the backup of a cell.
type Verification struct {
	Time        time.Time `json:"restorable_until"`
	BucketCount int64     `json:"bucket_count"`
	ObjectCount int64     `json:"object_count"`
}

// NewVerifier reads the routing map from which a restore of region would start.
func NewVerifier(ctx context.Context, reader Reader, region *Region) (*Verifier, error) {
	routingMap, err := region.ReadNewestMap(ctx)
	return &Verifier{reader, region, routingMap, map[routing.CellID]ownership.ReplicaState{}}, err
}

// ListCells returns the cells of the region, and the removed ones that a restore to an earlier time reads.
func (v *Verifier) ListCells(ctx context.Context) ([]routing.CellID, error) {
	isNeeded := map[routing.CellID]bool{}
	for _, listed := range v.routingMap.DataCells() {
		isNeeded[listed.ID] = true
	}
	windowStart, err := v.findWindowStart(ctx)
	if err != nil {
		return nil, err
	}
	// Expire deletes the backup of a removed cell before the earlier maps.
	names, err := v.region.listMaps(ctx)
	for _, name := range names[findMapIndex(names, windowStart):] {
		earlier, err := v.region.readMap(ctx, name)
		if errors.Is(err, ErrDamaged) && name != names[len(names)-1] {
			continue // It has expired meanwhile, or its neighbors replace it.
		} else if err != nil {
			return nil, err
		}
		for route := range earlier.Routes() {
			isNeeded[route.Cell] = true
		}
	}
	return slices.Sorted(maps.Keys(isNeeded)), err
}

// findWindowStart returns the start of the restore window of the cell whose backup ends first, or 0 if it is unknown.
func (v *Verifier) findWindowStart(ctx context.Context) (WallTime, error) {
	settings := peerpb.ReadSettings(v.routingMap.ControlBackup()).Retention
	if settings.GetBackupUrl() == "" {
		return 0, nil
	}
	ends, err := v.region.FindEnds(ctx, v.routingMap)
	ends = slices.DeleteFunc(ends, func(end End) bool { return end.Point == nil })
	if len(ends) == 0 {
		return 0, err
	}
	earliest := NewWallTime(slices.MinFunc(ends, func(a, b End) int { return a.Time.Compare(b.Time) }).Time)
	extended, err := v.region.OpenCell(routing.ControlCell).extendWindow(ctx, settings, earliest)
	return GetWindowStart(extended, earliest), err
}

// VerifyCell restores the last state of a cell to the temporary directory, decodes its
// versions and compares them with the buckets' usage. It also reads every blob that a
// restore to an earlier time needs.
func (v *Verifier) VerifyCell(ctx context.Context, id routing.CellID) (Verification, error) {
	newest, err := v.region.OpenCell(id).findLastChain(ctx)
	if err != nil {
		return Verification{}, err
	}
	if newest.IsBroken() {
		return Verification{}, newest.DescribeBreak()
	}
	parent := v.reader.newTemporaryPath()
	defer v.reader.removeDirectory(parent)
	store, err := v.reader.buildStore(ctx, newest, v.reader.FS.PathJoin(parent, "store"))
	if err != nil {
		return Verification{}, err
	}
	defer store.Close()
	view := store.NewView()
	defer view.Close()
	state, err := readOwnership(view, newest.Snapshot.Incarnation)
	if err != nil {
		return Verification{}, err
	}
	v.ownershipByCell[id] = state
	result := Verification{Time: newest.LastTime.ToTime()}
	for _, record := range state.ListOwned() {
		err = errors.Join(err, index.VerifyBuckets(view, record.Span, func(objectCount int64) {
			result.BucketCount++
			result.ObjectCount += objectCount
		}))
	}
	return result, errors.Join(err, v.verifyHistory(ctx, newest))
}

// verifyHistory reads the blobs outside verified, and checks every snapshot and interval.
func (v *Verifier) verifyHistory(ctx context.Context, verified Chain) error {
	b := verified.CellBackup
	if err := newUnlimitedScrub(b, verified.Snapshot).Run(ctx); err != nil {
		return err
	}
	for {
		stored, err := b.TakeInventory(ctx)
		if err != nil || len(stored.Snapshots) == 0 {
			return err
		}
		if err = v.checkInventory(ctx, b, stored); err == nil {
			return nil
		}
		remaining, listErr := b.ListSnapshots(ctx)
		if hasExpired := listErr == nil && !slices.Contains(remaining, stored.Snapshots[0]); !hasExpired {
			return err
		}
	}
}

func (v *Verifier) checkInventory(ctx context.Context, b CellBackup, stored Inventory) error {
	newest := stored.Snapshots[len(stored.Snapshots)-1]
	if err := b.CheckSnapshot(ctx, newest, stored.Files); err != nil {
		return err
	}
	// The first map of a backup precedes its settings.
	settings := peerpb.ReadSettings(v.routingMap.ControlBackup()).Retention
	if settings.GetBackupUrl() != "" {
		windowStart := GetWindowStart(settings, newest.Time)
		stored.Snapshots = DropExpired(stored.Snapshots, windowStart)
		if err := b.checkFirstSnapshot(stored.Snapshots[0], windowStart); err != nil {
			return err
		}
	}
	for _, next := range slices.Backward(ListIntervals(stored.Snapshots)) {
		if err := b.checkInterval(ctx, next, stored.Files); err != nil {
			return err
		}
	}
	return nil
}

// VerifyRegion follows VerifyCell for all cells, and fails if a restore of the region would name a loss.
func (v *Verifier) VerifyRegion(ctx context.Context) error {
	if err := v.region.CheckForks(ctx); err != nil {
		return err
	}
	settings := peerpb.ReadSettings(v.routingMap.ControlBackup()).Retention
	if verdict := CheckSources(ctx, ListSources(settings), ""); verdict.Level != locationcheck.Safe {
		return errors.New(verdict.Reason)
	}
	if err := v.verifySpans(ctx); err != nil {
		return err
	}
	ends, err := v.region.FindEnds(ctx, v.routingMap)
	if err != nil {
		return err
	}
	losses, err := v.region.ListLosses(ctx, ends)
	if len(losses) > 0 {
		return fmt.Errorf("the backup is incomplete: %s", losses[0].Description)
	}
	return err
}

// verifySpans checks that the verified cells together have a complete copy of every span.
func (v *Verifier) verifySpans(ctx context.Context) error {
	for readCount := 1; ; readCount++ {
		var states []ownership.ReplicaState
		for _, listed := range v.routingMap.DataCells() {
			state, isVerified := v.ownershipByCell[listed.ID]
			if !isVerified || readCount > 1 {
				last, err := v.reader.ReadLastState(ctx, v.region, listed.ID)
				if err != nil {
					return err
				}
				if state, err = last.Ownership, last.Close(); err != nil {
					return err
				}
			}
			states = append(states, state)
		}
		if _, err := ownership.RecoverAll(states, slices.Collect(v.routingMap.Routes())); err == nil {
			return nil
		} else if readCount == maxOwnershipReadCount {
			return fmt.Errorf("the backup is incomplete: %w", err)
		}
	}
}
