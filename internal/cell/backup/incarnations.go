package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

// The replicas that a recovery discards can run on behind a partition, and extend their backup. Each
// incarnation therefore records when it began: in its state, and in the store even before it may upload.
const (
	incarnationsDirectory = "incarnations"
	undatedSuffix         = "-or-earlier"
	// maxIncarnationCount bounds the starts in the state of a cell.
	maxIncarnationCount = 64
)

// incarnationStart is the name of an empty blob. From time on, no earlier incarnation has the cell's history.
type incarnationStart struct {
	incarnation uint64
	time        wallTime
	// isUndated means that time is only an upper bound, because an earlier release began the incarnation.
	isUndated bool
}

func (s incarnationStart) String() string {
	text := fmt.Sprintf("%020d-%d", s.incarnation, s.time)
	if s.isUndated {
		return text + undatedSuffix
	}
	return text
}

func parseIncarnationStart(text string) (s incarnationStart, err error) {
	_, err = fmt.Sscanf(text, "%d-%d", &s.incarnation, &s.time)
	s.isUndated = strings.HasSuffix(text, undatedSuffix)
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

// readStarts returns the committed starts, oldest first, and that of the term's incarnation.
func (t *term) readStarts() (starts []incarnationStart, _ error) {
	view := t.store.NewView()
	defer view.Close()
	stored, err := cell.ReadBackupWriters(view)
	for _, incarnation := range slices.Sorted(maps.Keys(stored.StartTimeByIncarnation)) {
		startTime := wallTime(stored.StartTimeByIncarnation[incarnation])
		isUndated := slices.Contains(stored.UndatedIncarnations, incarnation)
		starts = append(starts, incarnationStart{incarnation, startTime, isUndated})
	}
	own := t.getIncarnation()
	orderTime := wallTime(t.leader.Retention.GetIncarnationStartTime(own))
	if _, isStored := stored.StartTimeByIncarnation[own]; !isStored && own != cell.FirstIncarnation {
		starts = append(starts, incarnationStart{own, cmp.Or(orderTime, t.startTime), orderTime == 0})
	}
	return starts[max(len(starts)-maxIncarnationCount, 0):], err
}

func newWritersRecord(writers writerHistory, starts []incarnationStart) *peerpb.BackupWriters {
	record := &peerpb.BackupWriters{Writers: writers, StartTimeByIncarnation: map[uint64]int64{}}
	for _, start := range starts {
		record.StartTimeByIncarnation[start.incarnation] = int64(start.time)
		if start.isUndated {
			record.UndatedIncarnations = append(record.UndatedIncarnations, start.incarnation)
		}
	}
	return record
}

// recordIncarnationStarts writes the starts that the store lacks.
func (s *shipper) recordIncarnationStarts(ctx context.Context) error {
	starts, err := s.readStarts()
	if err != nil || len(starts) == 0 {
		return err
	}
	stored, err := s.target.listIncarnationStarts(ctx)
	for _, start := range starts {
		if err == nil && !slices.Contains(stored, start) {
			err = s.target.incarnations.writeEmptyBlob(ctx, start.String())
		}
	}
	return err
}

// isContradictedBy reports whether committed dates the incarnation of s differently. A region begins each
// incarnation once, so s is then from a copy of the region.
func (s incarnationStart) isContradictedBy(committed []incarnationStart) bool {
	return !s.isUndated && slices.ContainsFunc(committed, func(own incarnationStart) bool {
		return own.incarnation == s.incarnation && !own.isUndated && own.time != s.time
	})
}

// checkIncarnationStarts deletes the stored starts that the cell's own contradict, and fails if one is of a later
// incarnation. It requires that the shipper has claimed the backup.
func (s *shipper) checkIncarnationStarts(ctx context.Context) error {
	committed, readErr := s.readStarts()
	stored, err := s.target.listIncarnationStarts(ctx)
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	if discardTime := findDiscardTime(stored, s.leadership.incarnation); discardTime != endOfTime {
		return fmt.Errorf("the store records a recovery of %v at %s that these replicas have missed. "+
			"Stop them; or, if only a copy of the region was recovered, stop that copy and run "+
			"'cellindex backup enable URL --confirm'", s.cell, formatTime(discardTime.toTime()))
	}
	for _, start := range stored {
		if err == nil && start.isContradictedBy(committed) {
			err = s.target.incarnations.deleteBlob(ctx, start.String())
		}
	}
	return err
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
