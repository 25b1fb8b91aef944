package backup

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// maxExpiryDelay lets a restore from the start of the window finish.
const maxExpiryDelay = 10 * time.Minute

// getExpiryTime returns the earliest time that a backup that ends at end must keep.
func getExpiryTime(settings *cellindexv1.RetentionSettings, end time.Time) wallTime {
	window := settings.RestoreWindow.AsDuration()
	return newWallTime(end.Add(-window - min(window, maxExpiryDelay)))
}

// deleteExpired deletes what only a restore to a time before expiryTime needs. It keeps the files
// of terms after ownTerm, whose leader may not have written their snapshot yet.
func (a archive) deleteExpired(ctx context.Context, expiryTime wallTime, ownTerm position) error {
	snapshots, err := listParsedNames(ctx, a.snapshots, "", parseSnapshotName)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	for len(snapshots) > 1 && snapshots[1].time <= expiryTime {
		snapshots = snapshots[1:]
	}
	if err := a.snapshots.deleteBlobsBefore(ctx, snapshots[0].String()); err != nil {
		return err
	}
	for _, entries := range []directory{a.log, a.tables} {
		if err := entries.deleteBlobsBefore(ctx, snapshots[0].next().String()); err != nil {
			return err
		}
	}
	referenced, err := a.readFileLists(ctx, snapshots)
	if err != nil {
		return err
	}
	nextTerm := ownTerm.next().String()
	return a.files.deleteBlobs(ctx, func(name string) bool { return referenced[name] == nil && name < nextTerm })
}

// readFileLists returns the files of snapshots by blob name.
func (a archive) readFileLists(
	ctx context.Context, snapshots []snapshotName,
) (map[string]*peerpb.BackupSnapshot_File, error) {
	filesByBlob := map[string]*peerpb.BackupSnapshot_File{}
	for _, name := range snapshots {
		var snapshot peerpb.BackupSnapshot
		if err := a.snapshots.readMessage(ctx, name.String(), &snapshot); err != nil {
			return nil, err
		}
		for _, file := range snapshot.Files {
			filesByBlob[file.Blob] = file
		}
	}
	return filesByBlob, nil
}

func (a archive) deleteAll(ctx context.Context) error {
	for _, blobs := range []directory{a.snapshots, a.log, a.tables, a.files} {
		if err := blobs.deleteBlobs(ctx, func(string) bool { return true }); err != nil {
			return err
		}
	}
	return nil
}
