package cell

import (
	"cmp"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// The control cell orders every change of the retention settings except a pause, which any node can add. A pause
// therefore has its own revision, and a resume undoes only the pauses that it has seen.
// See journal/ordered-settings.md.

// MergeRetention returns the later of two settings, or first if neither is, with the later of their pauses and resumes.
// Either may be nil. It modifies neither, and can return one of them.
func MergeRetention(first, second *cellindexv1.RetentionSettings) *cellindexv1.RetentionSettings {
	newer, older := first, second
	if first == nil || CompareRetention(second, first) > 0 {
		newer, older = second, first
	}
	missed, current := GetPauseRevision(older), GetPauseRevision(newer)
	if missed < current || (missed == current && (!older.GetGarbagePaused() || newer.GarbagePaused)) {
		return newer
	}
	return withPause(newer, older.GarbagePaused, missed)
}

// CompareRetention orders two settings, and ignores their pauses. Either may be nil.
func CompareRetention(a, b *cellindexv1.RetentionSettings) int {
	// A pause by protocol version 4 has raised Revision, although its other settings can be outdated.
	getLastChange := func(settings *cellindexv1.RetentionSettings) uint64 {
		revisions := getSettingRevisions(settings)
		return max(revisions.BackupUrl, revisions.RestoreWindow, revisions.GarbageGracePeriod, revisions.UploadInterval)
	}
	return cmp.Or(
		cmp.Compare(a.GetControlEpoch(), b.GetControlEpoch()),
		cmp.Compare(getLastChange(a), getLastChange(b)),
		cmp.Compare(a.GetRevision(), b.GetRevision()),
	)
}

// PauseGarbage returns a paused copy of settings. The pause prevails over each resume that has seen no later pause
// than known has, whatever now is.
func PauseGarbage(settings, known *cellindexv1.RetentionSettings, now time.Time) *cellindexv1.RetentionSettings {
	return withPause(settings, true, max(GetPauseRevision(known)+2, uint64(now.UnixMicro())))
}

// RestorePause returns a copy of settings with the pause of revision, which must exceed their GetPauseRevision.
func RestorePause(settings *cellindexv1.RetentionSettings, revision uint64) *cellindexv1.RetentionSettings {
	return withPause(settings, true, revision)
}

// ResumeGarbage returns settings without their pause. The result undoes no later pause.
func ResumeGarbage(settings *cellindexv1.RetentionSettings) *cellindexv1.RetentionSettings {
	if !settings.GarbagePaused {
		return settings
	}
	return withPause(settings, false, GetPauseRevision(settings)+1)
}

func withPause(settings *cellindexv1.RetentionSettings, isPaused bool, revision uint64) *cellindexv1.RetentionSettings {
	next := settings.CloneVT()
	next.SettingRevisions = getSettingRevisions(next)
	next.GarbagePaused, next.SettingRevisions.GarbagePaused = isPaused, revision
	return next
}

// GetPauseRevision returns the revision of the last pause or resume. That of a pause is at least its Unix time in
// microseconds. settings may be nil.
func GetPauseRevision(settings *cellindexv1.RetentionSettings) uint64 {
	return getSettingRevisions(settings).GarbagePaused
}

// SetRevision gives revision to all of settings except their pause.
func SetRevision(settings *cellindexv1.RetentionSettings, revision uint64) {
	settings.Revision, settings.SettingRevisions = revision, newSettingRevisions(revision, GetPauseRevision(settings))
}

// getSettingRevisions never returns nil. An update that has not recorded them counts for all. settings may be nil.
func getSettingRevisions(settings *cellindexv1.RetentionSettings) *cellindexv1.SettingRevisions {
	revision := settings.GetRevision()
	if recorded := settings.GetSettingRevisions(); recorded != nil && recorded.DescribedRevision == revision {
		return recorded
	}
	return newSettingRevisions(revision, revision)
}

// newSettingRevisions sets every field, so that a node of protocol version 4 also takes the settings as a whole.
func newSettingRevisions(revision, pauseRevision uint64) *cellindexv1.SettingRevisions {
	return &cellindexv1.SettingRevisions{
		BackupUrl: revision, RestoreWindow: revision, GarbageGracePeriod: revision, GarbagePaused: pauseRevision,
		UploadInterval: revision, DescribedRevision: revision, UnrecordedRevision: revision,
	}
}

// ListUnretiredURLs returns the backups that protocol version 4 has replaced without a retirement. Cells withhold
// all garbage until the control cell has retired them. settings may be nil.
func ListUnretiredURLs(settings *cellindexv1.RetentionSettings) (urls []string) {
	for _, replaced := range settings.GetReplacedBackups() {
		if replaced.UnretiredUrl != "" {
			urls = append(urls, replaced.UnretiredUrl)
		}
	}
	return urls
}
