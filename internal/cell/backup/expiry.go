package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// maxExpiryDelay lets a restore from the start of the window finish.
const maxExpiryDelay = 10 * time.Minute

// GetExpiryDelay returns how long a state is kept after it has left the restore window.
func GetExpiryDelay(settings *cellindexv1.RetentionSettings) time.Duration {
	return min(settings.RestoreWindow.AsDuration(), maxExpiryDelay)
}

// getKeptDuration returns how far back from its end a backup must reach.
func getKeptDuration(settings *cellindexv1.RetentionSettings) time.Duration {
	return settings.RestoreWindow.AsDuration() + GetExpiryDelay(settings)
}

// listKeptSnapshots counts no interval as longer than usual, and keeps one more. A snapshot that
// a wrong clock has dated far ahead therefore expires no part of the window. The last one is at least minAge old.
func listKeptSnapshots(
	snapshots []SnapshotName, settings *cellindexv1.RetentionSettings, minAge time.Duration,
) []SnapshotName {
	maxAge, first := GetMaxSnapshotAge(settings), len(snapshots)-1
	for remaining := max(getKeptDuration(settings)-minAge, 0) + maxAge; remaining > 0 && first > 0; first-- {
		remaining -= min(max(time.Duration(snapshots[first].Time-snapshots[first-1].Time), -maxAge), maxAge)
	}
	return snapshots[first:]
}

// SnapshotAge bounds the age of a snapshot by a monotonic clock. The zero value bounds none.
type SnapshotAge struct {
	Name     SnapshotName
	ListTime time.Time
}

// OmitExpired is listKeptSnapshots with the holds of the store.
func (b CellBackup) OmitExpired(
	ctx context.Context, snapshots []SnapshotName, settings *cellindexv1.RetentionSettings, aged SnapshotAge,
) ([]SnapshotName, error) {
	newest, minAge := snapshots[len(snapshots)-1], time.Duration(0)
	if newest == aged.Name {
		minAge = time.Since(aged.ListTime)
	}
	settings, err := b.extendWindow(ctx, settings, newest.Time+WallTime(minAge))
	return listKeptSnapshots(snapshots, settings, minAge), err
}

// DropExpired returns the snapshots that restores from instant on start from.
func DropExpired(snapshots []SnapshotName, instant WallTime) []SnapshotName {
	for len(snapshots) > 1 && snapshots[1].Time <= instant {
		snapshots = snapshots[1:]
	}
	return snapshots
}

// DeleteExpired deletes what no restore within the window needs, unless the backup has a fork. It keeps
// the files of terms after ownTerm, whose leader may not have written their snapshot yet.
func (b CellBackup) DeleteExpired(
	ctx context.Context, settings *cellindexv1.RetentionSettings, ownTerm Position, aged SnapshotAge,
) error {
	if forked, err := b.listForkedCells(ctx); err != nil || len(forked) > 0 {
		return err
	}
	snapshots, err := b.ListSnapshots(ctx)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	if snapshots, err = b.OmitExpired(ctx, snapshots, settings, aged); err != nil {
		return err
	}
	if err := b.Snapshots.deleteBlobsBefore(ctx, snapshots[0].String()); err != nil {
		return err
	}
	if err := b.deleteLogBefore(ctx, snapshots[0]); err != nil {
		return err
	}
	if err := b.Marks.deleteBlobsBefore(ctx, Position{Incarnation: snapshots[0].Incarnation}.String()); err != nil {
		return err
	}
	isReferenced := map[string]bool{}
	for _, name := range snapshots {
		files, err := b.ReadFileList(ctx, name)
		if errors.Is(err, ErrDamaged) {
			return nil // Any file may belong to it, until it expires. The checker reports it.
		} else if err != nil {
			return err
		}
		for _, file := range files {
			isReferenced[file.Blob] = true
		}
	}
	nextTerm := ownTerm.next().String()
	isKept := func(file blob.Entry) bool { return isReferenced[file.Name] || file.Name >= nextTerm }
	return b.Files.scanPages(ctx, "", func(page []blob.Entry) error {
		return b.Files.deleteBlobs(ctx, slices.DeleteFunc(page, isKept))
	})
}

func (b CellBackup) deleteLogBefore(ctx context.Context, first SnapshotName) error {
	volumes, err := b.listVolumes(ctx, VolumeName{})
	if err != nil {
		return err
	}
	for _, volume := range volumes {
		switch {
		case first.Volume.IsAfter(volume.Position):
			err = b.deleteVolume(ctx, volume)
		case !volume.IsAfter(first.Position):
			err = b.openVolume(volume).deleteBlobsBefore(ctx, first.next().String())
		}
		if err != nil {
			return err
		}
	}
	if first.Volume.Writer == Layout1Writer {
		return b.Tables.deleteBlobsBefore(ctx, first.next().String())
	}
	// The name of the segment that overlaps the snapshot counts all of its tables.
	return b.Tables.deleteBlobsBefore(ctx, first.Volume.Position.String())
}

func (b CellBackup) deleteVolume(ctx context.Context, volume VolumeName) error {
	err := b.openVolume(volume).deleteBlobsBefore(ctx, afterEveryName)
	if err != nil || volume.Writer == Layout1Writer {
		return err
	}
	return b.volumes.DeleteBlob(ctx, volume.String())
}

func (b CellBackup) deleteAll(ctx context.Context) error {
	if err := b.Snapshots.deleteBlobsBefore(ctx, afterEveryName); err != nil {
		return err
	}
	volumes, err := b.listVolumes(ctx, VolumeName{})
	for i := 0; err == nil && i < len(volumes); i++ {
		err = b.deleteVolume(ctx, volumes[i])
	}
	if err != nil {
		return err
	}
	for _, remaining := range []Directory{b.Tables, b.Files, b.Marks} {
		err = errors.Join(err, remaining.deleteBlobsBefore(ctx, afterEveryName))
	}
	return err
}
