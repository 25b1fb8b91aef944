package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	// maxLayout1ReadCount bounds how long the reads of one check delay the next.
	maxLayout1ReadCount       = 8192
	maxConcurrentLayout1Reads = 32
)

// history checks the intervals before the newest snapshot. It follows the links of an interval once,
// and again only if a listing of all their blobs has changed or if the interval is damaged.
type history struct {
	cellBackup
	// stateByPath is the last such listing.
	stateByPath map[string]blobState
	// damageByInterval holds the result of each check since the last change.
	damageByInterval map[interval]error
	// readLayout1Entries holds the listed segments of layout 1 that need no read, and hasUnreadSegments
	// is true if there are others.
	readLayout1Entries map[blob.Entry]bool
	hasUnreadSegments  bool
}

type blobState struct {
	size      int64
	isDamaged bool
}

func newHistory(b cellBackup) *history {
	return &history{cellBackup: b, damageByInterval: map[interval]error{}}
}

// checkIntervals updates damageByInterval for the snapshots of stored.
func (h *history) checkIntervals(ctx context.Context, stored inventory) error {
	hasChanged, err := h.updateListing(ctx, stored)
	if err != nil {
		return err
	}
	intervals := listIntervals(stored.snapshots)
	maps.DeleteFunc(h.damageByInterval, func(checked interval, damage error) bool {
		return !slices.Contains(intervals, checked) || (hasChanged && damage == nil)
	})
	pending := h.listPendingIntervals(intervals)
	results := make([]error, len(pending))
	checkInterval := func(ctx context.Context, i int, next interval) error {
		if results[i] = h.checkInterval(ctx, next, stored.files); errors.Is(results[i], ErrDamaged) {
			return nil
		}
		return results[i]
	}
	if err := concurrent.ForEach(ctx, maxConcurrentRequests, pending, checkInterval); err != nil {
		return err
	}
	for i, checked := range pending {
		h.damageByInterval[checked] = results[i]
	}
	return nil
}

func (h *history) listPendingIntervals(intervals []interval) []interval {
	return slices.DeleteFunc(intervals, func(next interval) bool {
		damage, isChecked := h.damageByInterval[next]
		return isChecked && damage == nil
	})
}

// listLayout1Log reads each segment once for each size that it has, because its name has no size.
func (h *history) listLayout1Log(ctx context.Context, stored inventory) (listing, error) {
	first := stored.snapshots[0]
	if first.volume.writer != layout1Writer {
		h.readLayout1Entries, h.hasUnreadSegments = nil, false
		return nil, nil
	}
	entries, err := h.layout1Log.listEntries(ctx, "")
	if err != nil {
		return nil, err
	}
	var unread []segmentName
	readEntries, hasUnreadSegments := map[blob.Entry]bool{}, false
	for _, segment := range slices.Backward((volumeName{}).parseSegments(entries)) {
		switch {
		case h.readLayout1Entries[segment.entry] || !segment.isAfter(first.position):
		case len(unread) < maxLayout1ReadCount:
			unread = append(unread, segment.segmentName)
		default:
			hasUnreadSegments = true
			continue
		}
		readEntries[segment.entry] = true
	}
	readSegment := func(ctx context.Context, _ int, name segmentName) error {
		if err := h.verifySegment(ctx, name, first); !errors.Is(err, ErrDamaged) {
			return err
		}
		return nil
	}
	if err := concurrent.ForEach(ctx, maxConcurrentLayout1Reads, unread, readSegment); err != nil {
		return nil, err
	}
	h.readLayout1Entries, h.hasUnreadSegments = readEntries, hasUnreadSegments
	return entries, nil
}

// updateListing reports whether a blob of the previous listing has changed, other than by this leader's deletion.
func (h *history) updateListing(ctx context.Context, stored inventory) (hasChanged bool, _ error) {
	segments, err := h.listSegmentsUntil(ctx, stored.snapshots[len(stored.snapshots)-1].position)
	if err != nil {
		return false, err
	}
	tables, err := h.tables.listEntries(ctx, "")
	if err != nil {
		return false, err
	}
	layout1Segments, err := h.listLayout1Log(ctx, stored)
	if err != nil {
		return false, err
	}
	previous := h.stateByPath
	h.stateByPath = map[string]blobState{}
	h.addEntries(h.snapshots, stored.fileLists)
	h.addEntries(h.files, stored.files)
	h.addEntries(h.volumes, segments)
	h.addEntries(h.tables, tables)
	h.addEntries(h.layout1Log, layout1Segments)
	for _, path := range h.files.takeDeletedPaths() {
		delete(previous, path)
		delete(h.stateByPath, path)
	}
	for path, expected := range previous {
		if actual, found := h.stateByPath[path]; !found || actual != expected {
			return true, nil
		}
	}
	return false, nil
}

func (h *history) addEntries(d directory, entries listing) {
	for _, entry := range entries {
		h.stateByPath[d.getPath(entry.Name)] = blobState{entry.Size, d.checkEntry(entry, entry.Size) != nil}
	}
}

// findLatestDamage follows checkIntervals. No state from intactSince on depends on a damaged blob.
func (h *history) findLatestDamage(snapshots []snapshotName, windowStart wallTime) (intactSince wallTime, _ error) {
	intactSince, damage := snapshots[0].time, h.checkFirstSnapshot(snapshots[0], windowStart)
	for _, next := range listIntervals(snapshots) {
		intactSince = min(intactSince, next.end.time) // The clock may have gone back.
		if err := h.damageByInterval[next]; err != nil {
			intactSince, damage = next.end.time, err
		}
	}
	return intactSince, damage
}

// removeRedundantSnapshot deletes one damaged snapshot across which a restore can replay the log.
func (h *history) removeRedundantSnapshot(ctx context.Context, stored inventory) (hasRemoved bool) {
	intervals := listIntervals(stored.snapshots)
	for i := 1; i < len(intervals); i++ {
		joined := interval{intervals[i-1].start, intervals[i].end}
		if h.damageByInterval[intervals[i]] != nil && h.damageByInterval[intervals[i-1]] == nil &&
			joined.isContinuous() && h.checkInterval(ctx, joined, stored.files) == nil {
			return h.snapshots.deleteBlob(ctx, intervals[i].start.String()) == nil
		}
	}
	return false
}
