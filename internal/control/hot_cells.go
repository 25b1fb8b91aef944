package control

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// hotCellPeriod spans two reports of a cell's load, and lets other cells' leaders leave first.
const hotCellPeriod = 2500 * time.Millisecond

// relieveHotCells moves the replicas of hotCells to nodes with more headroom. Earlier cells
// get the best nodes and the copy budget. It returns the cells whose move runs or waits.
func (r *replacementRound) relieveHotCells(hotCells []routing.CellID) (relocating []routing.CellID) {
	for _, id := range hotCells {
		cell := r.findCell(id)
		moves, found := r.planner.dataLayout.RelieveCell(id, r.listReplaceableVoters(cell))
		if found || cell.Descriptor.GetReplacement() != nil {
			relocating = append(relocating, id)
		}
		for _, move := range moves {
			if r.canStartMove(move) {
				r.startMove(move, "relieve "+id.String())
			}
		}
	}
	return relocating
}

// listReplaceableVoters returns only the unavailable voter if there is one. A node
// that is too weak for a cell lags, and would never become available by waiting.
func (r *replacementRound) listReplaceableVoters(cell *status.CellView) (nodes []string) {
	hasOrder := slices.ContainsFunc(r.orders, func(next order) bool { return next.cell == cell })
	if hasOrder || !isStable(cell) {
		return nil
	}
	for _, member := range cell.Status.Replicas {
		isRunning := r.reports[member.Node] != nil && r.reserved[member.Node] == nil
		if isRunning && r.checkStep(pendingReplacement{cell, member}) == nil {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}
