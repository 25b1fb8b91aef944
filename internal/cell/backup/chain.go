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

// chain is a snapshot and the segments that link to it, of which none is known to be damaged.
type chain struct {
	cellBackup
	snapshot snapshotName
	// The first segment overlaps the snapshot. Those of layout 1 can overlap each other.
	segments            []segmentName
	lastIndex, lastHash uint64
	lastTime            wallTime
	logSize             int64

	// The fields below describe every blob that the search listed, whether it links or not.

	// lastListed has the highest position.
	lastListed segmentName
	// lastByWriter holds the highest position of each writer.
	lastByWriter map[writerID]position
	// damage is that of a blob without which the chain ends early. It is nil if that blob is absent.
	damage error
	// damagedSegments would link if they were intact.
	damagedSegments []segmentName

	// Only findLastChain sets these.
	mark        mark
	listedMarks []mark
	lacksMark   bool
	// discardTime is 0 unless the chain continues after the start of a later incarnation.
	discardTime wallTime
}

func (c chain) getEnd() position { return position{c.snapshot.incarnation, c.lastIndex} }

// getCompleteTime returns the time before which the chain has every acknowledged write.
func (c chain) getCompleteTime() time.Time { return cmp.Or(c.discardTime, c.lastTime).toTime() }

// isBroken reports whether the backup has had entries that the chain does not reach. A leader
// writes a snapshot only after a mark, and after a segment that follows it.
func (c chain) isBroken() bool {
	return c.lastListed.isAfter(c.getEnd()) || len(c.segments) == 0 || c.lacksMark || c.discardTime != 0
}

// describeBreak returns why the chain ends earlier than expected.
func (c chain) describeBreak() error {
	if c.discardTime != 0 {
		return fmt.Errorf("the log of %v is %w: since %s it is from replicas that a recovery has discarded. "+
			"Stop them; or, if only a copy of the region was recovered, run 'cellindex backup enable URL --confirm'",
			c.cell, ErrDamaged, formatTime(c.discardTime.toTime()))
	}
	if c.lacksMark && !c.lastListed.isAfter(c.getEnd()) {
		return fmt.Errorf("%s is %w: it has no high-water mark, so the end of the log is unknown",
			c.marks.path, ErrDamaged)
	}
	return cmp.Or(c.damage, fmt.Errorf("the log of %v is %w: it lacks the segment after entry %d at %s",
		c.cell, ErrDamaged, c.lastIndex, formatTime(c.lastTime.toTime())))
}

// findChain returns a chain that ends with its first segment after instant. If a clock has gone back,
// several pass instant, and it chooses the one that does not jump across it.
func (b cellBackup) findChain(ctx context.Context, instant wallTime) (chain, error) {
	stored, err := b.takeInventory(ctx)
	if err != nil {
		return chain{}, err
	}
	best, err := b.findChainIn(ctx, stored, instant)
	for other := best; err == nil && instant != endOfTime && best.measureSilence(instant) > maxClockSkew; {
		// A clock that goes back starts a new continuousSince.
		stored.snapshots = stored.snapshots[:slices.IndexFunc(stored.snapshots, func(name snapshotName) bool {
			return name.continuousSince == other.snapshot.continuousSince
		})]
		other, err = b.findChainIn(ctx, stored, instant)
		if errors.Is(err, ErrNotRestorable) || errors.Is(err, ErrDamaged) {
			return best, nil
		}
		isAlternative := other.snapshot.incarnation == best.snapshot.incarnation && other.lastTime > instant
		if isAlternative && other.measureSilence(instant) < best.measureSilence(instant) {
			best = other
		}
	}
	return best, err
}

// measureSilence returns how long before instant the last snapshot or segment ends.
func (c chain) measureSilence(instant wallTime) time.Duration {
	latest := c.snapshot.time
	for _, segment := range c.segments {
		if segment.time <= instant {
			latest = max(latest, segment.time)
		} else if segment.isMerged() && segment.firstTime <= instant {
			return 0 // It has no jump.
		}
	}
	return time.Duration(instant - latest)
}

// findChainIn starts from the last intact snapshot of stored that is not after instant.
func (b cellBackup) findChainIn(ctx context.Context, stored inventory, instant wallTime) (chain, error) {
	if len(stored.snapshots) == 0 {
		return chain{}, fmt.Errorf("%v is %w: its backup has no snapshot", b.cell, ErrNotRestorable)
	}
	var skipped snapshotName
	var skippedDamage error
	for _, snapshot := range slices.Backward(stored.snapshots) {
		if snapshot.time > instant || snapshot.incarnation < skipped.incarnation {
			continue
		}
		if err := b.checkSnapshot(ctx, snapshot, stored.files); errors.Is(err, ErrDamaged) {
			skipped, skippedDamage = cmp.Or(skipped, snapshot), cmp.Or(skippedDamage, err)
			continue
		} else if err != nil {
			return chain{}, err
		}
		found, err := b.followLogUntil(ctx, snapshot, func(segment segmentName) bool { return segment.time > instant })
		if skipped.isAfter(found.lastListed.position) {
			found.lastListed = segmentName{position: skipped.position, time: skipped.time}
		}
		return found, err
	}
	return chain{}, cmp.Or(skippedDamage, fmt.Errorf("%s is %w: the backup of %v starts at %s",
		formatTime(instant.toTime()), ErrNotRestorable, b.cell, formatTime(stored.snapshots[0].time.toTime())))
}

// findLastChain searches twice before it returns a broken chain, because a listing can miss a
// blob that a leader is adding and show the next.
func (b cellBackup) findLastChain(ctx context.Context) (chain, error) {
	if found, err := b.findMarkedChain(ctx); err != nil || !found.isBroken() {
		return found, err
	}
	return b.findMarkedChain(ctx)
}

// findMarkedChain lists the marks first, because a leader writes a mark after the log that it covers.
func (b cellBackup) findMarkedChain(ctx context.Context) (chain, error) {
	marks, err := b.listMarks(ctx)
	if err != nil {
		return chain{}, err
	}
	starts, err := b.listIncarnationStarts(ctx)
	if err != nil {
		return chain{}, err
	}
	found, err := b.findChain(ctx, endOfTime)
	if discardTime := findDiscardTime(starts, found.snapshot.incarnation); discardTime <= found.lastTime {
		found.discardTime = discardTime
	}
	found.mark, found.listedMarks = mergeMarks(marks), marks
	expectsMark := found.snapshot.volume.writer != layout1Writer
	found.lacksMark = expectsMark && found.mark.incarnation < found.snapshot.incarnation
	if found.mark.isAfter(found.lastListed.position) {
		found.lastListed = segmentName{position: found.mark.position, time: found.mark.time}
	}
	return found, err
}

// findVerifiedChain is like findLastChain, but reads the chain and so avoids all damage.
func (b cellBackup) findVerifiedChain(ctx context.Context) (chain, error) {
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

func (c chain) verifyBlobs(ctx context.Context) error {
	files, err := c.readFileList(ctx, c.snapshot)
	if err != nil {
		return err
	}
	verifyFile := func(ctx context.Context, _ int, file *peerpb.BackupSnapshot_File) error {
		return c.verifyFile(ctx, file)
	}
	if err := concurrent.ForEach(ctx, maxConcurrentRequests, files, verifyFile); err != nil {
		return err
	}
	verifySegment := func(ctx context.Context, _ int, name segmentName) error {
		return c.verifySegment(ctx, name, c.snapshot)
	}
	return concurrent.ForEach(ctx, maxConcurrentRequests, c.segments, verifySegment)
}

// scanEntries visits the entries after the snapshot up to lastIndex, until visit returns
// an error or kv.ErrStopScan.
func (c chain) scanEntries(ctx context.Context, visit func(position, kv.Batch) error) error {
	current := c.snapshot.position
	for names := range slices.Chunk(c.segments, maxConcurrentRequests) {
		if current.index == c.lastIndex {
			break
		}
		segments := make([]peerpb.BackupSegment, len(names))
		readSegment := func(ctx context.Context, i int, name segmentName) error {
			return c.readAndRecordSegment(ctx, name, &segments[i])
		}
		err := concurrent.ForEach(ctx, maxConcurrentRequests, names, readSegment)
		for i := range segments {
			for err == nil && current.index < min(names[i].index, c.lastIndex) {
				current = current.next()
				err = visit(current, segments[i].Entries[current.index-segments[i].FirstIndex])
			}
		}
		if errors.Is(err, kv.ErrStopScan) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	if current.index != c.lastIndex {
		return fmt.Errorf("the backup of %v ends at entry %d, expected %d", c.cell, current.index, c.lastIndex)
	}
	return nil
}
