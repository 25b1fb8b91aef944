package backup

import (
	"context"
	"fmt"
	"slices"
)

// interval is the states from one snapshot to the next.
type interval struct {
	Start, end SnapshotName
}

// ListIntervals returns the interval between each two consecutive snapshots.
func ListIntervals(snapshots []SnapshotName) (intervals []interval) {
	for i := 1; i < len(snapshots); i++ {
		intervals = append(intervals, interval{snapshots[i-1], snapshots[i]})
	}
	return intervals
}

// isContinuous reports whether every entry of the interval was uploaded.
func (i interval) isContinuous() bool { return i.Start.ContinuousSince == i.end.ContinuousSince }

// FollowInterval returns the chain that restores use until the time of the interval's end.
func (b CellBackup) FollowInterval(ctx context.Context, i interval) (Chain, error) {
	return b.followLogUntil(ctx, i.Start, func(segment SegmentName) bool { return segment.IsAfter(i.end.Position) })
}

// checkInterval is like CheckSnapshot for the start of an interval, and checks its log too.
func (b CellBackup) checkInterval(ctx context.Context, i interval, files Listing) error {
	if err := b.CheckSnapshot(ctx, i.Start, files); err != nil {
		return err
	}
	markedEnd, err := b.findMarkedEnd(ctx, i)
	if err != nil {
		return err
	}
	switch found, err := b.FollowInterval(ctx, i); {
	case err != nil || !i.end.IsAfter(found.getEnd()):
		return err
	case i.isContinuous() || found.damage != nil || markedEnd.IsAfter(found.getEnd()):
		return found.DescribeBreak()
	default:
		return found.checkEndsAtGap(ctx)
	}
}

// findMarkedEnd returns the high-water mark of an incarnation that ends in i, or else zero.
func (b CellBackup) findMarkedEnd(ctx context.Context, i interval) (Position, error) {
	if i.Start.Incarnation == i.end.Incarnation {
		return Position{}, nil
	}
	marks, err := b.ListMarks(ctx)
	marks = slices.DeleteFunc(marks, func(m Mark) bool { return m.Incarnation != i.Start.Incarnation })
	return MergeMarks(marks).Position, err
}

// checkEndsAtGap fails if the first segment after c has had a predecessor.
func (c Chain) checkEndsAtGap(ctx context.Context) error {
	volumes, err := c.listVolumes(ctx, c.Snapshot.Volume)
	if err != nil {
		return err
	}
	for _, volume := range volumes {
		if volume.Incarnation != c.Snapshot.Incarnation {
			continue
		}
		later, err := listParsedNames(ctx, c.openVolume(volume), c.getEnd().next().String(), volume.ParseSegmentName)
		switch {
		case len(later) > 0 && later[0].firstIndex > c.LastIndex+1 && later[0].PreviousHash != 0:
			return c.DescribeBreak()
		case len(later) > 0 || err != nil:
			return err
		}
	}
	return nil
}

// checkFirstSnapshot fails if the oldest snapshot had a predecessor that a restore from windowStart on needs.
func (b CellBackup) checkFirstSnapshot(oldest SnapshotName, windowStart WallTime) error {
	if expected := max(oldest.ContinuousSince, windowStart); oldest.Time > expected {
		return fmt.Errorf("the backup of %v is %w: its first snapshot is from %s, expected %s or earlier",
			b.Cell, ErrDamaged, FormatTime(oldest.Time.ToTime()), FormatTime(expected.ToTime()))
	}
	return nil
}
