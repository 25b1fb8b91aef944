package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// Nodes that do not answer an update can run a recovered cell behind a partition, and free the locations of the new
// backup. Unless the update has ruled that out, the backup is provisional until they have answered or left the region.
// Each blob holds RetentionSettings with SilentNodes.
const provisionalDirectory = "provisional"

// ErrProvisional is wrapped by the error for a backup whose locations silent nodes can have freed.
var ErrProvisional = errors.New("the backup is provisional")

// RecordProvisional precedes the activation of the backup by settings.
func (r *Region) RecordProvisional(
	ctx context.Context, settings *cellindexv1.RetentionSettings, silentNodes []string,
) error {
	record := RedactSettings(settings)
	record.SilentNodes = silentNodes
	return r.root.openSubdirectory(provisionalDirectory).writeMirrored(ctx, revisionName(settings.Revision), record)
}

// CheckNotProvisional returns an error that wraps ErrProvisional and ErrRetired while the backup has such a record.
func (r *Region) CheckNotProvisional(ctx context.Context) error {
	revision, err := r.findNewestRevision(ctx, provisionalDirectory)
	if revision == 0 {
		return err
	}
	return fmt.Errorf("%w until the nodes that did not answer 'backup enable' have returned or are removed, and "+
		"every cell writes it. They can run a recovered cell behind a partition, so it %w", ErrProvisional, ErrRetired)
}

// DeleteProvisionalRecords deletes the records that name none of silentNodes. An unreadable one names every node.
func (r *Region) DeleteProvisionalRecords(ctx context.Context, silentNodes []string) error {
	records := r.root.openSubdirectory(provisionalDirectory)
	revisions, err := listMirroredNames(ctx, records, parseRevisionName)
	for _, revision := range revisions {
		var record cellindexv1.RetentionSettings
		readErr := records.readMessage(ctx, revision.String(), &record)
		isNamed := func(node string) bool { return readErr != nil || slices.Contains(record.SilentNodes, node) }
		if !slices.ContainsFunc(silentNodes, isNamed) {
			err = errors.Join(err, records.openMirror().deleteBlob(ctx, revision.String()),
				records.deleteBlob(ctx, revision.String()))
		}
	}
	return err
}

// ErrRetirementCount is wrapped by the error of CheckSoleRetirement for a retirement by another update.
var ErrRetirementCount = errors.New("the backup has an unexpected number of retirements")

// CheckSoleRetirement fails unless r was retired, since its last activation, by exactly the updates that lead through
// previous to settings. r is the last backup of previous.
func (r *Region) CheckSoleRetirement(ctx context.Context, previous, settings *cellindexv1.RetentionSettings) error {
	retirements, err := r.listCurrentRetirements(ctx)
	if err != nil {
		return err
	}
	expectedCount := 0
	if previous.BackupUrl == "" {
		expectedCount++
	}
	if !blob.IsSameURL(r.url, settings.BackupUrl) {
		if expectedCount++; !slices.Contains(retirements, revisionName(settings.Revision)) {
			return fmt.Errorf("the backup has no retirement with revision %d", settings.Revision)
		}
	}
	if len(retirements) != expectedCount {
		return fmt.Errorf("%w: %d, expected %d", ErrRetirementCount, len(retirements), expectedCount)
	}
	return nil
}
