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

// History checks the intervals before the newest snapshot. It follows the links of an interval once,
// and again only if a listing of all their blobs has changed or if the interval is damaged.
type History struct {
	CellBackup
	// stateByPath is the last such listing.
	stateByPath map[string]blobState
	// damageByInterval holds the result of each check since the last change.
	damageByInterval map[interval]error
	// readLayout1Entries holds the listed segments of layout 1 that need no read, and HasUnreadSegments
	// is true if there are others.
	readLayout1Entries map[blob.Entry]bool
	HasUnreadSegments  bool
}

type blobState struct {
	size      int64
	isDamaged bool
}

// NewHistory returns a History that has checked nothing.
func NewHistory(b CellBackup) *History {
	return &History{CellBackup: b, damageByInterval: map[interval]error{}}
}

// CheckIntervals updates damageByInterval for the snapshots of stored.
func (h *History) CheckIntervals(ctx context.Context, stored Inventory) error {
	hasChanged, err := h.updateListing(ctx, stored)
	if err != nil {
		return err
	}
	intervals := ListIntervals(stored.Snapshots)
	maps.DeleteFunc(h.damageByInterval, func(checked interval, damage error) bool {
		return !slices.Contains(intervals, checked) || (hasChanged && damage == nil)
	})
	pending := h.listPendingIntervals(intervals)
	results := make([]error, len(pending))
	checkInterval := func(ctx context.Context, i int, next interval) error {
		if results[i] = h.checkInterval(ctx, next, stored.Files); errors.Is(results[i], ErrDamaged) {
			return nil
		}
		return results[i]
	}
	if err := concurrent.ForEach(ctx, MaxConcurrentRequests, pending, checkInterval); err != nil {
		return err
	}
	for i, checked := range pending {
		h.damageByInterval[checked] = results[i]
	}
	return nil
}

func (h *History) listPendingIntervals(intervals []interval) []interval {
	return slices.DeleteFunc(intervals, func(next interval) bool {
		damage, isChecked := h.damageByInterval[next]
		return isChecked && damage == nil
	})
}

// listLayout1Log reads each segment once for each size that it has, because its name has no size.
func (h *History) listLayout1Log(ctx context.Context, stored Inventory) (Listing, error) {
	first := stored.Snapshots[0]
	if first.Volume.Writer != Layout1Writer {
		h.readLayout1Entries, h.HasUnreadSegments = nil, false
		return nil, nil
	}
	entries, err := h.layout1Log.listEntries(ctx, "")
	if err != nil {
		return nil, err
	}
	var unread []SegmentName
	readEntries, hasUnreadSegments := map[blob.Entry]bool{}, false
	for _, segment := range slices.Backward((VolumeName{}).parseSegments(entries)) {
		switch {
		case h.readLayout1Entries[segment.entry] || !segment.IsAfter(first.Position):
		case len(unread) < maxLayout1ReadCount:
			unread = append(unread, segment.SegmentName)
		default:
			hasUnreadSegments = true
			continue
		}
		readEntries[segment.entry] = true
	}
	readSegment := func(ctx context.Context, _ int, name SegmentName) error {
		if err := h.verifySegment(ctx, name, first); !errors.Is(err, ErrDamaged) {
			return err
		}
		return nil
	}
	if err := concurrent.ForEach(ctx, maxConcurrentLayout1Reads, unread, readSegment); err != nil {
		return nil, err
	}
	h.readLayout1Entries, h.HasUnreadSegments = readEntries, hasUnreadSegments
	return entries, nil
}

// updateListing reports whether a blob of the previous listing has changed, other than by this leader's deletion.
func (h *History) updateListing(ctx context.Context, stored Inventory) (hasChanged bool, _ error) {
	segments, err := h.listSegmentsUntil(ctx, stored.Snapshots[len(stored.Snapshots)-1].Position)
	if err != nil {
		return false, err
	}
	tables, err := h.Tables.listEntries(ctx, "")
	if err != nil {
		return false, err
	}
	layout1Segments, err := h.listLayout1Log(ctx, stored)
	if err != nil {
		return false, err
	}
	previous := h.stateByPath
	h.stateByPath = map[string]blobState{}
	h.addEntries(h.Snapshots, stored.fileLists)
	h.addEntries(h.Files, stored.Files)
	h.addEntries(h.volumes, segments)
	h.addEntries(h.Tables, tables)
	h.addEntries(h.layout1Log, layout1Segments)
	for _, path := range h.Files.takeDeletedPaths() {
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

func (h *History) addEntries(d Directory, entries Listing) {
	for _, entry := range entries {
		h.stateByPath[d.getPath(entry.Name)] = blobState{entry.Size, d.checkEntry(entry, entry.Size) != nil}
	}
}

// FindLatestDamage follows CheckIntervals. No state from intactSince on depends on a damaged blob.
func (h *History) FindLatestDamage(snapshots []SnapshotName, windowStart WallTime) (intactSince WallTime, _ error) {
	intactSince, damage := snapshots[0].Time, h.checkFirstSnapshot(snapshots[0], windowStart)
	for _, next := range ListIntervals(snapshots) {
		intactSince = min(intactSince, next.end.Time) // The clock may have gone back.
		if err := h.damageByInterval[next]; err != nil {
			intactSince, damage = next.end.Time, err
		}
	}
	return intactSince, damage
}

// RemoveRedundantSnapshot deletes one damaged snapshot across which a restore can replay the log.
func (h *History) RemoveRedundantSnapshot(ctx context.Context, stored Inventory) (hasRemoved bool) {
	intervals := ListIntervals(stored.Snapshots)
	for i := 1; i < len(intervals); i++ {
		joined := interval{intervals[i-1].Start, intervals[i].end}
		if h.damageByInterval[intervals[i]] != nil && h.damageByInterval[intervals[i-1]] == nil &&
			joined.isContinuous() && h.checkInterval(ctx, joined, stored.Files) == nil {
			return h.Snapshots.DeleteBlob(ctx, intervals[i].Start.String()) == nil
		}
	}
	return false
}
