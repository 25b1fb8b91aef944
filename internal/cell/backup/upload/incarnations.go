package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// maxIncarnationCount bounds the starts in the state of a cell.
const maxIncarnationCount = 64

// GetIncarnation returns that of the cell.
func (t *Term) GetIncarnation() uint64 { return t.Leader.Replica().Descriptor().Incarnation }

// ReadStarts returns the committed starts, oldest first, and that of the term's incarnation.
func (t *Term) ReadStarts() (starts []backup.IncarnationStart, _ error) {
	view := t.Store.NewView()
	defer view.Close()
	stored, err := cell.ReadBackupWriters(view)
	for _, incarnation := range slices.Sorted(maps.Keys(stored.StartTimeByIncarnation)) {
		startTime := backup.WallTime(stored.StartTimeByIncarnation[incarnation])
		isUndated := slices.Contains(stored.UndatedIncarnations, incarnation)
		starts = append(starts, backup.IncarnationStart{
			Incarnation: incarnation, Time: startTime, IsUndated: isUndated,
		})
	}
	own := t.GetIncarnation()
	orderTime := backup.WallTime(t.Leader.Retention.GetIncarnationStartTime(own))
	if _, isStored := stored.StartTimeByIncarnation[own]; !isStored && own != cell.FirstIncarnation {
		starts = append(starts, backup.IncarnationStart{
			Incarnation: own, Time: cmp.Or(orderTime, t.startTime), IsUndated: orderTime == 0,
		})
	}
	return starts[max(len(starts)-maxIncarnationCount, 0):], err
}

func newWritersRecord(writers WriterHistory, starts []backup.IncarnationStart) *peerpb.BackupWriters {
	record := &peerpb.BackupWriters{Writers: writers, StartTimeByIncarnation: map[uint64]int64{}}
	for _, start := range starts {
		record.StartTimeByIncarnation[start.Incarnation] = int64(start.Time)
		if start.IsUndated {
			record.UndatedIncarnations = append(record.UndatedIncarnations, start.Incarnation)
		}
	}
	return record
}

// recordIncarnationStarts writes the starts that the store lacks.
func (s *shipper) recordIncarnationStarts(ctx context.Context) error {
	starts, err := s.ReadStarts()
	if err != nil || len(starts) == 0 {
		return err
	}
	stored, err := s.target.ListIncarnationStarts(ctx)
	for _, start := range starts {
		if err == nil && !slices.Contains(stored, start) {
			err = s.target.Incarnations.WriteEmptyBlob(ctx, start.String())
		}
	}
	return err
}

// checkIncarnationStarts deletes the stored starts that the cell's own contradict, and fails if one is of a later
// incarnation. It requires that the shipper has claimed the backup.
func (s *shipper) checkIncarnationStarts(ctx context.Context) error {
	committed, readErr := s.ReadStarts()
	stored, err := s.target.ListIncarnationStarts(ctx)
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	if discardTime := backup.FindDiscardTime(stored, s.leadership.Incarnation); discardTime != backup.EndOfTime {
		return fmt.Errorf("the store records a recovery of %v at %s that these replicas have missed. "+
			"Stop them; or, if only a copy of the region was recovered, stop that copy and run "+
			"'cellindex backup enable URL --confirm'", s.Cell, backup.FormatTime(discardTime.ToTime()))
	}
	for _, start := range stored {
		if err == nil && start.IsContradictedBy(committed, s.Leader.Retention.ListFenceProposals()) {
			err = s.target.Incarnations.DeleteBlob(ctx, start.String())
		}
	}
	return err
}
