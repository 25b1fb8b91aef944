package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// ErrNotRestorable is wrapped by the error for a state that a backup does not include.
var ErrNotRestorable = errors.New("not restorable")

const endOfTime wallTime = math.MaxInt64

// archive is the backup of one cell.
type archive struct {
	cell                          routing.CellID
	snapshots, files, log, tables directory
}

func (r *Region) openCell(id routing.CellID) archive {
	root := r.root.openSubdirectory(id.String())
	return archive{
		cell:      id,
		snapshots: root.openSubdirectory("snapshots"),
		files:     root.openSubdirectory("files"),
		log:       root.openSubdirectory("log"),
		tables:    root.openSubdirectory("tables"),
	}
}

// chain is a snapshot and the log that follows it without a gap.
type chain struct {
	archive
	snapshot snapshotName
	// Segments of two leaders can overlap.
	segments  []segmentName
	lastIndex uint64
	lastTime  wallTime
	logSize   int64
}

// findChain starts from the last snapshot that is not after instant.
func (a archive) findChain(ctx context.Context, instant wallTime) (chain, error) {
	snapshots, err := listParsedNames(ctx, a.snapshots, "", parseSnapshotName)
	if err != nil {
		return chain{}, err
	}
	if len(snapshots) == 0 {
		return chain{}, fmt.Errorf("%v is %w: its backup has no snapshot", a.cell, ErrNotRestorable)
	}
	for _, snapshot := range slices.Backward(snapshots) {
		if snapshot.time <= instant {
			return a.followLog(ctx, snapshot)
		}
	}
	return chain{}, fmt.Errorf("%s is %w: the backup of %v starts at %s",
		formatTime(instant.toTime()), ErrNotRestorable, a.cell, formatTime(snapshots[0].time.toTime()))
}

func (a archive) followLog(ctx context.Context, snapshot snapshotName) (chain, error) {
	segments, err := listParsedNames(ctx, a.log, snapshot.next().String(), parseSegmentName)
	c := chain{archive: a, snapshot: snapshot, lastIndex: snapshot.index, lastTime: snapshot.time}
	for _, segment := range segments {
		if segment.incarnation == snapshot.incarnation && segment.firstIndex <= c.lastIndex+1 {
			c.segments = append(c.segments, segment)
			c.lastIndex, c.lastTime, c.logSize = segment.index, max(c.lastTime, segment.time), c.logSize+segment.size
		}
	}
	return c, err
}

// scanEntries visits the entries after the snapshot up to lastIndex, until visit returns
// an error or kv.ErrStopScan.
func (c chain) scanEntries(ctx context.Context, visit func(position, kv.Batch) error) error {
	current := c.snapshot.position
	for names := range slices.Chunk(c.segments, maxConcurrentRequests) {
		segments := make([]peerpb.BackupSegment, len(names))
		readSegment := func(ctx context.Context, i int, name segmentName) error {
			return c.readSegment(ctx, name, &segments[i])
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
		if err != nil || current.index == c.lastIndex {
			return err
		}
	}
	if current.index != c.lastIndex {
		return fmt.Errorf("the backup of %v ends at entry %d, expected %d", c.cell, current.index, c.lastIndex)
	}
	return nil
}

func (a archive) readSegment(ctx context.Context, name segmentName, segment *peerpb.BackupSegment) error {
	if err := a.log.readMessage(ctx, name.String(), segment); err != nil {
		return err
	}
	if segment.FirstIndex != name.firstIndex || segment.FirstIndex+uint64(len(segment.Entries)) != name.index+1 {
		return fmt.Errorf("segment %v of %v has %d entries from index %d, expected entries %d to %d",
			name, a.cell, len(segment.Entries), segment.FirstIndex, name.firstIndex, name.index)
	}
	return nil
}

func formatTableName(entry position, table kv.Table) string {
	return fmt.Sprintf("%v-%s", entry, table.FileName())
}

// readTables passes each table that an entry ingests to consume.
func (a archive) readTables(ctx context.Context, entry position, effects kv.Batch, consume func([]byte) error) error {
	for _, table := range effects.Tables() {
		err := a.tables.readBytes(ctx, formatTableName(entry, table), func(encoded []byte) error {
			if actual := xxhash.Sum64(encoded); actual != table.Hash {
				return fmt.Errorf("checksum is %#x, expected %#x", actual, table.Hash)
			}
			return consume(encoded)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// describeInterval returns the times to which settings permit a restore of a log without a gap.
func describeInterval(settings *cellindexv1.RetentionSettings, first, last wallTime) *cellindexv1.CellBackupStatus {
	first = max(first, last-wallTime(settings.RestoreWindow.AsDuration()))
	first = max(first, newWallTime(settings.EarliestRestoreTime.AsTime()))
	if first > last {
		return &cellindexv1.CellBackupStatus{}
	}
	return &cellindexv1.CellBackupStatus{
		RestorableFrom: timestamppb.New(first.toTime()), RestorableUntil: timestamppb.New(last.toTime()),
	}
}
