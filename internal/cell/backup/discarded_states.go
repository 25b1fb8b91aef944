package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
)

// checkNotDiscarded refuses the state of source at instant unless it can show that the incarnation had
// no successor then. nextIndex is the first entry after instant, or 0 if source lacks it.
func (a restoreAttempt) checkNotDiscarded(
	ctx context.Context, source chain, instant time.Time, nextIndex uint64,
) error {
	successors, err := a.listSuccessors(ctx, source)
	if err != nil || len(successors) == 0 {
		return err
	}
	if discardTime := findDiscardTime(successors, source.snapshot.incarnation); discardTime <= newWallTime(instant) {
		return fmt.Errorf("%s is %w: %v was recovered at %s, and its new incarnation had no snapshot yet; "+
			"choose an earlier time, or one that 'cellindex backup status' shows",
			formatTime(instant), ErrNotRestorable, source.cell, formatTime(discardTime.toTime()))
	}
	if !successors[0].isUndated || nextIndex == 0 {
		return nil
	}
	writers, err := a.readLaterWriters(ctx, source)
	if err != nil || writers.hasSurvivingEntry(source, nextIndex) {
		return err
	}
	return fmt.Errorf("%s is %w: %v was recovered at a time that the backup does not record, so this state may be of "+
		"discarded replicas; let the cell reach the backup store, or choose a time before the end of its survivor",
		formatTime(instant), ErrNotRestorable, source.cell)
}

// listSuccessors returns the known incarnations after that of source, by number and then by time.
// One that is known only from a snapshot or a fence is undated, at endOfTime.
func (a restoreAttempt) listSuccessors(ctx context.Context, source chain) ([]incarnationStart, error) {
	starts, err := source.listIncarnationStarts(ctx)
	if err != nil {
		return nil, err
	}
	snapshots, err := source.listSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range snapshots {
		starts = append(starts, incarnationStart{snapshot.incarnation, endOfTime, true})
	}
	if a.isOwnCell(source.cell) {
		committed, err := a.readStarts()
		if err != nil {
			return nil, err
		}
		isOfAnotherCopy := func(s incarnationStart) bool {
			return s.incarnation > a.getIncarnation() || s.isContradictedBy(committed)
		}
		starts = append(slices.DeleteFunc(starts, isOfAnotherCopy), committed...)
	} else if !a.readsSource {
		starts = append(starts, incarnationStart{a.service.config.GetFence(source.cell), endOfTime, true})
	}
	slices.SortFunc(starts, func(a, b incarnationStart) int {
		return cmp.Or(cmp.Compare(a.incarnation, b.incarnation), cmp.Compare(a.time, b.time))
	})
	isEarlier := func(s incarnationStart) bool { return s.incarnation <= source.snapshot.incarnation }
	return slices.DeleteFunc(starts, isEarlier), nil
}

// readLaterWriters returns the writers that an incarnation after that of source knows, or none.
func (a restoreAttempt) readLaterWriters(ctx context.Context, source chain) (writerHistory, error) {
	if a.isOwnCell(source.cell) {
		return *a.writers.Load(), nil
	}
	last, err := readAvoidingDamage(source.files, func() (*PastState, error) {
		newest, err := source.findChain(ctx, endOfTime)
		if err != nil {
			return nil, err
		}
		return a.service.readState(ctx, newest, endOfTime)
	})
	if err != nil {
		return nil, err
	}
	defer last.Close()
	if uint64(last.Ownership.Incarnation) <= source.snapshot.incarnation {
		return nil, nil
	}
	stored, err := cell.ReadBackupWriters(last)
	return stored.Writers, err
}

// hasSurvivingEntry reports whether a later incarnation, whose writers are h, has inherited the entry of source at
// index. That entry then precedes the recovery. Writers of layout 1 do not record their incarnation.
func (h writerHistory) hasSurvivingEntry(source chain, index uint64) bool {
	segmentIndex := slices.IndexFunc(source.segments, func(segment segmentName) bool { return segment.index >= index })
	return segmentIndex >= 0 && slices.ContainsFunc(h, func(record *peerpb.BackupWriters_Writer) bool {
		// The entry at LastIndex can be the base state of the new incarnation.
		return source.segments[segmentIndex].volume.writer == writerID{record.Term, record.Nonce} &&
			record.Incarnation == source.snapshot.incarnation && record.Nonce != 0 && index < record.LastIndex
	})
}
