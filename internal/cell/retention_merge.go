package cell

import (
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// MergeRetention returns the settings in which each setting has the value of its latest command.
// Commands need no quorum, so each argument can include one that the other lacks. Either may be nil.
// The result is the argument with the higher revision if that lacks nothing, and otherwise has a new revision.
func MergeRetention(first, second *cellindexv1.RetentionSettings) *cellindexv1.RetentionSettings {
	newer, older := first, second
	if first == nil || second.GetRevision() > first.Revision {
		newer, older = second, first
	}
	if older == nil || older.EqualVT(newer) {
		return newer
	}
	merged := newer.CloneVT()
	missed, revisions := GetSettingRevisions(older), GetSettingRevisions(merged)
	initialRevisions := revisions.CloneVT()
	if missed.GarbagePaused > revisions.GarbagePaused {
		revisions.GarbagePaused, merged.GarbagePaused = missed.GarbagePaused, older.GarbagePaused
		merged.SourceRegionId, merged.SourceBackupUrl = older.SourceRegionId, older.SourceBackupUrl
		merged.SourceCopyTime, merged.EarlierSources = older.SourceCopyTime, older.EarlierSources
	}
	if missed.GarbageGracePeriod > revisions.GarbageGracePeriod {
		revisions.GarbageGracePeriod, merged.GarbageGracePeriod = missed.GarbageGracePeriod, older.GarbageGracePeriod
	}
	if missed.UploadInterval > revisions.UploadInterval {
		revisions.UploadInterval, merged.UploadInterval = missed.UploadInterval, older.UploadInterval
	}
	if missed.RestoreWindow > revisions.RestoreWindow {
		revisions.RestoreWindow, merged.RestoreWindow = missed.RestoreWindow, older.RestoreWindow
	}
	winner, loser := newer, older
	if missed.BackupUrl > revisions.BackupUrl {
		winner, loser = older, newer
		revisions.BackupUrl, merged.BackupUrl = missed.BackupUrl, older.BackupUrl
		merged.DisabledBackupUrl, merged.InheritedRestores = older.DisabledBackupUrl, older.InheritedRestores
		revisions.UnrecordedRevision = missed.UnrecordedRevision
		merged.BackupEnableTime, merged.ConfirmedRevision = older.BackupEnableTime, older.ConfirmedRevision
	}
	AddReplacedBackups(merged, slices.Concat(winner.ReplacedBackups, listReplacedBackups(loser, winner))...)
	if revisions.EqualVT(initialRevisions) &&
		slices.EqualFunc(merged.ReplacedBackups, newer.ReplacedBackups, (*cellindexv1.ReplacedBackup).EqualVT) {
		return newer
	}
	merged.Revision, merged.SettingRevisions = newer.Revision+1, revisions
	revisions.DescribedRevision = merged.Revision
	merged.EarliestRestoreTime = getLaterTime(newer.EarliestRestoreTime, older.EarliestRestoreTime)
	return merged
}

// GetSettingRevisions never returns nil. A node of an earlier release does not record which
// settings it has changed, so its update counts for all. settings may be nil.
func GetSettingRevisions(settings *cellindexv1.RetentionSettings) *cellindexv1.SettingRevisions {
	revision := settings.GetRevision()
	if recorded := settings.GetSettingRevisions(); recorded != nil && recorded.DescribedRevision == revision {
		return recorded
	}
	return &cellindexv1.SettingRevisions{
		BackupUrl: revision, RestoreWindow: revision, GarbageGracePeriod: revision, GarbagePaused: revision,
		UploadInterval: revision, DescribedRevision: revision, UnrecordedRevision: revision,
	}
}

func getLaterTime(first, second *timestamppb.Timestamp) *timestamppb.Timestamp {
	if second.AsTime().After(first.AsTime()) {
		return second
	}
	return first
}
