package status

import (
	"fmt"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
)

// Isolation is lost if the exposure is maxExposureGrowth times the expected one,
// and also above minReportedExposure.
const (
	maxExposureGrowth   = 1.5
	minReportedExposure = 0.1
)

// findIsolationProblems compares the exposure with that before a confirmed drain or
// removal. A region that was created small has lost nothing.
func findIsolationProblems(
	routingMap *routing.Map, state *peerpb.ControlState, cells []*CellView,
) []*cellindexv1.Problem {
	if state.ExpectedExposure == 0 {
		return nil
	}
	var placed []placement.CellPlacement
	for _, cell := range cells {
		if cell.ID != routing.ControlCell {
			placed = append(placed, placement.CellPlacement{ID: cell.ID, Nodes: cell.Status.Voters})
		}
	}
	exposure := placement.MeasureExposure(routingMap, placed)
	if exposure.BucketFraction < max(maxExposureGrowth*state.ExpectedExposure, minReportedExposure) {
		return nil
	}
	message := fmt.Sprintf("losing %s would stop %.0f%% of the buckets, against %.0f%% before the region shrank; "+
		"add nodes or cells, or run 'cellindex automation accept-exposure'",
		strings.Join(exposure.CriticalNodes, " and "), 100*exposure.BucketFraction, 100*state.ExpectedExposure)
	return []*cellindexv1.Problem{newProblem(degraded, "isolation_lost", "region", message)}
}
