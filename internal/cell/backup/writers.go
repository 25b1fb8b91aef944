package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
)

const (
	// maxWriterCount bounds a writerHistory. Only a leader that has checked the store adds to it.
	maxWriterCount = 64
	// A leader uploads a segment at least once per upload interval plus maxIdleDelay, because
	// it logs its time every 4 s.
	maxIdleDelay = 6 * time.Second
)

// errDiverged is the error of a cell whose data directories were copied or reverted.
var errDiverged = errors.New("another copy of the cell has written this backup")

// writerHistory lists the latest leaders of a cell that may have written its backup, oldest
// first. It is a part of the cell's replicated state, and immutable.
//
// Invariant: a leader commits its record before its first upload, and uploads no entry of a
// later term. So a blob is from another copy of the cell if its writer is absent here, or
// if it ends after its writer's LastIndex. That holds even after the log is truncated.
type writerHistory []*peerpb.BackupWriters_Writer

// endLastWriter sets the LastIndex of the last writer, unless it has one.
func (h writerHistory) endLastWriter(lastIndex, lastRevision uint64) writerHistory {
	if len(h) == 0 || h[len(h)-1].LastIndex != 0 {
		return h
	}
	ended := h[len(h)-1].CloneVT()
	ended.LastIndex, ended.LastRevision = lastIndex, lastRevision
	return append(slices.Clone(h[:len(h)-1]), ended)
}

func (h writerHistory) addWriter(writer writerID) writerHistory {
	kept := slices.Clone(h[max(len(h)+1-maxWriterCount, 0):])
	return append(kept, &peerpb.BackupWriters_Writer{Term: writer.term, Nonce: writer.nonce})
}

func (h writerHistory) includesEntry(writer writerID, index uint64) bool {
	for _, record := range slices.Backward(h) {
		if writer == (writerID{record.Term, record.Nonce}) {
			return record.LastIndex == 0 || index <= record.LastIndex
		}
	}
	return len(h) == maxWriterCount && writer.term < h[0].Term
}

// checkWriters fails if the search for found has listed a blob of another copy of the cell.
// It accepts earlier incarnations, whose last entries a recovery may have lost.
func (h writerHistory) checkWriters(found chain, incarnation uint64) error {
	for writer, last := range found.lastByWriter {
		cause := errDiverged
		if last.incarnation == incarnation {
			cause = errForked
		}
		if last.incarnation > incarnation || (last.incarnation == incarnation && !h.includesEntry(writer, last.index)) {
			return fmt.Errorf("%w: entry %d of incarnation %d, from the leader of term %d, is not in the log of %v",
				cause, last.index, last.incarnation, writer.term, found.cell)
		}
	}
	return nil
}

// checkWriters confirms the leadership first, because the history lacks later leaders.
func (t *term) checkWriters(ctx context.Context, found chain) error {
	if _, err := t.leader.Confirm(ctx); err != nil {
		return err
	}
	for t.writers.Load() == nil {
		if t.leader.Retention.Settings().BackupUrl == "" || !concurrent.Sleep(ctx, logPollInterval) {
			return fmt.Errorf("the leader of %v has not started its backup", t.cell)
		}
	}
	return t.writers.Load().checkWriters(found, t.getIncarnation())
}

// loadWriters records where the earlier terms end, which only this leader's log is sure to show.
func (s *shipper) loadWriters(ctx context.Context) error {
	if s.writers.Load() != nil {
		return nil
	}
	view := s.store.NewView()
	stored, err := cell.ReadBackupWriters(view)
	view.Close()
	if err != nil {
		return err
	}
	revision := s.leader.Retention.Settings().Revision
	writers := writerHistory(stored.Writers).endLastWriter(s.start.PreviousIndex, revision)
	if len(writers) == 0 {
		writers = writers.addWriter(layout1Writer).endLastWriter(s.start.PreviousIndex, revision)
	}
	return s.saveWriters(ctx, writers)
}

func (s *shipper) saveWriters(ctx context.Context, writers writerHistory) error {
	starts, err := s.readStarts()
	if err != nil {
		return err
	}
	if err := s.leader.Retention.SetBackupWriters(ctx, newWritersRecord(writers, starts)); err != nil {
		return err
	}
	s.writers.Store(&writers)
	return nil
}

// claimBackup returns the chain of the newest snapshot, once this leader may extend it as writer.
func (s *shipper) claimBackup(ctx context.Context, writer writerID) (chain, error) {
	if err := s.loadWriters(ctx); err != nil {
		return chain{}, err
	}
	if err := s.recordIncarnationStarts(ctx); err != nil {
		return chain{}, err
	}
	found, err := s.findOwnChain(ctx, s.target)
	if err != nil {
		return chain{}, err
	}
	writers := *s.writers.Load()
	last := writers[len(writers)-1]
	if last.LastIndex == 0 && last.Nonce == writer.nonce {
		return found, nil
	}
	members := s.service.describeMembers(ctx, s.term)
	directoryIDs, settings := listDirectoryIDs(members), s.leader.Retention.Settings()
	continuesLast := found.lastListed != segmentName{} && last.Incarnation == s.leadership.incarnation
	if continuesLast && s.isCopyOf(last, directoryIDs) && settings.ConfirmedRevision <= last.LastRevision {
		return chain{}, errCopied
	}
	if delay := s.getClaimDelay(found, last, members); delay > 0 && last.LastIndex != 0 {
		s.progress.updateState(func(state *progressState) {
			if errors.Is(state.logFailure, errCopied) {
				state.logFailure = nil
			}
		})
		concurrent.Sleep(ctx, delay)
		earlier := found
		if found, err = s.findOwnChain(ctx, s.target); err != nil {
			return chain{}, err
		}
		if found.lastListed.incarnation < s.leadership.incarnation && found.lastListed != earlier.lastListed {
			return chain{}, fmt.Errorf("%w: incarnation %d still runs", errDiverged, found.lastListed.incarnation)
		}
	}
	appliedIndex, _ := s.store.Applied()
	writers = writers.endLastWriter(appliedIndex, settings.Revision).addWriter(writer)
	own := writers[len(writers)-1]
	own.Incarnation, own.DirectoryIdByReplica = s.leadership.incarnation, directoryIDs
	return found, s.saveWriters(ctx, writers)
}

// findOwnChain returns a chain with the zero snapshot if the backup has none.
func (t *term) findOwnChain(ctx context.Context, b cellBackup) (chain, error) {
	snapshots, err := b.listSnapshots(ctx)
	if err != nil {
		return chain{}, err
	}
	var newest snapshotName
	if len(snapshots) > 0 {
		newest = snapshots[len(snapshots)-1]
	}
	found, err := b.followLog(ctx, newest)
	if err != nil {
		return chain{}, err
	}
	return found, t.checkWriters(ctx, found)
}

// getClaimDelay returns how long another running copy of the cell could still need to show
// itself by an upload. A copy of an idle cell would otherwise take the backup from its original.
func (s *shipper) getClaimDelay(
	found chain, lastWriter *peerpb.BackupWriters_Writer, members map[string]*peerpb.MemberDescription,
) time.Duration {
	maxSilence := getUploadInterval(s.leader.Retention.Settings()) + maxIdleDelay
	switch last := found.lastListed; {
	case last == segmentName{}:
		return 0
	case last.incarnation < s.leadership.incarnation:
		return maxSilence - max(s.service.config.WallClock().Sub(max(last.time, found.lastTime).toTime()), 0)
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
