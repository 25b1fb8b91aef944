package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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

	// snapshotTimeout bounds how long a checkpoint keeps deleted files on the disk. The next
	// attempt reuses the files that were uploaded.
	snapshotTimeout    = 15 * time.Minute
	snapshotRetryDelay = 10 * time.Second
	// presenceCheckInterval is how soon a leader notices that the store was emptied.
	presenceCheckInterval = time.Minute
	logPollInterval       = 20 * time.Millisecond
)

// runSnapshots writes each snapshot when it is due, and then expires the backup.
func (s *shipper) runSnapshots(ctx context.Context) {
	for presenceChecks := time.Tick(presenceCheckInterval); ; concurrent.Sleep(ctx, shipInterval) {
		var err error
		select {
		case <-presenceChecks:
			err = s.checkSnapshotPresence(ctx)
		default:
			err = s.writeSnapshotIfDue(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		s.progress.updateState(func(state *progressState) { state.snapshotFailure = err })
		if err != nil {
			s.service.config.Logger.Warn("backup snapshot failed", "cell", s.archive.cell, "error", err)
			concurrent.Sleep(ctx, snapshotRetryDelay)
		}
	}
}

func (s *shipper) checkSnapshotPresence(ctx context.Context) error {
	expected := s.progress.getState().snapshot
	stored, err := listParsedNames(ctx, s.archive.snapshots, "", parseSnapshotName)
	if err != nil || expected == nil || slices.Contains(stored, *expected) {
		return err
	}
	s.progress.updateState(func(state *progressState) { state.snapshot = nil })
	return fmt.Errorf("the store has lost snapshot %v", expected)
}

func (s *shipper) isSnapshotDue() bool {
	state := s.progress.getState()
	if state.snapshot == nil {
		return true
	}
	maxAge := min(maxSnapshotAge, s.leader.Retention.Settings().RestoreWindow.AsDuration())
	return state.lastTime.Wall.Sub(state.snapshot.time.toTime()) >= maxAge ||
		(state.logSize >= minSnapshotLogSize && uint64(state.logSize) >= s.store.DiskUsage()/snapshotLogDivisor)
}

func (s *shipper) writeSnapshotIfDue(ctx context.Context) error {
	if !s.isSnapshotDue() {
		return nil
	}
	coveredLogSize := s.progress.getState().logSize
	name, snapshot, err := s.uploadCheckpoint(ctx)
	if err != nil {
		return err
	}
	// A snapshot is valid only together with the log up to its time.
	appliedIndex, _ := s.store.Applied()
	for s.progress.getState().lastIndex < appliedIndex {
		if !concurrent.Sleep(ctx, logPollInterval) {
			return ctx.Err()
		}
	}
	// A later leader may have expired the files.
	if _, err := s.leader.Confirm(ctx); err != nil {
		return err
	}
	if previous := s.progress.getState().snapshot; previous != nil {
		name.continuousSince = previous.continuousSince
	}
	if err := s.archive.snapshots.writeMessage(ctx, name.String(), snapshot); err != nil {
		return err
	}
	s.progress.updateState(func(state *progressState) {
		state.snapshot = &name
		state.logSize -= coveredLogSize
	})
	return s.archive.deleteExpired(ctx, getExpiryTime(s.leader.Retention.Settings(), name.time.toTime()), s.leadership)
}

// uploadCheckpoint writes the files of a new checkpoint that the store lacks.
func (s *shipper) uploadCheckpoint(ctx context.Context) (name snapshotName, _ *peerpb.BackupSnapshot, _ error) {
	if err := s.service.snapshotSlot.Acquire(ctx, 1); err != nil {
		return name, nil, err
	}
	defer s.service.snapshotSlot.Release(1)
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	blobsByContent, err := s.listReusableFiles(ctx)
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

	snapshot := &peerpb.BackupSnapshot{}
	for _, fileName := range checkpoint.FileNames() {
		file, err := s.uploadFile(ctx, checkpoint, fileName, blobsByContent)
		if err != nil {
			return name, nil, err
		}
		snapshot.Files = append(snapshot.Files, file)
	}
	index, _ := checkpoint.Applied()
	return snapshotName{position{s.leadership.incarnation, index}, instant, instant}, snapshot, nil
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

// listReusableFiles returns, by the part of their names after the term, the blobs that no
// earlier leader would expire: those of this term and those of the newest snapshot.
func (s *shipper) listReusableFiles(ctx context.Context) (map[string]string, error) {
	snapshots, err := listParsedNames(ctx, s.archive.snapshots, "", parseSnapshotName)
	if err != nil {
		return nil, err
	}
	// A damaged snapshot must not prevent its replacement.
	newest, _ := s.archive.readFileLists(ctx, snapshots[max(len(snapshots)-1, 0):])
	names, err := s.archive.files.listNames(ctx, "")
	ownTerm, blobsByContent := s.leadership.String(), map[string]string{}
	for _, name := range names {
		if newest[name] != nil || strings.HasPrefix(name, ownTerm) {
			blobsByContent[name[len(ownTerm):]] = name
		}
	}
	return blobsByContent, err
}

func (s *shipper) uploadFile(
	ctx context.Context, checkpoint *storage.Checkpoint, name string, blobsByContent map[string]string,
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
		Name: name, Size: described.Size, Checksum: described.Checksum, Blob: blobsByContent[content],
	}
	if stored.Blob != "" {
		return stored, nil
	}
	file, err := checkpoint.OpenFile(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored.Blob = s.leadership.String() + content
	limited := blob.Content{Source: file, Size: stored.Size, Limiter: s.service.snapshotLimiter}
	return stored, s.archive.files.writeBlob(ctx, stored.Blob, limited)
}
