package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// link is the end of a snapshot or a segment, as its successor names it.
type link struct {
	index, hash uint64
}

func (n segmentName) getEnd() link { return link{n.index, n.hash} }

// linkedSegment is a node of the tree whose root is a snapshot. The tree branches where
// the upload of a deposed leader arrives late.
type linkedSegment struct {
	segmentName
	// previous is nil for a successor of the snapshot.
	previous *linkedSegment
}

// linkFollower builds a chain from listings alone.
type linkFollower struct {
	chain
	isLast     func(segmentName) bool
	listTables func() (listing, error)

	segmentByEnd map[link]*linkedSegment
	// last ends the longest branch.
	last *linkedSegment
}

// followLog returns the longest chain from snapshot.
func (b cellBackup) followLog(ctx context.Context, snapshot snapshotName) (chain, error) {
	return b.followLogUntil(ctx, snapshot, func(segmentName) bool { return false })
}

// followLogUntil ends the chain with the first segment for which isLast is true. Its
// requests do not depend on the length of the log after the chain.
func (b cellBackup) followLogUntil(
	ctx context.Context, snapshot snapshotName, isLast func(segmentName) bool,
) (chain, error) {
	root := link{snapshot.index, snapshot.volume.writer.nonce}
	f := &linkFollower{
		chain: chain{
			cellBackup:   b,
			snapshot:     snapshot,
			lastIndex:    root.index,
			lastHash:     root.hash,
			lastTime:     snapshot.time,
			lastByWriter: map[writerID]position{snapshot.volume.writer: snapshot.position},
		},
		isLast: isLast,
		listTables: sync.OnceValues(func() (listing, error) {
			return b.tables.listEntries(ctx, snapshot.volume.position.String())
		}),
		segmentByEnd: map[link]*linkedSegment{root: nil},
	}
	err := f.scanVolumes(ctx)
	for segment := f.last; segment != nil; segment = segment.previous {
		f.segments = append(f.segments, segment.segmentName)
		f.lastTime, f.logSize = max(f.lastTime, segment.time), f.logSize+segment.size
	}
	slices.Reverse(f.segments)
	return f.chain, err
}

func (f *linkFollower) scanVolumes(ctx context.Context) error {
	volumes, err := f.listVolumes(ctx, f.snapshot.volume)
	if err != nil {
		return err
	}
	for _, volume := range volumes {
		f.recordWriter(volume.writer, volume.position)
	}
	// A segment's predecessor is in the same volume, or in one that sorts before it.
	for ; len(volumes) > 0 && !volumes[0].isAfter(f.getEnd().next()); volumes = volumes[1:] {
		if err := f.scanVolume(ctx, volumes[0]); err != nil || (f.last != nil && f.isLast(f.last.segmentName)) {
			return err
		}
	}
	// The remaining volumes follow a gap. The last one with a segment shows the extent of the loss.
	for _, volume := range slices.Backward(volumes) {
		if err := f.scanVolume(ctx, volume); err != nil || f.lastListed.volume == volume {
			return err
		}
	}
	return nil
}

func (f *linkFollower) recordWriter(writer writerID, written position) {
	if written.isAfter(f.lastByWriter[writer]) {
		f.lastByWriter[writer] = written
	}
}

func (f *linkFollower) scanVolume(ctx context.Context, volume volumeName) error {
	stored, startAfter := f.openVolume(volume), f.snapshot.next().String()
	if volume.writer == layout1Writer {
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
		if err := f.addSegment(segment.segmentName, segment.entry); err != nil {
			return err
		}
		if f.isLast(segment.segmentName) {
			return kv.ErrStopScan
		}
	}
	return nil
}

func (f *linkFollower) addSegment(segment segmentName, listed blob.Entry) error {
	f.recordWriter(segment.volume.writer, segment.position)
	if segment.isAfter(f.lastListed.position) {
		f.lastListed = segment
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
	f.segmentByEnd[segment.getEnd()] = linked
	if segment.index > f.lastIndex {
		f.last, f.lastIndex, f.lastHash, f.damage = linked, segment.index, segment.hash, nil
	}
	return nil
}

func (f *linkFollower) findPredecessor(segment segmentName) (_ *linkedSegment, found bool) {
	switch writer := segment.volume.writer; {
	case segment.incarnation != f.snapshot.incarnation:
		return nil, false
	case writer == layout1Writer:
		return f.last, segment.firstIndex <= f.lastIndex+1
	case writer == f.snapshot.volume.writer && segment.firstIndex <= f.snapshot.index+1:
		return nil, true
	default:
		previous, found := f.segmentByEnd[link{segment.firstIndex - 1, segment.previousHash}]
		return previous, found
	}
}

// checkSegment compares the sizes in the name of a segment with the listings.
func (f *linkFollower) checkSegment(segment segmentName, listed blob.Entry) error {
	volume := f.openVolume(segment.volume)
	if segment.volume.writer == layout1Writer {
		return volume.checkEntry(listed, listed.Size)
	}
	if err := volume.checkEntry(listed, segment.storedSize); err != nil || segment.tableSize == 0 {
		return err
	}
	tables, err := f.listTables()
	if err != nil {
		return err
	}
	start, _ := tables.findIndex(position{segment.incarnation, segment.firstIndex}.String())
	end, _ := tables.findIndex(segment.next().String())
	var tableSize int64
	for _, table := range tables[start:end] {
		tableSize += table.Size
	}
	if tableSize < segment.tableSize {
		return volume.newDamageError(listed.Name,
			"its files in %s have %d bytes, expected %d", f.tables.path, tableSize, segment.tableSize)
	}
	return nil
}
