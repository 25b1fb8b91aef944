package control

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// rampInterval lets the calls of a new leader show in the excess delay that its node reports.
	rampInterval = 2 * time.Second
	// In each rampInterval, a node gets one leader, and further ones up to maxRampWorkPerCore.
	maxRampWorkPerCore = 0.1
)

// leaderRamp gives a node leaders only as fast as its caches carry them. Those of a follower are cold, above all
// after a restart or a copy, and its load shows that only once it answers the calls.
type leaderRamp struct {
	*region
	// steps holds the current step of each destination.
	steps map[string]rampStep
}

type rampStep struct {
	startTime time.Time
	work      float64
}

// admitTransfers returns up to maxCount of transfers, and counts them. The relief of a hot cell cannot wait.
func (r *leaderRamp) admitTransfers(
	transfers []placement.LeaderTransfer, maxCount int,
) (admitted []placement.LeaderTransfer) {
	for node, step := range r.steps {
		if time.Since(step.startTime) >= rampInterval {
			delete(r.steps, node)
		}
	}
	hotCells := r.costs.ListHotCells(r.listDataCells())
	for _, transfer := range transfers {
		if len(admitted) < maxCount && (slices.Contains(hotCells, transfer.Cell) || r.admitTransfer(transfer)) {
			admitted = append(admitted, transfer)
		}
	}
	return admitted
}

func (r *leaderRamp) admitTransfer(transfer placement.LeaderTransfer) bool {
	sourceDelay, destinationDelay := r.reports.GetExcessDelay(transfer.From), r.reports.GetExcessDelay(transfer.To)
	if destinationDelay > max(sourceDelay, status.OrdinaryExcessDelay) {
		return false
	}
	step, isStarted := r.steps[transfer.To]
	step.work += r.costs.GetCellWork(transfer.Cell).Leader
	if !isStarted {
		step.startTime = time.Now()
	} else if step.work > maxRampWorkPerCore*r.costs.GetCoreCount(transfer.To) {
		return false
	}
	r.steps[transfer.To] = step
	return true
}
