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

func getExpiryDelay(settings *cellindexv1.RetentionSettings) time.Duration {
	return min(settings.RestoreWindow.AsDuration(), maxExpiryDelay)
}

// getKeptDuration returns how far back from its end a backup must reach.
func getKeptDuration(settings *cellindexv1.RetentionSettings) time.Duration {
	return settings.RestoreWindow.AsDuration() + getExpiryDelay(settings)
}

// listKeptSnapshots counts no interval as longer than usual, and keeps one more. A snapshot that
// a wrong clock has dated far ahead therefore expires no part of the window. The last one is at least minAge old.
func listKeptSnapshots(
	snapshots []snapshotName, settings *cellindexv1.RetentionSettings, minAge time.Duration,
) []snapshotName {
	maxAge, first := getMaxSnapshotAge(settings), len(snapshots)-1
	for remaining := max(getKeptDuration(settings)-minAge, 0) + maxAge; remaining > 0 && first > 0; first-- {
		remaining -= min(max(time.Duration(snapshots[first].time-snapshots[first-1].time), -maxAge), maxAge)
	}
	return snapshots[first:]
}

// snapshotAge bounds the age of a snapshot by a monotonic clock. The zero value bounds none.
type snapshotAge struct {
	name     snapshotName
	listTime time.Time
}

// omitExpired is listKeptSnapshots with the holds of the store.
func (b cellBackup) omitExpired(
	ctx context.Context, snapshots []snapshotName, settings *cellindexv1.RetentionSettings, aged snapshotAge,
) ([]snapshotName, error) {
	newest, minAge := snapshots[len(snapshots)-1], time.Duration(0)
	if newest == aged.name {
		minAge = time.Since(aged.listTime)
	}
	settings, err := b.extendWindow(ctx, settings, newest.time+wallTime(minAge))
	return listKeptSnapshots(snapshots, settings, minAge), err
}

// dropExpired returns the snapshots that restores from instant on start from.
func dropExpired(snapshots []snapshotName, instant wallTime) []snapshotName {
	for len(snapshots) > 1 && snapshots[1].time <= instant {
		snapshots = snapshots[1:]
	}
	return snapshots
}

// deleteExpired deletes what no restore within the window needs, unless the backup has a fork. It keeps
// the files of terms after ownTerm, whose leader may not have written their snapshot yet.
func (b cellBackup) deleteExpired(
	ctx context.Context, settings *cellindexv1.RetentionSettings, ownTerm position, aged snapshotAge,
) error {
	if forked, err := b.listForkedCells(ctx); err != nil || len(forked) > 0 {
		return err
	}
	snapshots, err := b.listSnapshots(ctx)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	if snapshots, err = b.omitExpired(ctx, snapshots, settings, aged); err != nil {
		return err
	}
	if err := b.snapshots.deleteBlobsBefore(ctx, snapshots[0].String()); err != nil {
		return err
	}
	if err := b.deleteLogBefore(ctx, snapshots[0]); err != nil {
		return err
	}
	if err := b.marks.deleteBlobsBefore(ctx, position{incarnation: snapshots[0].incarnation}.String()); err != nil {
		return err
	}
	isReferenced := map[string]bool{}
	for _, name := range snapshots {
		files, err := b.readFileList(ctx, name)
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
	return b.files.scanPages(ctx, "", func(page []blob.Entry) error {
		return b.files.deleteBlobs(ctx, slices.DeleteFunc(page, isKept))
	})
}

func (b cellBackup) deleteLogBefore(ctx context.Context, first snapshotName) error {
	volumes, err := b.listVolumes(ctx, volumeName{})
	if err != nil {
		return err
	}
	for _, volume := range volumes {
		switch {
		case first.volume.isAfter(volume.position):
			err = b.deleteVolume(ctx, volume)
		case !volume.isAfter(first.position):
			err = b.openVolume(volume).deleteBlobsBefore(ctx, first.next().String())
		}
		if err != nil {
			return err
		}
	}
	if first.volume.writer == layout1Writer {
		return b.tables.deleteBlobsBefore(ctx, first.next().String())
	}
	// The name of the segment that overlaps the snapshot counts all of its tables.
	return b.tables.deleteBlobsBefore(ctx, first.volume.position.String())
}

func (b cellBackup) deleteVolume(ctx context.Context, volume volumeName) error {
	err := b.openVolume(volume).deleteBlobsBefore(ctx, afterEveryName)
	if err != nil || volume.writer == layout1Writer {
		return err
	}
	return b.volumes.deleteBlob(ctx, volume.String())
}

func (b cellBackup) deleteAll(ctx context.Context) error {
	if err := b.snapshots.deleteBlobsBefore(ctx, afterEveryName); err != nil {
		return err
	}
	volumes, err := b.listVolumes(ctx, volumeName{})
	for i := 0; err == nil && i < len(volumes); i++ {
		err = b.deleteVolume(ctx, volumes[i])
	}
	if err != nil {
		return err
	}
	for _, remaining := range []directory{b.tables, b.files, b.marks} {
		err = errors.Join(err, remaining.deleteBlobsBefore(ctx, afterEveryName))
	}
	return err
}
