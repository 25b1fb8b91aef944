package backup

import (
	"context"
	"fmt"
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

func (i interval) hasLayout1() bool { return i.start.volume.writer == layout1Writer }

// followInterval returns the chain that restores use until the time of the interval's end.
func (b cellBackup) followInterval(ctx context.Context, i interval) (chain, error) {
	return b.followLogUntil(ctx, i.start, func(segment segmentName) bool { return segment.isAfter(i.end.position) })
}

// checkInterval is like checkSnapshot for the start of an interval, and checks its log too.
func (b cellBackup) checkInterval(ctx context.Context, i interval, files listing) error {
	if err := b.checkSnapshot(ctx, i.start, files); err != nil {
		return err
	}
	found, err := b.followInterval(ctx, i)
	if err == nil && i.isContinuous() && found.lastIndex < i.end.index {
		return found.describeBreak()
	}
	return err
}

// checkFirstSnapshot fails if the oldest snapshot had a predecessor that a restore from windowStart on needs.
func (b cellBackup) checkFirstSnapshot(oldest snapshotName, windowStart wallTime) error {
	if expected := max(oldest.continuousSince, windowStart); oldest.time > expected {
		return fmt.Errorf("the backup of %v is %w: its first snapshot is from %s, expected %s or earlier",
			b.cell, ErrDamaged, formatTime(oldest.time.toTime()), formatTime(expected.toTime()))
	}
	return nil
}
