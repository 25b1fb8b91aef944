package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	// A snapshot is due after MaxSnapshotAge, or once the log since the last one reaches both
	// minSnapshotLogSize and the store's size divided by snapshotLogDivisor. That bounds the
	// replay of a restore, and the uploaded bytes per logged byte.
	minSnapshotLogSize = 256 << 20
	snapshotLogDivisor = 8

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
			s.service.Config.Logger.Warn("backup snapshot failed", "cell", s.Cell, "error", err)
			concurrent.Sleep(ctx, snapshotRetryDelay)
		}
	}
}

// expireStalledBackup follows a failed upload, so that a shorter window makes room in a full store. It does
// nothing unless a snapshot expires, because the next upload reuses the files of the failed one.
func (s *shipper) expireStalledBackup(ctx context.Context) {
	snapshots, err := s.target.ListSnapshots(ctx)
	if err != nil || len(snapshots) == 0 {
		return
	}
	// A deposed leader can have missed a longer window.
	if _, err := s.Leader.Confirm(ctx); err != nil {
		return
	}
	if newest := snapshots[len(snapshots)-1]; newest != s.stalledSnapshot.Name {
		s.stalledSnapshot = backup.SnapshotAge{Name: newest, ListTime: time.Now()}
	}
	kept, err := s.target.OmitExpired(ctx, snapshots, s.Leader.Retention.Settings(), s.stalledSnapshot)
	if err == nil && (s.isExpiryIncomplete || len(kept) < len(snapshots)) {
		s.isExpiryIncomplete = s.expireBackup(ctx) != nil
	}
}

// expireBackup must not overlap the upload of a snapshot.
func (s *shipper) expireBackup(ctx context.Context) error {
	if s.RestoreSlot.TryAcquire(1) {
		// After a failure, a hold stays until the next expiry.
		_ = s.ReleaseHolds(ctx, s.target)
		s.RestoreSlot.Release(1)
	}
	if err := s.storePendingHolds(ctx, s.target); err != nil {
		return err
	}
	return s.target.DeleteExpired(ctx, s.Leader.Retention.Settings(), s.leadership, s.stalledSnapshot)
}

func (s progressState) hasClockGoneBack(now backup.WallTime) bool {
	return time.Duration(s.maxTime-now) >= backup.MaxClockSkew
}

func (s *shipper) isSnapshotDue() bool {
	state := s.progress.getState()
	if state.snapshot == nil {
		return true
	}
	maxAge := backup.GetMaxSnapshotAge(s.Leader.Retention.Settings())
	return state.lastTime.Wall.Sub(state.snapshot.Time.ToTime()) >= maxAge ||
		state.hasClockGoneBack(backup.NewWallTime(state.lastTime.Wall)) ||
		(state.logSize >= minSnapshotLogSize && uint64(state.logSize) >= s.Store.DiskUsage()/snapshotLogDivisor)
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
	appliedIndex, _ := s.Store.Applied()
	s.UploadRequests.AddRequest()
	for s.progress.getState().lastIndex < appliedIndex {
		if !concurrent.Sleep(ctx, logPollInterval) {
			return ctx.Err()
		}
	}
	// A later leader may have expired the files.
	if _, err := s.Leader.Confirm(ctx); err != nil {
		return err
	}
	name.ContinuousSince = cmp.Or(before.continuousSince, name.Time)
	if before.hasClockGoneBack(name.Time) {
		name.ContinuousSince = name.Time
	}
	if before.volume.Writer != backup.Layout1Writer {
		name.Volume = before.volume
	}
	if err := s.target.Snapshots.WriteMessage(ctx, name.String(), snapshot); err != nil {
		return err
	}
	s.progress.updateState(func(state *progressState) {
		state.snapshot, state.continuousSince = &name, name.ContinuousSince
		state.intactSince = min(state.intactSince, name.Time)
		state.logSize -= before.logSize
		if state.maxTime == before.maxTime {
			state.maxTime = name.Time
		}
		state.maxTime = max(state.maxTime, name.Time)
	})
	if before.snapshot == nil {
		s.checkRequests.AddRequest()
	}
	return nil
}

// uploadCheckpoint writes the files of a new checkpoint that the store lacks.
func (s *shipper) uploadCheckpoint(ctx context.Context) (name backup.SnapshotName, _ *peerpb.BackupSnapshot, _ error) {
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
	checkpoint, err := s.Store.NewCheckpoint()
	if err != nil {
		return name, nil, err
	}
	defer checkpoint.Close()
	instant, err := s.commitEntry(ctx)
	if err != nil {
		return name, nil, err
	}

	snapshot := &peerpb.BackupSnapshot{ProtocolVersion: s.Leader.Replica().Descriptor().GetProtocolVersion()}
	for _, fileName := range checkpoint.FileNames() {
		file, err := s.uploadFile(ctx, checkpoint, fileName, reusable)
		if err != nil {
			return name, nil, err
		}
		snapshot.Files = append(snapshot.Files, file)
	}
	index, _ := checkpoint.Applied()
	position := backup.Position{Incarnation: s.leadership.Incarnation, Index: index}
	return backup.SnapshotName{Position: position, Time: instant}, snapshot, nil
}

// commitEntry returns the time of an applied entry that began after the call.
func (s *shipper) commitEntry(ctx context.Context) (backup.WallTime, error) {
	if err := s.Leader.LogTime(ctx); err != nil {
		return 0, err
	}
	view := s.Store.NewView()
	defer view.Close()
	logged, err := cell.ReadEntryTime(view)
	return backup.NewWallTime(logged.Wall), err
}

// reusableFiles are the blobs that no earlier leader would expire: those of this term and
// those of the newest snapshot.
type reusableFiles struct {
	// blobByContent has the part of each name after the term as its key.
	blobByContent map[string]string
	stored        backup.Listing
}

func (s *shipper) listReusableFiles(ctx context.Context) (reusableFiles, error) {
	stored, err := s.target.TakeInventory(ctx)
	reusable := reusableFiles{map[string]string{}, stored.Files}
	if err != nil || len(stored.Snapshots) == 0 {
		return reusable, err
	}
	// A damaged snapshot must not prevent its replacement.
	files, _ := s.target.ReadFileList(ctx, stored.Snapshots[len(stored.Snapshots)-1])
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
	if s.target.CheckFile(stored, reusable.stored) == nil {
		return stored, nil
	}
	file, err := checkpoint.OpenFile(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	limited := blob.Content{Source: file, Size: stored.Size, Limiter: s.service.snapshotLimiter}
	return stored, s.target.Files.WriteBlob(ctx, stored.Blob, limited)
}

// runMerges leaves readers as much time to finish with the parts as the expiry does.
func (s *shipper) runMerges(ctx context.Context) {
	for concurrent.Sleep(ctx, backup.GetExpiryDelay(s.Leader.Retention.Settings())) {
		state := s.progress.getState()
		if state.snapshot == nil || state.logFailure != nil {
			continue
		}
		err := s.target.MergeSegments(ctx, *state.snapshot, s.service.snapshotSlot)
		if err != nil && ctx.Err() == nil {
			s.service.Config.Logger.Warn("merge of backup segments failed", "cell", s.Cell, "error", err)
		}
	}
}
