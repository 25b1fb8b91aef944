package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// A leader merges the small segments before its newest snapshot, so that a few requests list the whole
// restore window. A merged segment has the links of its first and last part, and is in their volume.
// Readers prefer it at once, and its parts are deleted only by the next pass.

// maxMergedTimeStep keeps a jump of the clock out of a merged segment, whose name would hide it.
const maxMergedTimeStep = maxUploadInterval + MaxIdleDelay

// listedSegment is a segment with its entry in a listing.
type listedSegment struct {
	SegmentName
	entry blob.Entry
}

// parseSegments omits the files of other programs.
func (n VolumeName) parseSegments(entries []blob.Entry) (segments []listedSegment) {
	for _, entry := range entries {
		if name, err := n.ParseSegmentName(entry.Name); err == nil && name.String() == entry.Name {
			segments = append(segments, listedSegment{name, entry})
		}
	}
	return segments
}

func (n SegmentName) isMerged() bool { return n.firstTime != 0 }

func (n SegmentName) hasPart(part listedSegment) bool {
	return !part.isMerged() && n.firstIndex <= part.firstIndex && part.Index <= n.Index
}

func (b CellBackup) isKnownAsDamaged(segment listedSegment) bool {
	return b.openVolume(segment.Volume).checkEntry(segment.entry, segment.storedSize) != nil
}

// omitMergedParts returns the segments of a volume that no intact merged segment replaces.
func (b CellBackup) omitMergedParts(segments []listedSegment) []listedSegment {
	remaining := slices.Clone(segments)
	for _, merged := range segments {
		if merged.isMerged() && !b.isKnownAsDamaged(merged) {
			remaining = slices.DeleteFunc(remaining, merged.hasPart)
		}
	}
	return remaining
}

// listSegmentsUntil returns the blobs, as VOLUME/SEGMENT, of the volumes that start at last or earlier.
func (b CellBackup) listSegmentsUntil(ctx context.Context, last Position) (entries Listing, err error) {
	err = b.volumes.scanTree(ctx, func(page []blob.Entry) error {
		count, _ := Listing(page).findIndex(last.next().String())
		if entries = append(entries, page[:count]...); count < len(page) {
			return kv.ErrStopScan
		}
		return nil
	})
	return entries, err
}

// MergeSegments makes one pass over the volumes before that of newest. It holds slot while it has
// the content of a merged segment in memory.
func (b CellBackup) MergeSegments(ctx context.Context, newest SnapshotName, slot *semaphore.Weighted) error {
	entries, err := b.listSegmentsUntil(ctx, newest.Volume.Position)
	if err != nil {
		return err
	}
	entriesByVolume := map[string][]blob.Entry{}
	for _, entry := range entries {
		volume, name, _ := strings.Cut(entry.Name, "/")
		entriesByVolume[volume] = append(entriesByVolume[volume], blob.Entry{Name: name, Size: entry.Size})
	}
	volumes, err := b.listVolumes(ctx, VolumeName{})
	if err != nil {
		return err
	}
	isVolumeStart := map[Position]bool{}
	for _, volume := range volumes {
		isVolumeStart[volume.Position] = true
	}
	for _, volume := range volumes {
		if !newest.Volume.IsAfter(volume.Position) {
			break
		}
		segments := volume.parseSegments(entriesByVolume[volume.String()])
		if err := slot.Acquire(ctx, 1); err != nil {
			return err
		}
		err := b.mergeVolume(ctx, segments, isVolumeStart)
		slot.Release(1)
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeVolume skips what it finds damaged, which the checks report.
func (b CellBackup) mergeVolume(ctx context.Context, segments []listedSegment, isVolumeStart map[Position]bool) error {
	for _, merged := range segments {
		if err := b.deleteParts(ctx, merged, segments); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	intact := slices.DeleteFunc(b.omitMergedParts(segments), b.isKnownAsDamaged)
	for _, run := range listMergeableRuns(intact, isVolumeStart) {
		if err := b.writeMergedSegment(ctx, run); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}

// deleteParts reads merged first, unless it is not a merged segment or has no part left.
func (b CellBackup) deleteParts(ctx context.Context, merged listedSegment, segments []listedSegment) error {
	var parts []blob.Entry
	for i := 0; merged.isMerged() && i < len(segments); i++ {
		if merged.hasPart(segments[i]) {
			parts = append(parts, segments[i].entry)
		}
	}
	if len(parts) == 0 {
		return nil
	}
	if err := b.readAndRecordSegment(ctx, merged.SegmentName, &peerpb.BackupSegment{}); err != nil {
		return err
	}
	return b.openVolume(merged.Volume).deleteBlobs(ctx, parts)
}

func (b CellBackup) readAndRecordSegment(ctx context.Context, name SegmentName, segment *peerpb.BackupSegment) error {
	err := b.readSegment(ctx, name, segment)
	if err == nil {
		return nil // Its tables can still be damaged.
	}
	return b.openVolume(name.Volume).recordOutcome(name.String(), err)
}

// listMergeableRuns returns runs of linked segments. A run ends where another volume may link to it.
// A volume whose segments overlap has two branches, of which the index alone cannot tell the parts.
func listMergeableRuns(segments []listedSegment, isVolumeStart map[Position]bool) (runs [][]SegmentName) {
	var runSize int64
	var previous SegmentName
	for i, next := range segments {
		if i > 0 && next.firstIndex <= previous.Index {
			return nil
		}
		size, timeStep := next.Size-next.tableSize, time.Duration(next.Time-previous.Time)
		continuesRun := i > 0 && previous.GetEnd() == Link{next.firstIndex - 1, next.PreviousHash} &&
			!isVolumeStart[previous.next()] && !previous.isMerged() && !next.isMerged() &&
			previous.Time != 0 && timeStep >= 0 && timeStep <= maxMergedTimeStep &&
			runSize+size <= maxSegmentEffectsSize
		if !continuesRun {
			runs, runSize = append(runs, nil), 0
		}
		previous, runSize = next.SegmentName, runSize+size
		runs[len(runs)-1] = append(runs[len(runs)-1], previous)
	}
	return slices.DeleteFunc(runs, func(run []SegmentName) bool { return len(run) == 1 })
}

func (b CellBackup) writeMergedSegment(ctx context.Context, run []SegmentName) error {
	parts := make([]peerpb.BackupSegment, len(run))
	readPart := func(ctx context.Context, i int, name SegmentName) error {
		return b.readAndRecordSegment(ctx, name, &parts[i])
	}
	if err := concurrent.ForEach(ctx, MaxConcurrentRequests, run, readPart); err != nil {
		return err
	}
	merged := NewSegment(run[0].Volume, Link{run[0].firstIndex - 1, run[0].PreviousHash})
	for i, part := range run {
		merged.Entries = append(merged.Entries, parts[i].Entries...)
		merged.PartEntryCounts = append(merged.PartEntryCounts, uint32(len(parts[i].Entries)))
		merged.ProtocolVersion = max(merged.ProtocolVersion, parts[i].ProtocolVersion)
		name := &merged.Name
		name.Position, name.Time, name.firstTime = part.Position, part.Time, cmp.Or(name.firstTime, part.Time)
		name.Size, name.tableSize = name.Size+part.Size, name.tableSize+part.tableSize
	}
	return merged.WriteEntries(ctx, b)
}
