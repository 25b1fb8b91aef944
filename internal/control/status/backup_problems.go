package status

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/shell"
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
)

const (
	// maxBackupLag is well above the few seconds of a working backup. A long upload interval raises it.
	maxBackupLag = time.Minute
	// maxBackupFailureDuration outlasts several retries.
	maxBackupFailureDuration = 30 * time.Second
	// maxGarbageHoldDuration outlasts an election of the control cell and several of its rounds.
	maxGarbageHoldDuration = 30 * time.Second
)

// findBackupProblems reports the problems of each cell's backup, each stopped restore, and held garbage.
// No problem replaces another that still holds, because that would end its alert.
func findBackupProblems(regionID string, cells []*CellView, reports Reports) (problems []*cellindexv1.Problem) {
	addProblem := func(code, subject, message string) {
		problems = append(problems, newProblem(degraded, code, subject, message))
	}
	for _, cell := range cells {
		backup, name := cell.Leader.GetCell().GetBackup(), cell.Status.Id
		for _, restore := range cell.Leader.GetCell().GetStoppedRestores() {
			if restore.DryRun || !reports.isRestoreRunning(restore) {
				addProblem("restore_unfinished", name, DescribeStoppedRestore(regionID, restore))
			}
		}
		maxLag := max(maxBackupLag, 3*cell.Leader.GetCell().GetRetention().GetUploadInterval().AsDuration())
		if backup.GetDiverged() {
			addProblem("backup_diverged", name,
				"its backup belongs to another copy of the cell; run 'cellindex backup status'")
			continue
		}
		if backup.GetProblemDuration().AsDuration() > maxBackupFailureDuration {
			addProblem("backup_failing", name, "its backup fails: "+backup.Problem)
		}
		if backup.GetDamage() != "" {
			addProblem("backup_damaged", name, "a part of the restore window is lost; run 'cellindex backup status'")
		}
		if lag := backup.GetLag().AsDuration(); lag > maxLag {
			addProblem("backup_lagging", name,
				fmt.Sprintf("its backup is %v behind; run 'cellindex backup status'", lag.Round(time.Second)))
		}
	}
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		if failure := reports[node].MapBackupFailure; failure != "" {
			addProblem("backup_failing", node, "the region's backup fails: "+failure)
		}
	}
	return slices.Concat(problems, findGarbageProblems(cells), findStoppedStandbys(regionID, cells))
}

func (r Reports) isRestoreRunning(restore *cellindexv1.RestoreBucketRequest) bool {
	for _, report := range r {
		for _, running := range report.RunningRestores {
			if running.Account == restore.Account && running.Bucket == restore.Bucket &&
				running.Time.AsTime().Equal(restore.Time.AsTime()) {
				return true
			}
		}
	}
	return false
}

// findStoppedStandbys names one bucket of each cell.
func findStoppedStandbys(regionID string, cells []*CellView) (problems []*cellindexv1.Problem) {
	for _, cell := range cells {
		contents := cell.Leader.GetCell().GetContents()
		if source := contents.GetStoppedStandbySource(); source != nil {
			bucket := source.Account + "/" + source.Name
			problems = append(problems, newProblem(degraded, "standby_stopped", cell.Status.Id, fmt.Sprintf(
				"the garbage of bucket %q waits for the standby %q, which does not advance. Run its replication "+
					"again. If it was promoted, replicate from it with --overwrite. If it is gone, run: %s",
				bucket, contents.StoppedStandby,
				shell.FormatCommand(regionID, "bucket release-hold", []string{bucket, contents.StoppedStandby}))))
		}
	}
	return problems
}

// findGarbageProblems returns at most one problem, because all cells get their release limits from one leader.
func findGarbageProblems(cells []*CellView) []*cellindexv1.Problem {
	holding := slices.DeleteFunc(slices.Clone(cells), func(cell *CellView) bool {
		report := cell.Leader.GetCell()
		return report.GetContents().GetGarbageRecordCount() == 0 ||
			time.Duration(report.GetReleaseLimit().GetHoldDuration()) <= maxGarbageHoldDuration
	})
	if len(holding) == 0 {
		return nil
	}
	message := fmt.Sprintf("garbage waits for a release limit in %s; the control cell grants limits while it serves, "+
		"runs this release and reaches most nodes", english.Plural(len(holding), "cell", ""))
	return []*cellindexv1.Problem{newProblem(degraded, "garbage_held", holding[0].Status.Id, message)}
}

// DescribeStoppedRestore ends with the command that finishes restore.
func DescribeStoppedRestore(regionID string, restore *cellindexv1.RestoreBucketRequest) string {
	if restore.DryRun {
		return fmt.Sprintf("an unfinished restore has changed nothing yet, but withholds the garbage of %s; "+
			"unless it still runs, repeat it, which also ends it if it is refused: %s",
			shell.QuoteWord(restore.Account+"/"+restore.Bucket), cellbackup.FormatRestoreCommand(regionID, restore))
	}
	return fmt.Sprintf("an unfinished restore has left %s with a mix of two states; restore a time that "+
		"'cellindex backup status' shows if this command is refused: %s",
		shell.QuoteWord(restore.Account+"/"+restore.Bucket), cellbackup.FormatRestoreCommand(regionID, restore))
}
