package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The replicas that a recovery discards can run on behind a partition, and extend their backup. Each
// incarnation therefore records when it began: in its state, and in the store even before it may upload.
const (
	incarnationsDirectory = "incarnations"
	undatedSuffix         = "-or-earlier"
)

// IncarnationStart is the name of an empty blob. From time on, no earlier incarnation has the cell's history.
type IncarnationStart struct {
	Incarnation uint64
	Time        WallTime
	// IsUndated means that time is only an upper bound, because an earlier release began the incarnation.
	IsUndated bool
}

func (s IncarnationStart) String() string {
	text := fmt.Sprintf("%020d-%d", s.Incarnation, s.Time)
	if s.IsUndated {
		return text + undatedSuffix
	}
	return text
}

func parseIncarnationStart(text string) (s IncarnationStart, err error) {
	_, err = fmt.Sscanf(text, "%d-%d", &s.Incarnation, &s.Time)
	s.IsUndated = strings.HasSuffix(text, undatedSuffix)
	return s, err
}

// ListIncarnationStarts returns the stored starts, by incarnation.
func (b CellBackup) ListIncarnationStarts(ctx context.Context) ([]IncarnationStart, error) {
	return listParsedNames(ctx, b.Incarnations, "", parseIncarnationStart)
}

// FindDiscardTime returns the earliest start of a successor of incarnation, or EndOfTime.
func FindDiscardTime(starts []IncarnationStart, incarnation uint64) WallTime {
	discardTime := EndOfTime
	for _, start := range starts {
		if start.Incarnation > incarnation {
			discardTime = min(discardTime, start.Time)
		}
	}
	return discardTime
}

// beginsAfter reports whether starts date incarnation after instant.
func beginsAfter(starts []IncarnationStart, incarnation uint64, instant WallTime) bool {
	return slices.ContainsFunc(starts, func(s IncarnationStart) bool {
		return s.Incarnation == incarnation && !s.IsUndated && s.Time > instant
	})
}

// IsContradictedBy reports whether s is from a copy of the region. The region itself begins each incarnation once,
// at the time in committed, and only after it has proposed its fence.
func (s IncarnationStart) IsContradictedBy(committed []IncarnationStart, proposals []*peerpb.FenceProposal) bool {
	hasOtherTime := func(own IncarnationStart) bool {
		return own.Incarnation == s.Incarnation && !own.IsUndated && own.Time != s.Time
	}
	isProposedLater := func(own *peerpb.FenceProposal) bool {
		return own.PreviousIncarnation < s.Incarnation && s.Incarnation <= own.Incarnation &&
			s.Time < WallTime(own.Time)
	}
	return !s.IsUndated && !slices.Contains(committed, s) &&
		(slices.ContainsFunc(committed, hasOtherTime) || slices.ContainsFunc(proposals, isProposedLater))
}

// deleteForeignStarts deletes the starts of the incarnations after each cell's newest snapshot.
func (r *Region) deleteForeignStarts(ctx context.Context) error {
	ids, err := listParsedNames(ctx, r.Root.openSubdirectory(incarnationsDirectory), "", routing.ParseCellID)
	if err != nil {
		return err
	}
	return concurrent.ForEach(ctx, maxConcurrentCells, ids, func(ctx context.Context, _ int, id routing.CellID) error {
		b := r.OpenCell(id)
		starts, startsErr := b.ListIncarnationStarts(ctx)
		snapshots, snapshotsErr := b.ListSnapshots(ctx)
		err := errors.Join(startsErr, snapshotsErr)
		for _, start := range starts {
			if err == nil && len(snapshots) > 0 && start.Incarnation > snapshots[len(snapshots)-1].Incarnation {
				err = b.Incarnations.DeleteBlob(ctx, start.String())
			}
		}
		return err
	})
}
