package cell

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// The control cell orders every change of the retention settings except a pause, which any node can add. A pause
// therefore has its own order, in pause_order.go. See journal/ordered-settings.md.

// MergeRetention returns the later of two settings, or first if neither is, with the later of their pauses and resumes.
// Either may be nil. It modifies neither, and can return one of them.
func MergeRetention(first, second *cellindexv1.RetentionSettings) *cellindexv1.RetentionSettings {
	newer, older := first, second
	if first == nil || CompareRetention(second, first) > 0 {
		newer, older = second, first
	}
	return mergePauseStates(readPauseState(newer), readPauseState(older)).applyTo(newer)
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

// SetRevision gives revision to all of settings except their pause.
func SetRevision(settings *cellindexv1.RetentionSettings, revision uint64) {
	pause := readPauseState(settings)
	settings.Revision, settings.SettingRevisions = revision, newSettingRevisions(revision, pause.revision)
	settings.SettingRevisions.SeenPauseRevisions = pause.seen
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
