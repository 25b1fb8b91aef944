package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/status"
)

// provisionalCheckTimeout keeps a store that does not answer from delaying the status.
const provisionalCheckTimeout = 2 * time.Second

func (r *region) listSilentNodes() (names []string) {
	for _, node := range r.routingMap.Nodes() {
		if r.reports[node.Name] == nil {
			names = append(names, node.Name)
		}
	}
	return names
}

// markIfProvisional follows the retirements of an update that enables the backup of settings.
//
// Invariant: a new backup is provisional if the silent nodes can have recovered a cell, which takes more than half of
// all nodes, or if they would follow the last backup without learning of the new one after the others are destroyed.
func (r *region) markIfProvisional(
	ctx context.Context, previous, settings *cellindexv1.RetentionSettings, hasFailedRetirement bool,
) error {
	silentNodes := r.listSilentNodes()
	mayBeDiscarded := settings.BackupUrl != previous.BackupUrl && 2*len(silentNodes) > r.routingMap.NodeCount()
	if len(silentNodes) == 0 {
		return nil
	}
	if !mayBeDiscarded && !hasFailedRetirement {
		if isRecorded, err := r.isReplacementRecorded(ctx, previous, settings); isRecorded || err != nil {
			return err
		}
	}
	record := func(ctx context.Context, stored *backup.Region) error {
		return stored.RecordProvisional(ctx, settings, silentNodes)
	}
	return updateStore(ctx, settings.BackupUrl, r.routingMap.RegionID(), record)
}

// isReplacementRecorded reports whether the last backup of previous names that of settings, and shows no other
// side of a partition. It is true for the first backup, which must be restorable although a node is down.
// It fails only if settings keep the URL and its store is unreadable, because the update can then be repeated.
func (r *region) isReplacementRecorded(
	ctx context.Context, previous, settings *cellindexv1.RetentionSettings,
) (bool, error) {
	lastURL := cmp.Or(previous.BackupUrl, previous.DisabledBackupUrl)
	if lastURL == "" {
		return len(previous.ReplacedBackups) == 0, nil
	}
	checkStore := func(ctx context.Context, stored *backup.Region) error {
		if err := stored.CheckSoleRetirement(ctx, previous, settings); err != nil {
			return err
		}
		if settings.BackupUrl == previous.BackupUrl {
			return nil // The backup stays active, and keeps its own records.
		}
		return stored.CheckNotProvisional(ctx)
	}
	err := updateStore(ctx, lastURL, r.routingMap.RegionID(), checkStore)
	if settings.BackupUrl == previous.BackupUrl && !errors.Is(err, backup.ErrRetirementCount) {
		return err == nil, err
	}
	return err == nil, nil
}

// confirmProvisionalBackup fails while stored, the backup of settings, must stay provisional. A recovered cell that
// has returned replaces the discarded state only with its first snapshot.
func (s BackupService) confirmProvisionalBackup(
	ctx context.Context, stored *backup.Region, settings *cellindexv1.RetentionSettings,
) error {
	provisionalErr := stored.CheckNotProvisional(ctx)
	if !errors.Is(provisionalErr, backup.ErrProvisional) {
		return provisionalErr
	}
	r, err := s.observeRegion(ctx)
	if err != nil {
		return err
	}
	hasOtherBackup := func(observed *status.CellView) bool {
		enableTime := observed.Leader.GetCell().GetRetention().GetBackupEnableTime()
		return !enableTime.AsTime().Equal(settings.BackupEnableTime.AsTime())
	}
	if slices.ContainsFunc(r.cells, hasOtherBackup) || !r.isWritingEveryBackup() {
		return provisionalErr
	}
	if err := stored.DeleteProvisionalRecords(ctx, r.listSilentNodes()); err != nil {
		return err
	}
	return stored.CheckNotProvisional(ctx)
}

// describeMapProblem corrects the report of the control cell, which checks stored only after a delay and can be down.
func (r *region) describeMapProblem(
	ctx context.Context, stored *backup.Region, settings *cellindexv1.RetentionSettings,
) (problem string) {
	for _, report := range r.reports {
		problem = max(problem, report.MapBackupFailure)
	}
	ctx, cancel := context.WithTimeout(ctx, provisionalCheckTimeout)
	defer cancel()
	if problem == backup.ErrInactive.Error() && stored.CheckActive(ctx, settings) == nil {
		problem = ""
	}
	if problem == "" {
		if err := stored.CheckNotProvisional(ctx); errors.Is(err, backup.ErrProvisional) {
			return err.Error()
		}
	}
	return problem
}
