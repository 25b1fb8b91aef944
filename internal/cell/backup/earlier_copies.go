package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// If the store has lost the state of a span's owner, the backup of a former owner can still have the span from
// before its move. A restore of the region adds that earlier copy to the store of the owner.

// copyBatchSize keeps a batch of copied rows small against a memtable.
const copyBatchSize = 256 << 10

// FindEarlierCopies implements peerpb.CellBackupServiceServer.
func (s *Stager) FindEarlierCopies(
	ctx context.Context, request *peerpb.FindEarlierCopiesRequest,
) (_ *peerpb.EarlierCopies, err error) {
	defer ContainPanic(&err)
	region, err := s.OpenRegion(request.End.GetBackupUrl(), request.End.GetRegionId())
	if err != nil {
		return nil, err
	}
	defer region.Close()
	search := copySearch{Reader: s.Reader, region: region}
	for _, encoded := range request.Spans {
		span, err := routing.ParseSpan(encoded)
		if err != nil {
			return nil, err
		}
		search.missing = append(search.missing, span)
	}
	err = search.scanBackward(ctx, request.End)
	return &peerpb.EarlierCopies{Copies: search.found}, err
}

// ListRemovedEnds returns the ends of the cells that have a snapshot, and that routingMap lacks.
func (r *Region) ListRemovedEnds(ctx context.Context, routingMap *routing.Map) (ends []*peerpb.RestorePoint, _ error) {
	ids, err := listParsedNames(ctx, r.Root, "", routing.ParseCellID)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.DeleteFunc(ids, func(id routing.CellID) bool { return routingMap.CellNodes(id) != nil }) {
		if end, err := r.FindEnd(ctx, id); err == nil {
			ends = append(ends, end.Point)
		} else if !errors.Is(err, ErrNotRestorable) && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return ends, nil
}

// copySearch finds the last state of one cell that owns each part of missing.
type copySearch struct {
	Reader
	region  *Region
	missing []routing.Span
	found   []*peerpb.EarlierCopy
	// discardTime is the start of the successor of the incarnation that is being searched.
	discardTime WallTime
}

// scanBackward visits the intervals between the snapshots before end. It skips damaged ones, and the states of an
// incarnation that are not known to precede its successor.
func (s *copySearch) scanBackward(ctx context.Context, end *peerpb.RestorePoint) error {
	b := s.region.OpenCell(routing.CellID(end.CellId))
	snapshots, snapshotsErr := b.ListSnapshots(ctx)
	starts, err := b.ListIncarnationStarts(ctx)
	if err := errors.Join(snapshotsErr, err); err != nil {
		return err
	}
	starts = slices.DeleteFunc(starts, func(start IncarnationStart) bool { return start.IsUndated })
	var later *ownership.State
	incarnation, lastIndex := end.Incarnation, end.LastIndex
	s.discardTime = EndOfTime
	for _, snapshot := range slices.Backward(snapshots) {
		if snapshot.Incarnation < incarnation {
			incarnation, lastIndex, later = snapshot.Incarnation, math.MaxUint64, nil
			if s.discardTime = FindDiscardTime(starts, incarnation); s.discardTime == EndOfTime {
				return nil
			}
		}
		if snapshot.Incarnation > incarnation || snapshot.Index > lastIndex || snapshot.Time >= s.discardTime ||
			len(s.missing) == 0 {
			continue
		}
		damagedCount := b.Files.CountDamagedBlobs() // An error of the storage engine can hide its cause.
		if later, err = s.scanInterval(ctx, b, snapshot, lastIndex, later); err == nil {
			lastIndex = snapshot.Index
		} else if !errors.Is(err, ErrDamaged) && b.Files.CountDamagedBlobs() == damagedCount {
			return err
		}
	}
	return nil
}

// scanInterval returns the ownership at snapshot. later is that at lastIndex, or nil.
func (s *copySearch) scanInterval(
	ctx context.Context, b CellBackup, snapshot SnapshotName, lastIndex uint64, later *ownership.State,
) (*ownership.State, error) {
	first, err := s.ReadState(ctx, Chain{CellBackup: b, Snapshot: snapshot, LastIndex: snapshot.Index}, EndOfTime)
	if err != nil {
		return nil, err
	}
	current := first.Ownership.State
	if err := first.Close(); err != nil || (later != nil && slices.Equal(current.Records, later.Records)) {
		return current, err // Each move changes a record.
	}
	chain, err := b.followLogUntil(ctx, snapshot, func(segment SegmentName) bool { return segment.Index >= lastIndex })
	if err != nil {
		return nil, err
	}
	chain.LastIndex = min(chain.LastIndex, lastIndex)
	for _, segment := range chain.Segments {
		if segment.Time >= s.discardTime {
			chain.LastIndex = max(min(chain.LastIndex, segment.firstIndex-1), snapshot.Index)
		}
	}
	stateByLastIndex, scannedIndex := map[uint64]*ownership.State{}, snapshot.Index
	err = chain.ScanEntries(ctx, func(entry Position, effects kv.Batch) error {
		next, err := cell.ParseOwnership(effects)
		if next != nil {
			stateByLastIndex[scannedIndex], current = current, next
		}
		scannedIndex = entry.Index
		return err
	})
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	stateByLastIndex[scannedIndex] = current
	for _, chain.LastIndex = range slices.Backward(slices.Sorted(maps.Keys(stateByLastIndex))) {
		if err := s.addCopies(ctx, chain, stateByLastIndex[chain.LastIndex]); err != nil {
			return nil, err
		}
	}
	return first.Ownership.State, nil
}

// addCopies reads each missing span that state, the last one of chain, owns. The restore then meets no damage.
func (s *copySearch) addCopies(ctx context.Context, chain Chain, state *ownership.State) error {
	for _, span := range slices.Clone(s.missing) {
		for _, record := range state.ListOwnedParts(span) {
			past, err := s.ReadState(ctx, chain, EndOfTime, index.SpanRanges(record.Span)...)
			if err != nil {
				return err
			}
			s.found = append(s.found, &peerpb.EarlierCopy{
				Point: s.region.describeEnd(chain).Point, Span: record.Span.Proto(), Epoch: uint64(record.Epoch),
				Time: int64(NewWallTime(past.Time)),
			})
			s.missing = routing.NewSpanSet(s.missing...).Subtract(routing.NewSpanSet(record.Span))
			if err := past.Close(); err != nil {
				return err
			}
		}
	}
	return nil
}

// addEarlierCopy applies the rows and the ownership of earlier to a staged store, as further entries.
func (r Reader) addEarlierCopy(
	ctx context.Context, region *Region, store *storage.Store, earlier *peerpb.EarlierCopy,
) error {
	span, spanErr := routing.ParseSpan(earlier.Span)
	chain, chainErr := region.findChainTo(ctx, earlier.Point)
	if err := errors.Join(spanErr, chainErr); err != nil {
		return err
	}
	// The record of a bucket that was not split at the start of span precedes that start.
	extended := span
	extended.StartKey = ""
	source, err := r.ReadState(ctx, chain, EndOfTime, index.SpanRanges(extended)...)
	if err != nil {
		return err
	}
	defer source.Close()
	view := store.NewView()
	batch, err := cell.EarlierCopyEffects(view, source, span)
	view.Close()
	if err == nil && span.StartKey != "" {
		err = index.CopyRestoreProgress(&batch, source, span.Start())
	}
	applyBatch := func() error {
		appliedIndex, term := store.Applied()
		defer func() { batch = nil }()
		return store.Apply(appliedIndex+1, term, batch)
	}
	for _, bounds := range index.SpanRanges(span) {
		if err != nil {
			return err
		}
		err = kv.Scan(source, bounds, func(key, value []byte) error {
			if batch.Set(key, value); len(batch) < copyBatchSize {
				return nil
			}
			return errors.Join(ctx.Err(), r.checkFreeSpace(copyBatchSize), applyBatch())
		})
	}
	return errors.Join(err, applyBatch())
}

// AddEarlierCopy makes the restore of the cell id, which has a Loss, include earlier.
func (e *End) AddEarlierCopy(id routing.CellID, span routing.Span, earlier *peerpb.EarlierCopy) {
	point := e.GetStagedPoint().CloneVT()
	if point == nil {
		point = &peerpb.RestorePoint{
			BackupUrl: earlier.Point.BackupUrl, RegionId: earlier.Point.RegionId, CellId: uint32(id),
		}
	}
	point.EarlierCopies = append(point.EarlierCopies, earlier)
	e.pointWithCopies, e.Loss = point, new(*e.Loss)
	e.Loss.Description += fmt.Sprintf(". Span %v returns to its state of %s, from the backup of %v", span,
		FormatTime(WallTime(earlier.Time).ToTime()), routing.CellID(earlier.Point.CellId))
}

// GetStagedPoint returns the argument of StageRestore, or nil if the cell starts empty.
func (e End) GetStagedPoint() *peerpb.RestorePoint {
	if e.pointWithCopies != nil {
		return e.pointWithCopies
	}
	return e.Point
}

// findEarliestCopyTime returns the time of the oldest earlier copy of ends, or EndOfTime.
func findEarliestCopyTime(ends ...End) WallTime {
	earliest := EndOfTime
	for _, end := range ends {
		for _, earlier := range end.pointWithCopies.GetEarlierCopies() {
			earliest = min(earliest, WallTime(earlier.Time))
		}
	}
	return earliest
}
