package status

import (
	"fmt"
	"maps"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell"
)

// FindNewestRetention merges recorded with the settings that the leaders of cells report.
// It returns nil if the settings were never changed.
func FindNewestRetention(recorded *cellindexv1.RetentionSettings, cells []*CellView) *cellindexv1.RetentionSettings {
	newest := recorded
	for _, observed := range cells {
		newest = cell.MergeRetention(newest, observed.Leader.GetCell().GetRetention())
	}
	return newest
}

func summarizeRetention(
	recorded *cellindexv1.RetentionSettings, cells []*CellView, reports Reports,
) *cellindexv1.RetentionSummary {
	settings := FindNewestRetention(recorded, cells)
	summary := &cellindexv1.RetentionSummary{
		BackupEnabled: settings.GetBackupUrl() != "", GarbagePaused: settings.GetGarbagePaused(),
	}
	addError := func(subject, message string) {
		if message != "" {
			summary.BackupErrors = append(summary.BackupErrors, subject+": "+message)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		addError(node, reports[node].MapBackupFailure)
	}
	for _, cell := range cells {
		backup := cell.Leader.GetCell().GetBackup()
		if backup.GetLag() != nil && backup.Lag.AsDuration() >= summary.BackupLag.AsDuration() {
			summary.BackupLag = backup.Lag
		}
		addError(cell.Status.Id, backup.GetProblem())
		addError(cell.Status.Id, backup.GetDamage())
	}
	return summary
}

// DescribeBackup returns the state of the backup in one word, and its lag unless it is off.
func DescribeBackup(summary *cellindexv1.RetentionSummary) (state, lag string) {
	if !summary.GetBackupEnabled() {
		return "off", ""
	}
	state, lag = "on", "lag unknown"
	if len(summary.BackupErrors) > 0 {
		state = "failing"
	}
	if summary.BackupLag != nil {
		lag = fmt.Sprint("lag ", summary.BackupLag.AsDuration().Round(time.Second))
	}
	return state, lag
}
