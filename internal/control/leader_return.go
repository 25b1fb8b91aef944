package control

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

// See journal/leader-return.md.
const (
	// A node is returning from minReturnUptime to maxReturnUptime after its start.
	minReturnUptime = 3 * time.Second
	maxReturnUptime = 30 * time.Second
)

// leaderReturn lets a restarted node take leaders from slower nodes before minLeaderUptime and minLeadershipAge.
type leaderReturn struct {
	*region
	// earlyTransferTimes holds the last transfer to each node that had less than minLeaderUptime.
	earlyTransferTimes map[string]time.Time
	// crashedNodes have stopped without a reservation soon after such a transfer.
	crashedNodes backoff[string]
}

func newLeaderReturn(region *region) leaderReturn {
	return leaderReturn{region, map[string]time.Time{}, newBackoff[string](maxTransferDelay, maxTransferDelay)}
}

func (r *region) getProcessUptime(node string) time.Duration {
	return time.Duration(r.reports[node].GetProcess().GetUptimeSeconds()) * time.Second
}

func (r *leaderReturn) isReturning(node string) bool {
	return r.getProcessUptime(node) < maxReturnUptime && !r.crashedNodes.isDelayed(node)
}

// filterCandidates keeps the returning nodes whose calls are much faster than those of the leader of cell.
func (r *leaderReturn) filterCandidates(cell *status.CellView, candidates []string) []string {
	return slices.DeleteFunc(candidates, func(node string) bool {
		// After the start of a whole region, no node is returning.
		hasStartedLater := r.getProcessUptime(node)+minReturnUptime <= r.getProcessUptime(cell.Status.Leader)
		return !hasStartedLater || !r.isReturning(node) || !r.reports.HasSlowerCalls(cell.Status.Leader, node)
	})
}

func (r *leaderReturn) isEarly(transfer placement.LeaderTransfer) bool {
	return r.getProcessUptime(transfer.To) < minLeaderUptime
}

func (r *leaderReturn) recordTransfer(transfer placement.LeaderTransfer) {
	if r.isEarly(transfer) {
		r.earlyTransferTimes[transfer.To] = time.Now()
	}
}

func (r *leaderReturn) recordCrashes() {
	reserved := r.listReservations()
	for node, transferTime := range r.earlyTransferTimes {
		switch elapsed := time.Since(transferTime); {
		case reserved[node] != nil || elapsed > minLeaderUptime:
			delete(r.earlyTransferTimes, node)
		case r.getProcessUptime(node) < max(elapsed, minReturnUptime):
			delete(r.earlyTransferTimes, node)
			r.crashedNodes.recordAction(node)
		}
	}
}
