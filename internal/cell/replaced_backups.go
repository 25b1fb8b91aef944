package cell

import (
	"cmp"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// maxRetiredBackupCount bounds the replaced backups. Every backup before that many retired ones counts as retired.
const maxRetiredBackupCount = 16

// AddReplacedBackups merges added into settings, in which a backup that is once retired stays so.
//
// Invariant: no cell releases the garbage of a backup that it has written before that backup is retired or abandoned.
func AddReplacedBackups(settings *cellindexv1.RetentionSettings, added ...*cellindexv1.ReplacedBackup) {
	all := slices.Concat(settings.ReplacedBackups, added)
	slices.SortFunc(all, func(a, b *cellindexv1.ReplacedBackup) int {
		return cmp.Or(b.EnableTime.AsTime().Compare(a.EnableTime.AsTime()), cmp.Compare(a.UnretiredUrl, b.UnretiredUrl))
	})
	all = slices.CompactFunc(all, func(a, b *cellindexv1.ReplacedBackup) bool {
		return a.EnableTime.AsTime().Equal(b.EnableTime.AsTime())
	})
	settings.ReplacedBackups = nil
	for i, retiredCount := 0, 0; i < len(all) && retiredCount < maxRetiredBackupCount; i++ {
		replaced := all[i].CloneVT()
		// A store that is in use again needs no retirement.
		if replaced.UnretiredUrl == "" || blob.IsSameURL(replaced.UnretiredUrl, settings.BackupUrl) {
			replaced.UnretiredUrl = ""
			retiredCount++
		}
		settings.ReplacedBackups = append(settings.ReplacedBackups, replaced)
	}
}

// ListUnretiredURLs returns the replaced backups whose garbage settings withhold. settings may be nil.
func ListUnretiredURLs(settings *cellindexv1.RetentionSettings) (urls []string) {
	for _, replaced := range settings.GetReplacedBackups() {
		if replaced.UnretiredUrl != "" {
			urls = append(urls, replaced.UnretiredUrl)
		}
	}
	return urls
}

// MarkBackupsRetired releases the garbage of every replaced backup of settings.
func MarkBackupsRetired(settings *cellindexv1.RetentionSettings) {
	for _, replaced := range settings.ReplacedBackups {
		replaced.UnretiredUrl = ""
	}
	AddReplacedBackups(settings)
}

// listReplacedBackups returns the replaced backups of loser, and its own if the URL of winner prevails over it.
// An update through a node of an earlier release does not record what it has retired.
func listReplacedBackups(loser, winner *cellindexv1.RetentionSettings) []*cellindexv1.ReplacedBackup {
	isRecorded := GetSettingRevisions(loser).BackupUrl > GetSettingRevisions(winner).UnrecordedRevision
	if !isRecorded || loser.BackupUrl == "" || blob.IsSameURL(loser.BackupUrl, winner.BackupUrl) {
		return loser.ReplacedBackups
	}
	own := &cellindexv1.ReplacedBackup{EnableTime: loser.BackupEnableTime, UnretiredUrl: loser.BackupUrl}
	return append(slices.Clone(loser.ReplacedBackups), own)
}
