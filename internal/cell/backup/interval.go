package backup

import (
	"context"
	"fmt"
	"slices"
)

// interval is the states from one snapshot to the next.
type interval struct {
	start, end snapshotName
}

func listIntervals(snapshots []snapshotName) (intervals []interval) {
	for i := 1; i < len(snapshots); i++ {
		intervals = append(intervals, interval{snapshots[i-1], snapshots[i]})
	}
	return intervals
}

// isContinuous reports whether every entry of the interval was uploaded.
func (i interval) isContinuous() bool { return i.start.continuousSince == i.end.continuousSince }

// followInterval returns the chain that restores use until the time of the interval's end.
func (b cellBackup) followInterval(ctx context.Context, i interval) (chain, error) {
	return b.followLogUntil(ctx, i.start, func(segment segmentName) bool { return segment.isAfter(i.end.position) })
}

// checkInterval is like checkSnapshot for the start of an interval, and checks its log too.
func (b cellBackup) checkInterval(ctx context.Context, i interval, files listing) error {
	if err := b.checkSnapshot(ctx, i.start, files); err != nil {
		return err
	}
	markedEnd, err := b.findMarkedEnd(ctx, i)
	if err != nil {
		return err
	}
	switch found, err := b.followInterval(ctx, i); {
	case err != nil || !i.end.isAfter(found.getEnd()):
		return err
	case i.isContinuous() || found.damage != nil || markedEnd.isAfter(found.getEnd()):
		return found.describeBreak()
	default:
		return found.checkEndsAtGap(ctx)
	}
}

// findMarkedEnd returns the high-water mark of an incarnation that ends in i, or else zero.
func (b cellBackup) findMarkedEnd(ctx context.Context, i interval) (position, error) {
	if i.start.incarnation == i.end.incarnation {
		return position{}, nil
	}
	marks, err := b.listMarks(ctx)
	marks = slices.DeleteFunc(marks, func(m mark) bool { return m.incarnation != i.start.incarnation })
	return mergeMarks(marks).position, err
}

// checkEndsAtGap fails if the first segment after c has had a predecessor.
func (c chain) checkEndsAtGap(ctx context.Context) error {
	volumes, err := c.listVolumes(ctx, c.snapshot.volume)
	if err != nil {
		return err
	}
	for _, volume := range volumes {
		if volume.incarnation != c.snapshot.incarnation {
			continue
		}
		later, err := listParsedNames(ctx, c.openVolume(volume), c.getEnd().next().String(), volume.parseSegmentName)
		switch {
		case len(later) > 0 && later[0].firstIndex > c.lastIndex+1 && later[0].previousHash != 0:
			return c.describeBreak()
		case len(later) > 0 || err != nil:
			return err
		}
	}
	return nil
}

// checkFirstSnapshot fails if the oldest snapshot had a predecessor that a restore from windowStart on needs.
func (b cellBackup) checkFirstSnapshot(oldest snapshotName, windowStart wallTime) error {
	if expected := max(oldest.continuousSince, windowStart); oldest.time > expected {
		return fmt.Errorf("the backup of %v is %w: its first snapshot is from %s, expected %s or earlier",
			b.cell, ErrDamaged, formatTime(oldest.time.toTime()), formatTime(expected.toTime()))
	}
	return nil
}
