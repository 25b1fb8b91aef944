package cell

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Any node can pause the garbage, so the revisions of two pauses can be in either order, whatever their times were.
//
// Invariant: a resume ends only the pauses that it has seen. The revision of a pause is also its ID, and each state
// lists those that it has seen. One that meets an unseen pause with a lower revision becomes a new pause.

const (
	// maxSeenPauseCount bounds that list. A cell that has missed more pauses and resumes pauses the region again.
	maxSeenPauseCount = 16
	// pauseRevisionSpread is the range, in microseconds, that keeps apart the revisions which no clock has chosen.
	pauseRevisionSpread = 1 << 20
)

// pauseState is the last pause or resume of some settings.
type pauseState struct {
	isPaused bool
	revision uint64
	// seen ascends, and ends with revision. It is nil if a release before protocol version 6 has set revision.
	seen []uint64
}

// readPauseState accepts nil.
func readPauseState(settings *cellindexv1.RetentionSettings) pauseState {
	revisions := getSettingRevisions(settings)
	state := pauseState{isPaused: settings.GetGarbagePaused(), revision: revisions.GarbagePaused}
	if seen := revisions.SeenPauseRevisions; len(seen) > 0 && seen[len(seen)-1] == state.revision {
		state.seen = seen
	}
	return state
}

// applyTo returns settings itself if they have p.
func (p pauseState) applyTo(settings *cellindexv1.RetentionSettings) *cellindexv1.RetentionSettings {
	if old := readPauseState(settings); old.isPaused == p.isPaused && old.revision == p.revision &&
		slices.Equal(old.seen, p.seen) {
		return settings
	}
	next := settings.CloneVT()
	revisions := getSettingRevisions(next)
	revisions.GarbagePaused, revisions.SeenPauseRevisions = p.revision, p.seen
	next.GarbagePaused, next.SettingRevisions = p.isPaused, revisions
	return next
}

// mergeRevisions returns the highest maxCount of the distinct elements of lists.
func mergeRevisions(maxCount int, lists ...[]uint64) []uint64 {
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
	return merged[max(len(merged)-maxCount, 0):]
}

// newPauseState returns a pause or resume that has seen a and b. revision must exceed theirs.
func newPauseState(isPaused bool, revision uint64, a, b pauseState) pauseState {
	latest := []uint64{a.revision, b.revision, revision}
	earlier := mergeRevisions(maxSeenPauseCount-len(latest), a.seen, b.seen)
	return pauseState{isPaused, revision, mergeRevisions(maxSeenPauseCount, earlier, latest)}
}

func mergePauseStates(later, earlier pauseState) pauseState {
	if earlier.revision > later.revision || (earlier.revision == later.revision && earlier.isPaused) {
		later, earlier = earlier, later
	}
	switch {
	case later.seen == nil && (later.revision > earlier.revision || earlier.seen == nil):
		return later
	case earlier.isPaused && earlier.seen != nil && earlier.revision != later.revision &&
		!slices.Contains(later.seen, earlier.revision):
		// Every node derives the same revision, and no resume has seen it.
		offset := xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, earlier.revision)) % pauseRevisionSpread
		return newPauseState(true, later.revision+2+offset, later, earlier)
	default:
		later.seen = mergeRevisions(maxSeenPauseCount, later.seen, earlier.seen)
		return later
	}
}

// PauseGarbage returns a paused copy of settings. No resume that exists already ends that pause, whatever now is.
// known are the newest settings.
func PauseGarbage(settings, known *cellindexv1.RetentionSettings, now time.Time) *cellindexv1.RetentionSettings {
	own, newest := readPauseState(settings), readPauseState(known)
	revision, minRevision := uint64(now.UnixMicro()), max(own.revision, newest.revision)+2
	if revision < minRevision {
		revision = minRevision + rand.Uint64N(pauseRevisionSpread)
	}
	return newPauseState(true, revision, own, newest).applyTo(settings)
}

// RestorePause returns a copy of settings with the pause of revision, which must exceed their GetPauseRevision.
func RestorePause(settings *cellindexv1.RetentionSettings, revision uint64) *cellindexv1.RetentionSettings {
	previous := readPauseState(settings)
	return newPauseState(true, revision, previous, previous).applyTo(settings)
}

// ResumeGarbage returns settings without their pause.
func ResumeGarbage(settings *cellindexv1.RetentionSettings) *cellindexv1.RetentionSettings {
	previous := readPauseState(settings)
	if !previous.isPaused {
		return settings
	}
	return newPauseState(false, previous.revision+1, previous, previous).applyTo(settings)
}

// GetPauseRevision returns the revision of the last pause or resume. That of a pause is at least its Unix time in
// microseconds. settings may be nil.
func GetPauseRevision(settings *cellindexv1.RetentionSettings) uint64 {
	return getSettingRevisions(settings).GarbagePaused
}
