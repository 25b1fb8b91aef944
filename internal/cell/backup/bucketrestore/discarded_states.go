package bucketrestore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/backup/upload"
)

// checkNotDiscarded refuses the state of source at instant unless it can show that the incarnation had
// no successor then. NextIndex is the first entry after instant, or 0 if source lacks it.
func (a restoreAttempt) checkNotDiscarded(
	ctx context.Context, source backup.Chain, instant time.Time, nextIndex uint64,
) error {
	successors, err := a.listSuccessors(ctx, source)
	if err != nil || len(successors) == 0 {
		return err
	}
	discardTime := backup.FindDiscardTime(successors, source.Snapshot.Incarnation)
	if discardTime <= backup.NewWallTime(instant) {
		return fmt.Errorf("%s is %w: %v was recovered at %s, and its new incarnation had no snapshot yet; "+
			"choose an earlier time, or one that 'cellindex backup status' shows",
			backup.FormatTime(instant), backup.ErrNotRestorable, source.Cell, backup.FormatTime(discardTime.ToTime()))
	}
	if !successors[0].IsUndated || nextIndex == 0 {
		return nil
	}
	writers, err := a.readLaterWriters(ctx, source)
	if err != nil || hasSurvivingEntry(writers, source, nextIndex) {
		return err
	}
	return fmt.Errorf("%s is %w: %v was recovered at a time that the backup does not record, so this state may be of "+
		"discarded replicas; let the cell reach the backup store, or choose a time before the end of its survivor",
		backup.FormatTime(instant), backup.ErrNotRestorable, source.Cell)
}

// listSuccessors returns the known incarnations after that of source, by number and then by time.
// One that is known only from a snapshot or a fence is undated, at EndOfTime.
func (a restoreAttempt) listSuccessors(ctx context.Context, source backup.Chain) ([]backup.IncarnationStart, error) {
	starts, err := source.ListIncarnationStarts(ctx)
	if err != nil {
		return nil, err
	}
	snapshots, err := source.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range snapshots {
		starts = append(starts, newUndatedStart(snapshot.Incarnation))
	}
	if a.isOwnCell(source.Cell) {
		committed, err := a.ReadStarts()
		if err != nil {
			return nil, err
		}
		isOfAnotherCopy := func(s backup.IncarnationStart) bool {
			return s.Incarnation > a.GetIncarnation() ||
				s.IsContradictedBy(committed, a.Leader.Retention.ListFenceProposals())
		}
		starts = append(slices.DeleteFunc(starts, isOfAnotherCopy), committed...)
	} else if !a.readsSource {
		starts = append(starts, newUndatedStart(a.service.Config.GetFence(source.Cell)))
	}
	slices.SortFunc(starts, func(a, b backup.IncarnationStart) int {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Time, b.Time))
	})
	isEarlier := func(s backup.IncarnationStart) bool { return s.Incarnation <= source.Snapshot.Incarnation }
	return slices.DeleteFunc(starts, isEarlier), nil
}

func newUndatedStart(incarnation uint64) backup.IncarnationStart {
	return backup.IncarnationStart{Incarnation: incarnation, Time: backup.EndOfTime, IsUndated: true}
}

// readLaterWriters returns the writers that an incarnation after that of source knows, or none.
func (a restoreAttempt) readLaterWriters(ctx context.Context, source backup.Chain) (upload.WriterHistory, error) {
	if a.isOwnCell(source.Cell) {
		return *a.Writers.Load(), nil
	}
	last, err := readAvoidingDamage(source.Files, func() (*backup.PastState, error) {
		newest, err := source.FindChain(ctx, backup.EndOfTime)
		if err != nil {
			return nil, err
		}
		return a.service.ReadState(ctx, newest, backup.EndOfTime)
	})
	if err != nil {
		return nil, err
	}
	defer last.Close()
	if uint64(last.Ownership.Incarnation) <= source.Snapshot.Incarnation {
		return nil, nil
	}
	stored, err := cell.ReadBackupWriters(last)
	return stored.Writers, err
}

// hasSurvivingEntry reports whether a later incarnation, whose writers are h, has inherited the entry of source at
// index. That entry then precedes the recovery. Writers of layout 1 do not record their incarnation.
func hasSurvivingEntry(h upload.WriterHistory, source backup.Chain, index uint64) bool {
	segmentIndex := slices.IndexFunc(source.Segments, func(segment backup.SegmentName) bool {
		return segment.Index >= index
	})
	return segmentIndex >= 0 && slices.ContainsFunc(h, func(record *peerpb.BackupWriters_Writer) bool {
		// The entry at LastIndex can be the base state of the new incarnation.
		return source.Segments[segmentIndex].Volume.Writer == backup.WriterID{Term: record.Term, Nonce: record.Nonce} &&
			record.Incarnation == source.Snapshot.Incarnation && record.Nonce != 0 && index < record.LastIndex
	})
}
