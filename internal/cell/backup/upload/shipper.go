package upload

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/replica"
)

const (
	settingsPollInterval = 500 * time.Millisecond
	retryDelay           = time.Second
	// An upload interval ends early at maxUnshippedSize, well before the replica would truncate its log.
	maxUnshippedSize = 16 << 20
	// After maxRetentionWithoutProgress, a failed store delays no replacement of a member, and the log is
	// kept for it only while its ingested tables have at most maxRetainedTableSize.
	maxRetentionWithoutProgress = 10 * time.Minute
	maxRetainedTableSize        = 256 << 20
	// maxNoAnswerCount attempts outlast the restart of the only member that has an entry.
	maxNoAnswerCount = 8
)

// runShippers follows the backup URL in the cell's settings until the term ends.
func (s *Service) runShippers(t *Term) {
	for ; t.Context.Err() == nil; concurrent.SleepUntilTick(t.Context, settingsPollInterval) {
		activation := t.Leader.Retention.GetBackupActivation()
		if activation.URL == "" {
			continue
		}
		tracker := &progress{retention: t.Leader.Retention, activation: activation}
		region, err := s.OpenRegion(activation.URL, s.Config.GetRegionID())
		tracker.updateState(func(state *progressState) { state.lagStart, state.logFailure = s.Config.WallClock(), err })
		if err != nil {
			continue
		}
		running := t.Leader.Replica()
		current := shipper{
			Term:       t,
			service:    s,
			replica:    running,
			leadership: backup.Position{Incarnation: running.Descriptor().Incarnation, Index: t.start.Term},
			target:     region.OpenCell(t.Cell),
			progress:   tracker,
		}
		current.run(t.Context)
		region.Close()
		t.Leader.Retention.SetBackupProgress(cell.BackupProgress{})
	}
}

// shipper writes a cell's backup during one activation and one term. It reads the replica's log and
// checkpoints, so no call waits for it.
type shipper struct {
	*Term
	service *Service
	replica *replica.Replica
	// leadership has the Raft term in place of an index.
	leadership backup.Position
	target     backup.CellBackup
	progress   *progress
	// These belong to the expiry, whose calls never overlap.
	stalledSnapshot    backup.SnapshotAge
	isExpiryIncomplete bool

	// Only the goroutine of run accesses the fields below.

	// lastSuccessTime is when the log in the store was last complete.
	lastSuccessTime    time.Time
	volumeSegmentCount int
	noAnswerCount      int
	marks              markWriter
	hasRecordedFork    bool
}

func (s *shipper) isCurrent(ctx context.Context) bool {
	return ctx.Err() == nil && s.Leader.Retention.GetBackupActivation() == s.progress.activation
}

func (s *shipper) retainLog(firstIndex uint64) {
	s.firstRetainedIndex.Store(firstIndex)
	s.replica.RetainLog(firstIndex)
}

// startTasks runs each task until stop is called or ctx ends.
func (s *shipper) startTasks(ctx context.Context, tasks ...func(context.Context)) (stop func()) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	for _, task := range tasks {
		s.Leader.Go(&group, func() { task(ctx) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (s *shipper) run(ctx context.Context) {
	s.retainLog(s.start.ReleasedIndex + 1)
	defer s.retainLog(0)
	defer s.startTasks(ctx, s.runScrubs, s.runMerges)()
	checks := newChecker(s)
	for s.lastSuccessTime = time.Now(); s.isCurrent(ctx); concurrent.Sleep(ctx, retryDelay) {
		err := s.runAttempt(ctx, checks)
		if err == nil || !s.isCurrent(ctx) {
			continue
		}
		if errors.Is(err, errForked) && !s.hasRecordedFork {
			s.hasRecordedFork = s.recordFork(ctx) == nil
		}
		state := s.progress.getState()
		if state.logFailure == nil {
			s.service.Config.Logger.Warn("backup is interrupted", "cell", s.Cell, "error", err)
			state.lagStart = cmp.Or(s.estimateBackupEnd(), state.lagStart)
		}
		s.progress.updateState(func(next *progressState) { next.lagStart, next.logFailure = state.lagStart, err })
		s.limitRetention()
	}
}

// limitRetention follows a failed attempt. The replica itself bounds the size of the entries.
func (s *shipper) limitRetention() {
	switch isOverdue := time.Since(s.lastSuccessTime) > maxRetentionWithoutProgress; {
	case s.service.IsDiskFull(), isOverdue && s.Store.Tables().MeasureSize() > maxRetainedTableSize:
		s.retainLog(0)
	case isOverdue:
		s.firstRetainedIndex.Store(0)
	}
}

// estimateBackupEnd returns the time of the first entry that the previous leader retained, or zero.
func (s *shipper) estimateBackupEnd() time.Time {
	if s.start.ReleasedIndex == 0 {
		return time.Time{}
	}
	page, _ := s.replica.ReadEffects(s.start.ReleasedIndex + 1) // An error only leaves the time unknown.
	for _, effects := range page {
		if logged, _ := cell.ParseEntryTime(effects); !logged.Wall.IsZero() {
			return logged.Wall
		}
	}
	return time.Time{}
}

// runAttempt continues from the state of the store, until an error or a change of the activation.
func (s *shipper) runAttempt(ctx context.Context, checks *checker) error {
	writer, deletions := backup.WriterID{Term: s.leadership.Index, Nonce: s.nonce}, make(chan []backup.Mark, 1)
	s.marks.deletions = deletions
	if err := s.resumeLog(ctx, writer); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer s.startTasks(ctx, s.runSnapshots,
		func(ctx context.Context) { cancel(checks.run(ctx)) },
		func(ctx context.Context) { s.runMarkDeletions(ctx, deletions) })()
	for s.isCurrent(ctx) {
		// A move waits for the backup of its activation.
		_, ownershipChanged := s.Leader.Ownership()
		startTime := time.Now()
		if err := s.shipLog(ctx); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		s.waitUntilUploadIsDue(ctx, startTime, ownershipChanged)
	}
	return context.Cause(ctx)
}

func (s *shipper) waitUntilUploadIsDue(ctx context.Context, lastUpload time.Time, ownershipChanged <-chan struct{}) {
	log, _ := s.replica.Files()
	shippedIndex := s.progress.getState().lastIndex
	for s.isCurrent(ctx) && log.SizeBetween(shippedIndex, log.LastIndex()) < maxUnshippedSize {
		remaining := backup.GetUploadInterval(s.Leader.Retention.Settings()) - time.Since(lastUpload)
		if remaining <= 0 {
			return
		}
		select {
		case <-time.After(min(remaining, settingsPollInterval)):
			if s.marks.isPaused && !s.Leader.Retention.Settings().GarbagePaused {
				return // The garbage waits for the next mark.
			}
		case <-ctx.Done():
		case <-ownershipChanged:
			return
		case <-s.UploadRequests:
			return
		}
	}
	concurrent.Sleep(ctx, logPollInterval) // The size includes entries that cannot be shipped until they commit.
}

// resumeLog continues from the first resume point that the log of some member reaches.
func (s *shipper) resumeLog(ctx context.Context, writer backup.WriterID) error {
	newest, err := s.claimBackup(ctx, writer)
	if err != nil {
		return err
	}
	if err := s.extendChain(ctx, writer, newest); err != nil {
		s.expireStalledBackup(ctx)
		return err
	}
	return nil
}

func (s *shipper) extendChain(ctx context.Context, writer backup.WriterID, newest backup.Chain) (err error) {
	if err := s.loadMarks(ctx, newest); err != nil {
		return err
	}
	points := s.listResumePoints(newest)
	// Every later checkpoint then has a wall time, and so has the next segment.
	if err := s.Leader.LogTime(ctx); err != nil {
		return err
	}
	for _, point := range points {
		s.progress.updateState(func(state *progressState) {
			state.snapshot, state.continuousSince = point.snapshot, point.continuousSince
			state.lastTime, state.logSize = cell.EntryTime{Wall: newest.LastTime.ToTime()}, newest.LogSize
			state.maxTime = newest.LastTime
		})
		s.startVolume(writer, point.Link)
		// A store that refuses writes fails here, before a checkpoint has cost a flush.
		if err = s.shipLog(ctx); !errors.Is(err, errGap) {
			break
		}
		s.service.Config.Logger.Warn("backup has a gap", "cell", s.Cell, "last_index", s.progress.getState().lastIndex)
	}
	return err
}

// resumePoint is a predecessor for the next segment, with the fields of progressState that follow from it.
type resumePoint struct {
	backup.Link
	snapshot        *backup.SnapshotName
	continuousSince backup.WallTime
}

// listResumePoints prefers the end of newest, which replaces any segments from a damaged one on. The
// next choice is the last upload, so that putting the damaged file back closes the gap.
func (s *shipper) listResumePoints(newest backup.Chain) (points []resumePoint) {
	appliedIndex, _ := s.Store.Applied()
	afterGap := resumePoint{Link: backup.Link{Index: appliedIndex}}
	if newest.Snapshot.Incarnation == s.leadership.Incarnation {
		end := backup.Link{Index: newest.LastIndex, Hash: newest.LastHash}
		points = append(points, resumePoint{end, &newest.Snapshot, newest.Snapshot.ContinuousSince})
	}
	// Entries that the store has lost are damage, which a new continuousSince would hide.
	if previous := s.progress.getState(); previous.lastIndex > newest.LastIndex && previous.continuousSince != 0 {
		afterGap.continuousSince = previous.continuousSince
		lastUpload := backup.Link{Index: previous.lastIndex, Hash: previous.lastHash}
		points = append(points, resumePoint{lastUpload, nil, previous.continuousSince})
	} else if len(points) > 0 && newest.IsBroken() {
		afterGap.continuousSince = newest.Snapshot.ContinuousSince
		points = append(points, resumePoint{newest.LastListed.GetEnd(), nil, newest.Snapshot.ContinuousSince})
	}
	return append(points, afterGap)
}

// startVolume makes the next segment the successor of previous, in a new directory.
func (s *shipper) startVolume(writer backup.WriterID, previous backup.Link) {
	s.retainLog(previous.Index + 1)
	s.volumeSegmentCount = 0
	s.progress.updateState(func(state *progressState) {
		first := backup.Position{Incarnation: s.leadership.Incarnation, Index: previous.Index + 1}
		state.volume = backup.VolumeName{Position: first, Writer: writer}
		state.lastIndex, state.lastHash = previous.Index, previous.Hash
	})
}

// shipLog writes the entries that the replica has applied and synced.
func (s *shipper) shipLog(ctx context.Context) error {
	appliedIndex, appliedTerm := s.Store.Applied()
	if appliedTerm > s.start.Term {
		return &replica.NotLeaderError{}
	}
	for {
		shipped := s.progress.getState()
		next := backup.NewSegment(shipped.volume, backup.Link{Index: shipped.lastIndex, Hash: shipped.lastHash})
		if err := s.shipSegment(ctx, next, appliedIndex); err != nil {
			return err
		}
		if next.IsEmpty() {
			s.lastSuccessTime = time.Now()
			return nil
		}
		// Nothing relies on a segment before a mark would show its loss.
		if err := s.writeMark(ctx, next); err != nil {
			return err
		}
		s.retainLog(next.Name.Index + 1)
		s.progress.updateState(func(state *progressState) {
			state.lastIndex, state.lastHash = next.Name.Index, next.Name.Hash
			state.clearLogFailure()
			state.lastTime, state.logSize = cmp.Or(next.LastTime, state.lastTime), state.logSize+next.Name.Size
			state.maxTime = max(state.maxTime, next.Name.Time)
		})
		if s.volumeSegmentCount++; s.volumeSegmentCount == backup.MaxVolumeSegmentCount {
			s.startVolume(shipped.volume.Writer, next.Name.GetEnd())
		}
	}
}

// shipSegment uploads from the leader's log if it can, and else from that of another member.
func (s *shipper) shipSegment(ctx context.Context, next *backup.Segment, lastIndex uint64) error {
	if err := copyEntries(ctx, next, s.replica, lastIndex, s.target); !errors.Is(err, errGap) {
		return err
	}
	err := s.copyFromMember(ctx, next, lastIndex)
	if errors.Is(err, errNoAnswer) {
		s.noAnswerCount++
	} else {
		s.noAnswerCount = 0
	}
	hasTimedOut := s.noAnswerCount >= maxNoAnswerCount || time.Since(s.lastSuccessTime) > maxRetentionWithoutProgress
	if err != nil && hasTimedOut {
		return errGap
	}
	return err
}
