package status

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// countObjects returns nil unless every object is in the count of exactly one cell. That is
// not so while a cell is down, or between a handoff and the next scans of both its cells.
func countObjects(cells []*CellView) *int64 {
	var objectCount int64
	unmatchedMoveCount := 0
	for _, cell := range cells {
		if cell.ID == routing.ControlCell {
			continue
		}
		report := cell.Leader.GetCell()
		if !cell.Status.HasCounts || len(report.Disputes) > 0 ||
			slices.ContainsFunc(report.OutgoingMoves, isCuttingOver) {
			return nil
		}
		objectCount += cell.Status.ObjectCount
		unmatchedMoveCount += len(report.OutgoingMoves) - len(report.IncomingMoves)
	}
	if unmatchedMoveCount != 0 {
		return nil
	}
	return &objectCount
}

func isCuttingOver(move *peerpb.OutgoingMove) bool { return move.Phase != peerpb.OutgoingMove_COPYING }
