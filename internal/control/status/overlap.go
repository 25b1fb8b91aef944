package status

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
)

// findMaxOverlap returns the largest number of nodes on which two data cells both have a voter.
func findMaxOverlap(cells []*CellView) uint32 {
	var placed []placement.CellPlacement
	for _, cell := range cells {
		if cell.ID != routing.ControlCell {
			// A node has two voters at the end of a rebuild in place.
			placed = append(placed, placement.CellPlacement{
				ID:    cell.ID,
				Nodes: slices.Compact(slices.Sorted(slices.Values(cell.Status.Voters))),
			})
		}
	}
	return uint32(placement.FindMaxOverlap(placed))
}
