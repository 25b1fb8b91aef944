package bucketrestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const shippingPollInterval = 200 * time.Millisecond

// readBucket returns the data of span in the cell that owned its start at instant. The routing map
// of that time is only a hint, so it follows the cells' own records like a client.
//
// Invariant: the log of the only cell that could write to that start at instant was read beyond instant.
func (a restoreAttempt) readBucket(
	ctx context.Context, region *backup.Region, span routing.Span, instant time.Time,
) (*backup.PastState, error) {
	routingMap, _, err := region.ReadMapAt(ctx, backup.NewWallTime(instant))
	if err != nil {
		return nil, err
	}
	route := routingMap.Lookup(span.Start())
	state, refusal := a.followOwners(ctx, region, route.Cell, span, instant)
	// The mapped cell may name no owner: it can be removed, have expired instant, or have lost a handoff in a recovery.
	for _, id := range slices.Compact([]routing.CellID{a.Cell, route.MoveDestination}) {
		if errors.Is(refusal, backup.ErrNotRestorable) && id != route.Cell {
			if state, err := a.followOwners(ctx, region, id, span, instant); !errors.Is(err, backup.ErrNotRestorable) {
				return state, err
			}
		}
	}
	return state, refusal
}

// followOwners is readBucket for a search that begins in the backup of firstCell.
func (a restoreAttempt) followOwners(
	ctx context.Context, region *backup.Region, firstCell routing.CellID, span routing.Span, instant time.Time,
) (*backup.PastState, error) {
	// inactiveMoves were still incoming at instant, so the copies of their sources were current.
	var inactiveMoves []ownership.Move
	visitCounts := map[routing.CellID]int{}
	refusal := fmt.Errorf("%s is %w: no cell owned the bucket then",
		backup.FormatTime(instant), backup.ErrNotRestorable)
	for id := firstCell; id != routing.ControlCell; {
		// The source of an inactive move needs a second visit.
		if visitCounts[id]++; visitCounts[id] > 1+min(len(inactiveMoves), 1) {
			break
		}
		state, err := readAvoidingDamage(region.Root, func() (*backup.PastState, error) {
			return a.readCellState(ctx, region, id, instant, index.ListRestoredRanges(span))
		})
		if err != nil {
			return nil, err
		}
		claims := state.Ownership.State
		isHandedOff := func(move ownership.Move) bool {
			outgoing, found := claims.FindOutgoing(move)
			return found && outgoing.Phase == ownership.HandedOff
		}
		if (state.HasSuccessor() && claims.FindOwned(span.Start()) != nil) ||
			slices.ContainsFunc(inactiveMoves, isHandedOff) {
			return state, nil
		}
		if err := state.Close(); err != nil {
			return nil, err
		}
		// A backup that ends earlier, like that of a removed cell, can still name the next owner.
		if incoming, found := claims.FindIncoming(span.Start()); !state.HasSuccessor() {
			refusal = newMissingLogError(instant, id, state.Time)
		} else if found {
			inactiveMoves = append(inactiveMoves, incoming)
		}
		id = findNextOwner(claims, span.Start())
	}
	return nil, refusal
}

func newMissingLogError(instant time.Time, id routing.CellID, endTime time.Time) error {
	return fmt.Errorf("%s is %w: the backup of %v lacks the log after %s",
		backup.FormatTime(instant), backup.ErrNotRestorable, id, backup.FormatTime(endTime))
}

// findNextOwner returns the cell that has the data of position according to state, or the control cell.
func findNextOwner(state *ownership.State, position routing.Position) routing.CellID {
	if incoming, found := state.FindIncoming(position); found {
		return incoming.Source
	}
	if record := state.FindRecord(position); record != nil {
		return record.Cell
	}
	return routing.ControlCell
}

// readAvoidingDamage repeats read while it finds new damage in d, which its next search of a chain avoids.
func readAvoidingDamage(d backup.Directory, read func() (*backup.PastState, error)) (*backup.PastState, error) {
	for {
		damagedCount := d.CountDamagedBlobs()
		if state, err := read(); err == nil || d.CountDamagedBlobs() <= damagedCount {
			return state, err
		}
	}
}

// readCellState returns the state of a cell at instant, or the earlier one at which its backup ends.
func (a restoreAttempt) readCellState(
	ctx context.Context, region *backup.Region, id routing.CellID, instant time.Time, ranges []kv.Range,
) (*backup.PastState, error) {
	if !a.isOwnCell(id) {
		if err := region.OpenCell(id).CheckNotForked(ctx); err != nil {
			return nil, err
		}
	}
	source, err := a.waitForChain(ctx, region, id, instant)
	if err != nil {
		return nil, err
	}
	state, err := a.service.ReadState(ctx, source, backup.NewWallTime(instant), ranges...)
	if err != nil {
		return nil, err
	}
	if err := a.checkNotDiscarded(ctx, source, instant, state.NextIndex); err != nil {
		return nil, errors.Join(err, state.Close())
	}
	if !state.HasSuccessor() || measureError(state.Step, instant, a.readsBaseline) == 0 {
		return state, nil
	}
	closest, found, err := a.findCloserStep(ctx, source, state.Step, instant)
	if err == nil && !found {
		return state, nil
	}
	if err := errors.Join(err, state.Close()); err != nil {
		return nil, err
	}
	exact, err := a.service.ReadState(ctx, closest.chain, backup.EndOfTime, ranges...)
	if err == nil {
		exact.Step = closest.step
	}
	return exact, err
}

func (a restoreAttempt) getMaxUploadDelay() time.Duration {
	return backup.GetUploadInterval(a.Leader.Retention.Settings()) + backup.MaxShippingDelay
}

// waitForChain waits a limited time for a chain that includes an entry after instant, and so every entry before it.
func (a restoreAttempt) waitForChain(
	ctx context.Context, region *backup.Region, id routing.CellID, instant time.Time,
) (backup.Chain, error) {
	isRemoved := sync.OnceValue(func() bool {
		newest, err := region.ReadNewestMap(ctx)
		return err == nil && newest.CellNodes(id) == nil
	})
	maxDelay := a.getMaxUploadDelay()
	for startTime := time.Now(); ; a.UploadRequests.AddRequest() {
		found, err := region.OpenCell(id).FindChain(ctx, backup.NewWallTime(instant))
		if err != nil || found.LastTime > backup.NewWallTime(instant) || (!a.isOwnCell(id) && isRemoved()) {
			return found, err
		}
		// A backup that merely lags may be about to catch up.
		hasGap := found.IsBroken() && a.service.Config.WallClock().Sub(instant) > maxDelay
		if hasGap || time.Since(startTime) > maxDelay || !concurrent.Sleep(ctx, shippingPollInterval) {
			return found, ctx.Err()
		}
	}
}
