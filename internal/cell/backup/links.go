package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// Link is the end of a snapshot or a segment, as its successor names it.
type Link struct {
	Index, Hash uint64
}

// GetEnd returns the link that the next segment must have.
func (n SegmentName) GetEnd() Link { return Link{n.Index, n.Hash} }

// linkedSegment is a node of the tree whose root is a snapshot. The tree branches where
// the upload of a deposed leader arrives late.
type linkedSegment struct {
	SegmentName
	// previous is nil for a successor of the snapshot.
	previous *linkedSegment
}

// linkFollower builds a chain from listings alone.
type linkFollower struct {
	Chain
	isLast     func(SegmentName) bool
	listTables func() (Listing, error)

	segmentByEnd map[Link]*linkedSegment
	// last ends the longest branch.
	last *linkedSegment
}

// FollowLog returns the longest chain from snapshot.
func (b CellBackup) FollowLog(ctx context.Context, snapshot SnapshotName) (Chain, error) {
	return b.followLogUntil(ctx, snapshot, func(SegmentName) bool { return false })
}

// followLogUntil ends the chain with the first segment for which isLast is true. Its
// requests do not depend on the length of the log after the chain.
func (b CellBackup) followLogUntil(
	ctx context.Context, snapshot SnapshotName, isLast func(SegmentName) bool,
) (Chain, error) {
	root := Link{snapshot.Index, snapshot.Volume.Writer.Nonce}
	f := &linkFollower{
		Chain: Chain{
			CellBackup:   b,
			Snapshot:     snapshot,
			LastIndex:    root.Index,
			LastHash:     root.Hash,
			LastTime:     snapshot.Time,
			LastByWriter: map[WriterID]Position{snapshot.Volume.Writer: snapshot.Position},
		},
		isLast: isLast,
		listTables: sync.OnceValues(func() (Listing, error) {
			return b.Tables.listEntries(ctx, snapshot.Volume.Position.String())
		}),
		segmentByEnd: map[Link]*linkedSegment{root: nil},
	}
	err := f.scanVolumes(ctx)
	for segment := f.last; segment != nil; segment = segment.previous {
		f.Segments = append(f.Segments, segment.SegmentName)
		f.LastTime, f.LogSize = max(f.LastTime, segment.Time), f.LogSize+segment.Size
	}
	slices.Reverse(f.Segments)
	return f.Chain, err
}

func (f *linkFollower) scanVolumes(ctx context.Context) error {
	volumes, err := f.listVolumes(ctx, f.Snapshot.Volume)
	if err != nil {
		return err
	}
	for _, volume := range volumes {
		f.recordWriter(volume.Writer, volume.Position)
	}
	// A segment's predecessor is in the same volume, or in one that sorts before it.
	for ; len(volumes) > 0 && !volumes[0].IsAfter(f.getEnd().next()); volumes = volumes[1:] {
		if err := f.scanVolume(ctx, volumes[0]); err != nil || (f.last != nil && f.isLast(f.last.SegmentName)) {
			return err
		}
	}
	// The remaining volumes follow a gap. The last one with a segment shows the extent of the loss.
	for _, volume := range slices.Backward(volumes) {
		if err := f.scanVolume(ctx, volume); err != nil || f.LastListed.Volume == volume {
			return err
		}
	}
	return nil
}

func (f *linkFollower) recordWriter(writer WriterID, written Position) {
	if written.IsAfter(f.LastByWriter[writer]) {
		f.LastByWriter[writer] = written
	}
}

func (f *linkFollower) scanVolume(ctx context.Context, volume VolumeName) error {
	stored, startAfter := f.openVolume(volume), f.Snapshot.next().String()
	if volume.Writer == Layout1Writer {
		return stored.scanPages(ctx, startAfter, func(page []blob.Entry) error {
			return f.addSegments(volume.parseSegments(page))
		})
	}
	entries, err := stored.listEntries(ctx, startAfter)
	if err != nil {
		return err
	}
	if err := f.addSegments(f.omitMergedParts(volume.parseSegments(entries))); !errors.Is(err, kv.ErrStopScan) {
		return err
	}
	return nil
}

// addSegments returns kv.ErrStopScan after the last segment.
func (f *linkFollower) addSegments(segments []listedSegment) error {
	for _, segment := range segments {
		if err := f.addSegment(segment.SegmentName, segment.entry); err != nil {
			return err
		}
		if f.isLast(segment.SegmentName) {
			return kv.ErrStopScan
		}
	}
	return nil
}

func (f *linkFollower) addSegment(segment SegmentName, listed blob.Entry) error {
	f.recordWriter(segment.Volume.Writer, segment.Position)
	if segment.IsAfter(f.LastListed.Position) {
		f.LastListed = segment
	}
	previous, isLinked := f.findPredecessor(segment)
	if !isLinked {
		return nil
	}
	if err := f.checkSegment(segment, listed); errors.Is(err, ErrDamaged) {
		f.damage, f.damagedSegments = err, append(f.damagedSegments, segment)
		return nil
	} else if err != nil {
		return err
	}
	linked := &linkedSegment{segment, previous}
	f.segmentByEnd[segment.GetEnd()] = linked
	if segment.Index > f.LastIndex {
		f.last, f.LastIndex, f.LastHash, f.damage = linked, segment.Index, segment.Hash, nil
	}
	return nil
}

func (f *linkFollower) findPredecessor(segment SegmentName) (_ *linkedSegment, found bool) {
	switch writer := segment.Volume.Writer; {
	case segment.Incarnation != f.Snapshot.Incarnation:
		return nil, false
	case writer == Layout1Writer:
		return f.last, segment.firstIndex <= f.LastIndex+1
	case writer == f.Snapshot.Volume.Writer && segment.firstIndex <= f.Snapshot.Index+1:
		return nil, true
	default:
		previous, found := f.segmentByEnd[Link{segment.firstIndex - 1, segment.PreviousHash}]
		return previous, found
	}
}

// checkSegment compares the sizes in the name of a segment with the listings.
func (f *linkFollower) checkSegment(segment SegmentName, listed blob.Entry) error {
	volume := f.openVolume(segment.Volume)
	if segment.Volume.Writer == Layout1Writer {
		return volume.checkEntry(listed, listed.Size)
	}
	if err := volume.checkEntry(listed, segment.storedSize); err != nil || segment.tableSize == 0 {
		return err
	}
	tables, err := f.listTables()
	if err != nil {
		return err
	}
	start, _ := tables.findIndex(Position{segment.Incarnation, segment.firstIndex}.String())
	end, _ := tables.findIndex(segment.next().String())
	var tableSize int64
	for _, table := range tables[start:end] {
		tableSize += table.Size
	}
	if tableSize < segment.tableSize {
		return volume.newDamageError(listed.Name,
			"its files in %s have %d bytes, expected %d", f.Tables.path, tableSize, segment.tableSize)
	}
	return nil
}
