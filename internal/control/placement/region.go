package placement

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// PlaceRegion places the empty cells 1 to cellCount on the accepting nodes. The
// first node of each cell is its preferred leader.
func PlaceRegion(nodes []Node, cellCount, replicaCount int) ([]CellPlacement, error) {
	if replicaCount < 1 {
		return nil, fmt.Errorf("replica count is %d, expected at least 1", replicaCount)
	}
	layout := NewLayout(nodes, nil, replicaCount)
	layout.assignWeights(cellCount)
	for index := range cellCount {
		if _, err := layout.PlaceCell(routing.CellID(index+1), 0); err != nil {
			return nil, err
		}
		// This follows the first placement, whose error better explains a lack of domains.
		if index == 0 {
			if err := layout.CheckCapacity(cellCount - 1); err != nil {
				return nil, err
			}
		}
	}
	layout.reduceOverlap()
	for found := true; found; {
		_, found = layout.FindRebalance()
	}
	cells := layout.Cells()
	layout.spreadLeaders(cells)
	return cells, nil
}

// spreadLeaders reorders the nodes of cells, whose IDs are 1 to len(cells).
func (l *Layout) spreadLeaders(cells []CellPlacement) {
	leaderships := make([]CellLeadership, len(cells))
	for i, cell := range cells {
		leaderships[i] = CellLeadership{ID: cell.ID, Leader: cell.Nodes[0], Candidates: cell.Nodes, Voters: cell.Nodes}
		leaderships[i].Work.Leader = 1
	}
	getCost := func(node string) float64 { return 1 / l.nodesByName[node].CoreCount }
	for _, transfer := range planTransfers(leaderships, getCost, 0) {
		nodes := cells[transfer.Cell-1].Nodes
		index := slices.Index(nodes, transfer.To)
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
}
