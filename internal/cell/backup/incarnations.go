package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

// The replicas that a recovery discards can run on behind a partition, and extend their backup. Each
// incarnation therefore records when it began: in its state, and in the store even before it may upload.
const (
	incarnationsDirectory = "incarnations"
	firstIncarnation      = 1
	// maxIncarnationCount bounds the starts in the state of a cell.
	maxIncarnationCount = 64
)

// incarnationStart is the name of an empty blob. From time on, no earlier incarnation has the cell's history.
type incarnationStart struct {
	incarnation uint64
	time        wallTime
}

func (s incarnationStart) String() string { return fmt.Sprintf("%020d-%d", s.incarnation, s.time) }

func parseIncarnationStart(text string) (s incarnationStart, err error) {
	_, err = fmt.Sscanf(text, "%d-%d", &s.incarnation, &s.time)
	return s, err
}

func (b cellBackup) listIncarnationStarts(ctx context.Context) ([]incarnationStart, error) {
	return listParsedNames(ctx, b.incarnations, "", parseIncarnationStart)
}

// findDiscardTime returns the earliest start of a successor of incarnation, or endOfTime.
func findDiscardTime(starts []incarnationStart, incarnation uint64) wallTime {
	discardTime := endOfTime
	for _, start := range starts {
		if start.incarnation > incarnation {
			discardTime = min(discardTime, start.time)
		}
	}
	return discardTime
}

func (t *term) getIncarnation() uint64 { return t.leader.Replica().Descriptor().Incarnation }

// readStartTimes returns the committed start times by incarnation, and else that of the term for its own.
func (t *term) readStartTimes() (map[uint64]int64, error) {
	view := t.store.NewView()
	defer view.Close()
	stored, err := cell.ReadBackupWriters(view)
	startTimes := map[uint64]int64{t.getIncarnation(): int64(t.startTime)}
	maps.Copy(startTimes, stored.StartTimeByIncarnation)
	delete(startTimes, firstIncarnation)
	if len(startTimes) > maxIncarnationCount {
		delete(startTimes, slices.Min(slices.Collect(maps.Keys(startTimes))))
	}
	return startTimes, err
}

// recordIncarnationStarts writes the starts that the store lacks.
func (s *shipper) recordIncarnationStarts(ctx context.Context) error {
	startTimes, err := s.readStartTimes()
	if err != nil || len(startTimes) == 0 {
		return err
	}
	stored, err := s.target.listIncarnationStarts(ctx)
	for incarnation, startTime := range startTimes {
		start := incarnationStart{incarnation, wallTime(startTime)}
		if err == nil && !slices.Contains(stored, start) {
			err = s.target.incarnations.writeEmptyBlob(ctx, start.String())
		}
	}
	return err
}

// checkNotDiscarded refuses a chain whose incarnation had a successor at instant.
func (t *term) checkNotDiscarded(ctx context.Context, source chain, instant time.Time) error {
	starts, err := source.listIncarnationStarts(ctx)
	if err != nil {
		return err
	}
	if source.cell == t.cell {
		// A later incarnation than this one belongs to another copy of the cell.
		starts = slices.DeleteFunc(starts, func(s incarnationStart) bool { return s.incarnation > t.getIncarnation() })
		startTimes, err := t.readStartTimes()
		if err != nil {
			return err
		}
		for incarnation, startTime := range startTimes {
			starts = append(starts, incarnationStart{incarnation, wallTime(startTime)})
		}
	}
	if discardTime := findDiscardTime(starts, source.snapshot.incarnation); discardTime <= newWallTime(instant) {
		return fmt.Errorf("%s is %w: %v was recovered at %s, and its new incarnation had no snapshot yet; "+
			"choose an earlier time, or one that 'cellindex backup status' shows",
			formatTime(instant), ErrNotRestorable, source.cell, formatTime(discardTime.toTime()))
	}
	return nil
}

// deleteForeignStarts deletes the starts of the incarnations after each cell's newest snapshot.
func (r *Region) deleteForeignStarts(ctx context.Context) error {
	ids, err := listParsedNames(ctx, r.root.openSubdirectory(incarnationsDirectory), "", routing.ParseCellID)
	if err != nil {
		return err
	}
	return concurrent.ForEach(ctx, maxConcurrentCells, ids, func(ctx context.Context, _ int, id routing.CellID) error {
		b := r.openCell(id)
		starts, startsErr := b.listIncarnationStarts(ctx)
		snapshots, snapshotsErr := b.listSnapshots(ctx)
		err := errors.Join(startsErr, snapshotsErr)
		for _, start := range starts {
			if err == nil && len(snapshots) > 0 && start.incarnation > snapshots[len(snapshots)-1].incarnation {
				err = b.incarnations.deleteBlob(ctx, start.String())
			}
		}
		return err
	})
}
