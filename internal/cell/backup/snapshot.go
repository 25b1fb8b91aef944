package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	// A snapshot is due after maxSnapshotAge, or once the log since the last one reaches both
	// minSnapshotLogSize and the store's size divided by snapshotLogDivisor. That bounds the
	// replay of a restore, and the uploaded bytes per logged byte.
	maxSnapshotAge     = time.Hour
	minSnapshotLogSize = 256 << 20
	snapshotLogDivisor = 8
	// A snapshot is also due once the clock has gone back by maxClockSkew, because a restore
	// replays the log only up to the first entry with a later time.
	maxClockSkew = 10 * time.Second

	// snapshotTimeout bounds how long a checkpoint keeps deleted files on the disk. The next
	// attempt reuses the files that were uploaded.
	snapshotTimeout    = 15 * time.Minute
	snapshotRetryDelay = 10 * time.Second
	logPollInterval    = 20 * time.Millisecond
)

// runSnapshots writes each snapshot when it is due, and then expires the backup.
func (s *shipper) runSnapshots(ctx context.Context) {
	for lastExpired := s.progress.getState().snapshot; ; concurrent.Sleep(ctx, settingsPollInterval) {
		_ = s.storePendingHolds(ctx, s.target) // The expiry reports a failure.
		err := s.writeSnapshotIfDue(ctx)
		if newest := s.progress.getState().snapshot; err == nil && newest != nil && newest != lastExpired {
			if err = s.expireBackup(ctx); err == nil {
				lastExpired = newest
			}
		} else if err != nil {
			s.expireStalledBackup(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		s.progress.updateState(func(state *progressState) { state.snapshotFailure = err })
		if err != nil {
			s.service.config.Logger.Warn("backup snapshot failed", "cell", s.cell, "error", err)
			concurrent.Sleep(ctx, snapshotRetryDelay)
		}
	}
}

// expireStalledBackup follows a failed upload, so that a shorter window makes room in a full store. It does
// nothing unless a snapshot expires, because the next upload reuses the files of the failed one.
func (s *shipper) expireStalledBackup(ctx context.Context) {
	snapshots, err := s.target.listSnapshots(ctx)
	if err != nil || len(snapshots) == 0 {
		return
	}
	// A deposed leader can have missed a longer window.
	if _, err := s.leader.Confirm(ctx); err != nil {
		return
	}
	if newest := snapshots[len(snapshots)-1]; newest != s.stalledSnapshot.name {
		s.stalledSnapshot = snapshotAge{newest, time.Now()}
	}
	kept, err := s.target.omitExpired(ctx, snapshots, s.leader.Retention.Settings(), s.stalledSnapshot)
	if err == nil && (s.isExpiryIncomplete || len(kept) < len(snapshots)) {
		s.isExpiryIncomplete = s.expireBackup(ctx) != nil
	}
}

// expireBackup must not overlap the upload of a snapshot.
func (s *shipper) expireBackup(ctx context.Context) error {
	if s.restoreSlot.TryAcquire(1) {
		// After a failure, a hold stays until the next expiry.
		_ = s.releaseHolds(ctx, s.target)
		s.restoreSlot.Release(1)
	}
	if err := s.storePendingHolds(ctx, s.target); err != nil {
		return err
	}
	return s.target.deleteExpired(ctx, s.leader.Retention.Settings(), s.leadership, s.stalledSnapshot)
}

func (s progressState) hasClockGoneBack(now wallTime) bool {
	return time.Duration(s.maxTime-now) >= maxClockSkew
}

func getMaxSnapshotAge(settings *cellindexv1.RetentionSettings) time.Duration {
	return min(maxSnapshotAge, settings.RestoreWindow.AsDuration())
}

func (s *shipper) isSnapshotDue() bool {
	state := s.progress.getState()
	if state.snapshot == nil {
		return true
	}
	return state.lastTime.Wall.Sub(state.snapshot.time.toTime()) >= getMaxSnapshotAge(s.leader.Retention.Settings()) ||
		state.hasClockGoneBack(newWallTime(state.lastTime.Wall)) ||
		(state.logSize >= minSnapshotLogSize && uint64(state.logSize) >= s.store.DiskUsage()/snapshotLogDivisor)
}

func (s *shipper) writeSnapshotIfDue(ctx context.Context) error {
	if !s.isSnapshotDue() {
		return nil
	}
	before := s.progress.getState()
	if before.snapshot == nil {
		if err := s.storeRecoveredHolds(ctx, s.target); err != nil {
			return err
		}
	}
	name, snapshot, err := s.uploadCheckpoint(ctx)
	if err != nil {
		return err
	}
	// A snapshot is valid only together with the log up to its time.
	appliedIndex, _ := s.store.Applied()
	s.uploadRequests.addRequest()
	for s.progress.getState().lastIndex < appliedIndex {
		if !concurrent.Sleep(ctx, logPollInterval) {
			return ctx.Err()
		}
	}
	// A later leader may have expired the files.
	if _, err := s.leader.Confirm(ctx); err != nil {
		return err
	}
	name.continuousSince = cmp.Or(before.continuousSince, name.time)
	if before.hasClockGoneBack(name.time) {
		name.continuousSince = name.time
	}
	if before.volume.writer != layout1Writer {
		name.volume = before.volume
	}
	if err := s.target.snapshots.writeMessage(ctx, name.String(), snapshot); err != nil {
		return err
	}
	s.progress.updateState(func(state *progressState) {
		state.snapshot, state.continuousSince = &name, name.continuousSince
		state.intactSince = min(state.intactSince, name.time)
		state.logSize -= before.logSize
		if state.maxTime == before.maxTime {
			state.maxTime = name.time
		}
		state.maxTime = max(state.maxTime, name.time)
	})
	if before.snapshot == nil {
		s.checkRequests.addRequest()
	}
	return nil
}

// uploadCheckpoint writes the files of a new checkpoint that the store lacks.
func (s *shipper) uploadCheckpoint(ctx context.Context) (name snapshotName, _ *peerpb.BackupSnapshot, _ error) {
	if err := s.service.snapshotSlot.Acquire(ctx, 1); err != nil {
		return name, nil, err
	}
	defer s.service.snapshotSlot.Release(1)
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	reusable, err := s.listReusableFiles(ctx)
	if err != nil {
		return name, nil, err
	}
	checkpoint, err := s.store.NewCheckpoint()
	if err != nil {
		return name, nil, err
	}
	defer checkpoint.Close()
	instant, err := s.commitEntry(ctx)
	if err != nil {
		return name, nil, err
	}

	snapshot := &peerpb.BackupSnapshot{ProtocolVersion: s.leader.Replica().Descriptor().GetProtocolVersion()}
	for _, fileName := range checkpoint.FileNames() {
		file, err := s.uploadFile(ctx, checkpoint, fileName, reusable)
		if err != nil {
			return name, nil, err
		}
		snapshot.Files = append(snapshot.Files, file)
	}
	index, _ := checkpoint.Applied()
	return snapshotName{position: position{s.leadership.incarnation, index}, time: instant}, snapshot, nil
}

// commitEntry returns the time of an applied entry that began after the call.
func (s *shipper) commitEntry(ctx context.Context) (wallTime, error) {
	if err := s.leader.LogTime(ctx); err != nil {
		return 0, err
	}
	view := s.store.NewView()
	defer view.Close()
	logged, err := cell.ReadEntryTime(view)
	return newWallTime(logged.Wall), err
}

// reusableFiles are the blobs that no earlier leader would expire: those of this term and
// those of the newest snapshot.
type reusableFiles struct {
	// blobByContent has the part of each name after the term as its key.
	blobByContent map[string]string
	stored        listing
}

func (s *shipper) listReusableFiles(ctx context.Context) (reusableFiles, error) {
	stored, err := s.target.takeInventory(ctx)
	reusable := reusableFiles{map[string]string{}, stored.files}
	if err != nil || len(stored.snapshots) == 0 {
		return reusable, err
	}
	// A damaged snapshot must not prevent its replacement.
	files, _ := s.target.readFileList(ctx, stored.snapshots[len(stored.snapshots)-1])
	for _, file := range files {
		reusable.blobByContent[file.Blob[len(s.leadership.String()):]] = file.Blob
	}
	return reusable, nil
}

func (s *shipper) uploadFile(
	ctx context.Context, checkpoint *storage.Checkpoint, name string, reusable reusableFiles,
) (*peerpb.BackupSnapshot_File, error) {
	if s.service.IsDiskFull() {
		return nil, errors.New("the disk is full, and a checkpoint would keep deleted files on it")
	}
	described, err := checkpoint.DescribeFile(name)
	if err != nil {
		return nil, err
	}
	content := fmt.Sprintf("-%d-%016x", described.Size, described.Checksum)
	stored := &peerpb.BackupSnapshot_File{
		Name:     name,
		Size:     described.Size,
		Checksum: described.Checksum,
		Blob:     cmp.Or(reusable.blobByContent[content], s.leadership.String()+content),
	}
	// Writing a damaged blob again repairs the earlier snapshots that share it.
	if s.target.checkFile(stored, reusable.stored) == nil {
		return stored, nil
	}
	file, err := checkpoint.OpenFile(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	limited := blob.Content{Source: file, Size: stored.Size, Limiter: s.service.snapshotLimiter}
	return stored, s.target.files.writeBlob(ctx, stored.Blob, limited)
}
