package cell

import (
	"cmp"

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
	missed := older.GetSettingRevisions()
	if missed == nil || missed.EqualVT(newer.SettingRevisions) {
		return newer
	}
	merged := newer.CloneVT()
	revisions := cmp.Or(merged.SettingRevisions, &cellindexv1.SettingRevisions{})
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
	if missed.BackupUrl > revisions.BackupUrl {
		revisions.BackupUrl, merged.BackupUrl = missed.BackupUrl, older.BackupUrl
		merged.BackupEnableTime, merged.ConfirmedRevision = older.BackupEnableTime, older.ConfirmedRevision
	}
	if revisions.EqualVT(initialRevisions) {
		return newer
	}
	merged.Revision, merged.SettingRevisions = newer.Revision+1, revisions
	merged.EarliestRestoreTime = getLaterTime(newer.EarliestRestoreTime, older.EarliestRestoreTime)
	return merged
}

func getLaterTime(first, second *timestamppb.Timestamp) *timestamppb.Timestamp {
	if second.AsTime().After(first.AsTime()) {
		return second
	}
	return first
}
