package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// ErrNotRestorable is wrapped by the error for a state that a backup does not include.
var ErrNotRestorable = errors.New("not restorable")

// Chain is a snapshot and the segments that link to it, of which none is known to be damaged.
type Chain struct {
	CellBackup
	Snapshot SnapshotName
	// The first segment overlaps the snapshot. Those of layout 1 can overlap each other.
	Segments            []SegmentName
	LastIndex, LastHash uint64
	LastTime            WallTime
	LogSize             int64

	// The fields below describe every blob that the search listed, whether it links or not.

	// LastListed has the highest position.
	LastListed SegmentName
	// LastByWriter holds the highest position of each writer.
	LastByWriter map[WriterID]Position
	// damage is that of a blob without which the chain ends early. It is nil if that blob is absent.
	damage error
	// damagedSegments would link if they were intact.
	damagedSegments []SegmentName

	// Only findLastChain sets these.
	mark        Mark
	listedMarks []Mark
	lacksMark   bool
	// discardTime is 0 unless the chain continues after the start of a later incarnation.
	discardTime WallTime
}

func (c Chain) getEnd() Position { return Position{c.Snapshot.Incarnation, c.LastIndex} }

// getCompleteTime returns the time before which the chain has every acknowledged write.
func (c Chain) getCompleteTime() time.Time { return cmp.Or(c.discardTime, c.LastTime).ToTime() }

// IsBroken reports whether the backup has had entries that the chain does not reach. A leader
// writes a snapshot only after a mark, and after a segment that follows it.
func (c Chain) IsBroken() bool {
	return c.LastListed.IsAfter(c.getEnd()) || len(c.Segments) == 0 || c.lacksMark || c.discardTime != 0
}

// DescribeBreak returns why the chain ends earlier than expected.
func (c Chain) DescribeBreak() error {
	if c.discardTime != 0 {
		return fmt.Errorf("the log of %v is %w: since %s it is from replicas that a recovery has discarded. "+
			"Stop them; or, if only a copy of the region was recovered, run 'cellindex backup enable URL --confirm'",
			c.Cell, ErrDamaged, FormatTime(c.discardTime.ToTime()))
	}
	if c.lacksMark && !c.LastListed.IsAfter(c.getEnd()) {
		return fmt.Errorf("%s is %w: it has no high-water mark, so the end of the log is unknown",
			c.Marks.path, ErrDamaged)
	}
	return cmp.Or(c.damage, fmt.Errorf("the log of %v is %w: it lacks the segment after entry %d at %s",
		c.Cell, ErrDamaged, c.LastIndex, FormatTime(c.LastTime.ToTime())))
}

// FindChain returns a chain that ends with its first segment after instant. If a clock has gone back,
// several pass instant, and it chooses the one that does not jump across it.
func (b CellBackup) FindChain(ctx context.Context, instant WallTime) (Chain, error) {
	stored, err := b.TakeInventory(ctx)
	if err != nil {
		return Chain{}, err
	}
	if instant == EndOfTime {
		return b.findChainIn(ctx, stored, instant)
	}
	starts, err := b.ListIncarnationStarts(ctx)
	if err != nil {
		return Chain{}, err
	}
	best, err := b.findContinuousChain(ctx, stored, instant)
	if err != nil || !beginsAfter(starts, best.Snapshot.Incarnation, instant) {
		return best, err
	}
	// Either that snapshot is dated by a slow clock, or its incarnation by a fast one.
	stored.Snapshots = slices.DeleteFunc(stored.Snapshots, func(name SnapshotName) bool {
		return beginsAfter(starts, name.Incarnation, instant)
	})
	earlier, err := b.findContinuousChain(ctx, stored, instant)
	hasNoEarlierLog := errors.Is(err, ErrNotRestorable) || (err == nil && earlier.LastTime <= instant)
	if hasNoEarlierLog && best.measureSilence(instant) <= MaxClockSkew {
		return best, nil
	}
	return earlier, err
}

// findContinuousChain compares the chains of the last incarnation that has a snapshot before instant.
func (b CellBackup) findContinuousChain(ctx context.Context, stored Inventory, instant WallTime) (Chain, error) {
	best, err := b.findChainIn(ctx, stored, instant)
	for other := best; err == nil && best.measureSilence(instant) > MaxClockSkew; {
		// A clock that goes back starts a new continuousSince.
		stored.Snapshots = stored.Snapshots[:slices.IndexFunc(stored.Snapshots, func(name SnapshotName) bool {
			return name.ContinuousSince == other.Snapshot.ContinuousSince
		})]
		other, err = b.findChainIn(ctx, stored, instant)
		if errors.Is(err, ErrNotRestorable) || errors.Is(err, ErrDamaged) {
			return best, nil
		}
		isAlternative := other.Snapshot.Incarnation == best.Snapshot.Incarnation && other.LastTime > instant
		if isAlternative && other.measureSilence(instant) < best.measureSilence(instant) {
			best = other
		}
	}
	return best, err
}

// measureSilence returns how long before instant the last snapshot or segment ends.
func (c Chain) measureSilence(instant WallTime) time.Duration {
	latest := c.Snapshot.Time
	for _, segment := range c.Segments {
		if segment.Time <= instant {
			latest = max(latest, segment.Time)
		} else if segment.isMerged() && segment.firstTime <= instant {
			return 0 // It has no jump.
		}
	}
	return time.Duration(instant - latest)
}

// findChainIn starts from the last intact snapshot of stored that is not after instant.
func (b CellBackup) findChainIn(ctx context.Context, stored Inventory, instant WallTime) (Chain, error) {
	if len(stored.Snapshots) == 0 {
		return Chain{}, fmt.Errorf("%v is %w: its backup has no snapshot", b.Cell, ErrNotRestorable)
	}
	var skipped SnapshotName
	var skippedDamage error
	for _, snapshot := range slices.Backward(stored.Snapshots) {
		if snapshot.Time > instant || snapshot.Incarnation < skipped.Incarnation {
			continue
		}
		if err := b.CheckSnapshot(ctx, snapshot, stored.Files); errors.Is(err, ErrDamaged) {
			skipped, skippedDamage = cmp.Or(skipped, snapshot), cmp.Or(skippedDamage, err)
			continue
		} else if err != nil {
			return Chain{}, err
		}
		found, err := b.followLogUntil(ctx, snapshot, func(segment SegmentName) bool { return segment.Time > instant })
		if skipped.IsAfter(found.LastListed.Position) {
			found.LastListed = SegmentName{Position: skipped.Position, Time: skipped.Time}
		}
		return found, err
	}
	return Chain{}, cmp.Or(skippedDamage, fmt.Errorf("%s is %w: the backup of %v starts at %s",
		FormatTime(instant.ToTime()), ErrNotRestorable, b.Cell, FormatTime(stored.Snapshots[0].Time.ToTime())))
}

// findLastChain searches twice before it returns a broken chain, because a listing can miss a
// blob that a leader is adding and show the next.
func (b CellBackup) findLastChain(ctx context.Context) (Chain, error) {
	if found, err := b.findMarkedChain(ctx); err != nil || !found.IsBroken() {
		return found, err
	}
	return b.findMarkedChain(ctx)
}

// findMarkedChain lists the marks first, because a leader writes a mark after the log that it covers.
func (b CellBackup) findMarkedChain(ctx context.Context) (Chain, error) {
	marks, err := b.ListMarks(ctx)
	if err != nil {
		return Chain{}, err
	}
	starts, err := b.ListIncarnationStarts(ctx)
	if err != nil {
		return Chain{}, err
	}
	found, err := b.FindChain(ctx, EndOfTime)
	if discardTime := FindDiscardTime(starts, found.Snapshot.Incarnation); discardTime <= found.LastTime {
		found.discardTime = discardTime
	}
	found.mark, found.listedMarks = MergeMarks(marks), marks
	expectsMark := found.Snapshot.Volume.Writer != Layout1Writer
	found.lacksMark = expectsMark && found.mark.Incarnation < found.Snapshot.Incarnation
	if found.mark.IsAfter(found.LastListed.Position) {
		found.LastListed = SegmentName{Position: found.mark.Position, Time: found.mark.Time}
	}
	return found, err
}

// findVerifiedChain is like findLastChain, but reads the chain and so avoids all damage.
func (b CellBackup) findVerifiedChain(ctx context.Context) (Chain, error) {
	for {
		found, err := b.findLastChain(ctx)
		if err != nil {
			return found, err
		}
		// The next search omits the blob that this records as damaged.
		if err := found.verifyBlobs(ctx); !errors.Is(err, ErrDamaged) {
			return found, err
		}
	}
}

func (c Chain) verifyBlobs(ctx context.Context) error {
	files, err := c.ReadFileList(ctx, c.Snapshot)
	if err != nil {
		return err
	}
	verifyFile := func(ctx context.Context, _ int, file *peerpb.BackupSnapshot_File) error {
		return c.verifyFile(ctx, file)
	}
	if err := concurrent.ForEach(ctx, MaxConcurrentRequests, files, verifyFile); err != nil {
		return err
	}
	verifySegment := func(ctx context.Context, _ int, name SegmentName) error {
		return c.verifySegment(ctx, name, c.Snapshot)
	}
	return concurrent.ForEach(ctx, MaxConcurrentRequests, c.Segments, verifySegment)
}

// ScanEntries visits the entries after the snapshot up to lastIndex, until visit returns
// an error or kv.ErrStopScan.
func (c Chain) ScanEntries(ctx context.Context, visit func(Position, kv.Batch) error) error {
	current := c.Snapshot.Position
	for names := range slices.Chunk(c.Segments, MaxConcurrentRequests) {
		if current.Index == c.LastIndex {
			break
		}
		segments := make([]peerpb.BackupSegment, len(names))
		readSegment := func(ctx context.Context, i int, name SegmentName) error {
			return c.readAndRecordSegment(ctx, name, &segments[i])
		}
		err := concurrent.ForEach(ctx, MaxConcurrentRequests, names, readSegment)
		for i := range segments {
			for err == nil && current.Index < min(names[i].Index, c.LastIndex) {
				current = current.next()
				err = visit(current, segments[i].Entries[current.Index-segments[i].FirstIndex])
			}
		}
		if errors.Is(err, kv.ErrStopScan) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	if current.Index != c.LastIndex {
		return fmt.Errorf("the backup of %v ends at entry %d, expected %d", c.Cell, current.Index, c.LastIndex)
	}
	return nil
}
