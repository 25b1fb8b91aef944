package control

import (
	"cmp"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// extendedRepairDelay applies to a replica that is expected to recover: its node
// is under maintenance, or is reachable and retries by itself.
const extendedRepairDelay = 30 * time.Minute

// failureDetector measures how long each failure has lasted without interruption.
// It is lost with leadership, which only delays a repair.
type failureDetector struct {
	// unreachableSince covers the nodes that hold a replica and are not reserved.
	unreachableSince map[string]time.Time
	// unhealthySince covers the members of serving cells.
	unhealthySince map[memberKey]time.Time
	// lastUnreachableAt covers the nodes that hold a replica.
	lastUnreachableAt map[string]time.Time
	// fullSince covers the nodes that hold a replica and have a full disk.
	fullSince map[string]time.Time
}

type memberKey struct {
	cell      routing.CellID
	replicaID uint64
}

func (d *failureDetector) update(cells []*status.CellView, reports status.Reports, reserved reservations) {
	previous, now := *d, time.Now()
	*d = failureDetector{
		unreachableSince:  map[string]time.Time{},
		unhealthySince:    map[memberKey]time.Time{},
		lastUnreachableAt: map[string]time.Time{},
		fullSince:         map[string]time.Time{},
	}
	for _, cell := range cells {
		for _, member := range cell.Status.Replicas {
			d.lastUnreachableAt[member.Node] = previous.lastUnreachableAt[member.Node]
			if reports[member.Node] == nil && reserved[member.Node] == nil {
				d.lastUnreachableAt[member.Node] = now
				d.unreachableSince[member.Node] = cmp.Or(previous.unreachableSince[member.Node], now)
			}
			if reports[member.Node].GetDisk().GetFull() {
				d.fullSince[member.Node] = cmp.Or(previous.fullSince[member.Node], now)
			}
			key := memberKey{cell.ID, member.Id}
			if !member.Healthy && cell.Status.Serving && !isReplicating(cell, member) {
				d.unhealthySince[key] = cmp.Or(previous.unhealthySince[key], now)
			}
		}
	}
}

// isReplicating reports whether the cell's leader is satisfied with member. That
// overrules the control cell, which may be the only one that cannot reach it.
func isReplicating(cell *status.CellView, member *cellindexv1.CellReplicaStatus) bool {
	return cell.FindProgress(member.Id).GetHealthy()
}

// hasFailed reports whether member should be replaced. A replica of a cell that
// does not serve never should, because it may be needed for a majority.
func (d *failureDetector) hasFailed(
	cell *status.CellView, member *cellindexv1.CellReplicaStatus, repairDelay time.Duration,
) bool {
	if fullSince, isFull := d.fullSince[member.Node]; isFull {
		return cell.Status.Serving && time.Since(fullSince) >= repairDelay
	}
	unhealthySince, isUnhealthy := d.unhealthySince[memberKey{cell.ID, member.Id}]
	if unreachableSince, isUnreachable := d.unreachableSince[member.Node]; isUnreachable {
		return isUnhealthy && time.Since(unreachableSince) >= repairDelay
	}
	return isUnhealthy && time.Since(unhealthySince) >= max(repairDelay, extendedRepairDelay)
}
