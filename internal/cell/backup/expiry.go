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

// getExpiryTime returns the earliest time that a backup that ends at end must keep.
func getExpiryTime(settings *cellindexv1.RetentionSettings, end time.Time) wallTime {
	window := settings.RestoreWindow.AsDuration()
	return newWallTime(end.Add(-window - min(window, maxExpiryDelay)))
}

// dropExpired returns the snapshots that restores from instant on start from.
func dropExpired(snapshots []snapshotName, instant wallTime) []snapshotName {
	for len(snapshots) > 1 && snapshots[1].time <= instant {
		snapshots = snapshots[1:]
	}
	return snapshots
}

// deleteExpired deletes what only a restore to a time before expiryTime needs. It keeps the files
// of terms after ownTerm, whose leader may not have written their snapshot yet.
func (a archive) deleteExpired(ctx context.Context, expiryTime wallTime, ownTerm position) error {
	snapshots, err := a.listSnapshots(ctx)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	snapshots = dropExpired(snapshots, expiryTime)
	if err := a.snapshots.deleteBlobsBefore(ctx, snapshots[0].String()); err != nil {
		return err
	}
	if err := a.deleteLogBefore(ctx, snapshots[0]); err != nil {
		return err
	}
	isReferenced := map[string]bool{}
	for _, name := range snapshots {
		files, err := a.readFileList(ctx, name)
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
	return a.files.scanPages(ctx, "", func(page []blob.Entry) error {
		return a.files.deleteBlobs(ctx, slices.DeleteFunc(page, isKept))
	})
}

func (a archive) deleteLogBefore(ctx context.Context, first snapshotName) error {
	volumes, err := a.listVolumes(ctx, volumeName{})
	if err != nil {
		return err
	}
	for _, volume := range volumes {
		switch {
		case first.volume.isAfter(volume.position):
			err = a.deleteVolume(ctx, volume)
		case !volume.isAfter(first.position):
			err = a.openVolume(volume).deleteBlobsBefore(ctx, first.next().String())
		}
		if err != nil {
			return err
		}
	}
	if first.volume.writer == layout1Writer {
		return a.tables.deleteBlobsBefore(ctx, first.next().String())
	}
	// The name of the segment that overlaps the snapshot counts all of its tables.
	return a.tables.deleteBlobsBefore(ctx, first.volume.position.String())
}

func (a archive) deleteVolume(ctx context.Context, volume volumeName) error {
	if err := a.openVolume(volume).deleteBlobsBefore(ctx, afterEveryName); err != nil || volume.writer == layout1Writer {
		return err
	}
	return a.volumes.deleteBlob(ctx, volume.String())
}

func (a archive) deleteAll(ctx context.Context) error {
	if err := a.snapshots.deleteBlobsBefore(ctx, afterEveryName); err != nil {
		return err
	}
	volumes, err := a.listVolumes(ctx, volumeName{})
	for i := 0; err == nil && i < len(volumes); i++ {
		err = a.deleteVolume(ctx, volumes[i])
	}
	if err != nil {
		return err
	}
	return errors.Join(a.tables.deleteBlobsBefore(ctx, afterEveryName), a.files.deleteBlobsBefore(ctx, afterEveryName))
}
