package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// maxWriterCount bounds a WriterHistory. Only a leader that has checked the store adds to it.
const maxWriterCount = 64

// ErrDiverged is the error of a cell whose data directories were copied or reverted.
var ErrDiverged = errors.New("another copy of the cell has written this backup")

// WriterHistory lists the latest leaders of a cell that may have written its backup, oldest
// first. It is a part of the cell's replicated state, and immutable.
//
// Invariant: a leader commits its record before its first upload, and uploads no entry of a
// later term. So a blob is from another copy of the cell if its writer is absent here, or
// if it ends after its writer's LastIndex. That holds even after the log is truncated.
type WriterHistory []*peerpb.BackupWriters_Writer

// endLastWriter sets the LastIndex of the last writer, unless it has one.
func (h WriterHistory) endLastWriter(lastIndex, lastRevision uint64) WriterHistory {
	if len(h) == 0 || h[len(h)-1].LastIndex != 0 {
		return h
	}
	ended := h[len(h)-1].CloneVT()
	ended.LastIndex, ended.LastRevision = lastIndex, lastRevision
	return append(slices.Clone(h[:len(h)-1]), ended)
}

func (h WriterHistory) addWriter(writer backup.WriterID) WriterHistory {
	kept := slices.Clone(h[max(len(h)+1-maxWriterCount, 0):])
	return append(kept, &peerpb.BackupWriters_Writer{Term: writer.Term, Nonce: writer.Nonce})
}

func (h WriterHistory) includesEntry(writer backup.WriterID, index uint64) bool {
	for _, record := range slices.Backward(h) {
		if writer == (backup.WriterID{Term: record.Term, Nonce: record.Nonce}) {
			return record.LastIndex == 0 || index <= record.LastIndex
		}
	}
	return len(h) == maxWriterCount && writer.Term < h[0].Term
}

// checkWriters fails if the search for found has listed a blob of another copy of the cell.
// It accepts earlier incarnations, whose last entries a recovery may have lost.
func (h WriterHistory) checkWriters(found backup.Chain, incarnation uint64) error {
	for writer, last := range found.LastByWriter {
		cause := ErrDiverged
		if last.Incarnation == incarnation {
			cause = errForked
		}
		if last.Incarnation > incarnation || (last.Incarnation == incarnation && !h.includesEntry(writer, last.Index)) {
			return fmt.Errorf("%w: entry %d of incarnation %d, from the leader of term %d, is not in the log of %v",
				cause, last.Index, last.Incarnation, writer.Term, found.Cell)
		}
	}
	return nil
}

// checkWriters confirms the leadership first, because the history lacks later leaders.
func (t *Term) checkWriters(ctx context.Context, found backup.Chain) error {
	if _, err := t.Leader.Confirm(ctx); err != nil {
		return err
	}
	for t.Writers.Load() == nil {
		if t.Leader.Retention.Settings().BackupUrl == "" || !concurrent.Sleep(ctx, logPollInterval) {
			return fmt.Errorf("the leader of %v has not started its backup", t.Cell)
		}
	}
	return t.Writers.Load().checkWriters(found, t.GetIncarnation())
}

// loadWriters records where the earlier terms end, which only this leader's log is sure to show.
func (s *shipper) loadWriters(ctx context.Context) error {
	if s.Writers.Load() != nil {
		return nil
	}
	view := s.Store.NewView()
	stored, err := cell.ReadBackupWriters(view)
	view.Close()
	if err != nil {
		return err
	}
	revision := s.Leader.Retention.Settings().Revision
	writers := WriterHistory(stored.Writers).endLastWriter(s.start.PreviousIndex, revision)
	if len(writers) == 0 {
		writers = writers.addWriter(backup.Layout1Writer).endLastWriter(s.start.PreviousIndex, revision)
	}
	return s.saveWriters(ctx, writers)
}

func (s *shipper) saveWriters(ctx context.Context, writers WriterHistory) error {
	starts, err := s.ReadStarts()
	if err != nil {
		return err
	}
	if err := s.Leader.Retention.SetBackupWriters(ctx, newWritersRecord(writers, starts)); err != nil {
		return err
	}
	s.Writers.Store(&writers)
	return nil
}

// claimBackup returns the chain of the newest snapshot, once this leader may extend it as writer.
func (s *shipper) claimBackup(ctx context.Context, writer backup.WriterID) (backup.Chain, error) {
	if err := s.loadWriters(ctx); err != nil {
		return backup.Chain{}, err
	}
	if err := s.recordIncarnationStarts(ctx); err != nil {
		return backup.Chain{}, err
	}
	found, err := s.FindOwnChain(ctx, s.target)
	if err != nil {
		return backup.Chain{}, err
	}
	writers := *s.Writers.Load()
	last := writers[len(writers)-1]
	if last.LastIndex == 0 && last.Nonce == writer.Nonce {
		return found, nil
	}
	members := s.service.describeMembers(ctx, s.Term)
	directoryIDs, settings := listDirectoryIDs(members), s.Leader.Retention.Settings()
	continuesLast := found.LastListed != backup.SegmentName{} && last.Incarnation == s.leadership.Incarnation
	if continuesLast && s.isCopyOf(last, directoryIDs) && settings.ConfirmedRevision <= last.LastRevision {
		return backup.Chain{}, errCopied
	}
	if delay := s.getClaimDelay(found, last, members); delay > 0 && last.LastIndex != 0 {
		s.progress.updateState(func(state *progressState) {
			if errors.Is(state.logFailure, errCopied) {
				state.logFailure = nil
			}
		})
		concurrent.Sleep(ctx, delay)
		earlier := found
		if found, err = s.FindOwnChain(ctx, s.target); err != nil {
			return backup.Chain{}, err
		}
		if found.LastListed.Incarnation < s.leadership.Incarnation && found.LastListed != earlier.LastListed {
			return backup.Chain{}, fmt.Errorf("%w: incarnation %d still runs",
				ErrDiverged, found.LastListed.Incarnation)
		}
	}
	appliedIndex, _ := s.Store.Applied()
	writers = writers.endLastWriter(appliedIndex, settings.Revision).addWriter(writer)
	own := writers[len(writers)-1]
	own.Incarnation, own.DirectoryIdByReplica = s.leadership.Incarnation, directoryIDs
	return found, s.saveWriters(ctx, writers)
}

// FindOwnChain returns a chain with the zero snapshot if the backup has none.
func (t *Term) FindOwnChain(ctx context.Context, b backup.CellBackup) (backup.Chain, error) {
	snapshots, err := b.ListSnapshots(ctx)
	if err != nil {
		return backup.Chain{}, err
	}
	var newest backup.SnapshotName
	if len(snapshots) > 0 {
		newest = snapshots[len(snapshots)-1]
	}
	found, err := b.FollowLog(ctx, newest)
	if err != nil {
		return backup.Chain{}, err
	}
	return found, t.checkWriters(ctx, found)
}

// getClaimDelay returns how long another running copy of the cell could still need to show
// itself by an upload. A copy of an idle cell would otherwise take the backup from its original.
func (s *shipper) getClaimDelay(
	found backup.Chain, lastWriter *peerpb.BackupWriters_Writer, members map[string]*peerpb.MemberDescription,
) time.Duration {
	maxSilence := backup.GetUploadInterval(s.Leader.Retention.Settings()) + backup.MaxIdleDelay
	switch last := found.LastListed; {
	case last == backup.SegmentName{}:
		return 0
	case last.Incarnation < s.leadership.Incarnation:
		return maxSilence - max(s.service.Config.WallClock().Sub(max(last.Time, found.LastTime).ToTime()), 0)
	case s.hasFollowed(lastWriter):
		return 0
	default:
		// A copy was made before any of its processes started.
		uptime := time.Since(s.service.startTime)
		for _, described := range members {
			uptime = max(uptime, time.Duration(described.UptimeNanoseconds))
		}
		return maxSilence - uptime
	}
}
