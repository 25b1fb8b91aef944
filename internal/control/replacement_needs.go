package control

import (
	"cmp"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/routing"
	"github.com/vokara/cellindex/internal/status"
)

// extendedRepairDelay applies to a replica that is expected to recover: its node
// is under maintenance, or is reachable and retries by itself.
const extendedRepairDelay = 30 * time.Minute

type memberKey struct {
	cell routing.CellID
	node string
}

func (l *leader) trackUnhealthyMembers() {
	previous, now := l.unhealthySince, time.Now()
	l.unhealthySince = map[memberKey]time.Time{}
	for _, cell := range l.cells {
		for _, member := range cell.Status.Replicas {
			if key := (memberKey{cell.ID, member.Node}); l.reports[member.Node] == nil || (member.Voter && !member.Healthy && cell.Status.Serving) {
				l.unhealthySince[key] = cmp.Or(previous[key], now)
			}
		}
	}
}

// hasFailed reports whether member has been unhealthy for long enough to be replaced.
func (l *leader) hasFailed(cell *status.Cell, member *cellindexv1.CellReplicaStatus, reserved reservations) bool {
	since, isUnhealthy := l.unhealthySince[memberKey{cell.ID, member.Node}]
	delay := l.state.Automation.RepairDelay.AsDuration()
	if l.reports[member.Node] != nil || reserved[member.Node] != nil {
		delay = max(delay, extendedRepairDelay)
	}
	return isUnhealthy && time.Since(since) >= delay
}

// need is the next replacement that a cell requires.
type need struct {
	cell *status.Cell
	// old is nil if the cell has too few voters.
	old *cellindexv1.CellReplicaStatus
}

func (n need) isRepair() bool { return !n.old.GetHealthy() }

// listNeeds returns at most one need per cell, the cells at most risk first.
func (l *leader) listNeeds(reserved reservations) (needs []need) {
	for _, cell := range l.cells {
		if next, found := l.findNeed(cell, reserved); found {
			needs = append(needs, next)
		}
	}
	slices.SortStableFunc(needs, func(a, b need) int {
		return cmp.Compare(a.cell.Status.HealthyVoterCount, b.cell.Status.HealthyVoterCount)
	})
	return needs
}

func (l *leader) findNeed(cell *status.Cell, reserved reservations) (next need, found bool) {
	expectedCount := int(l.state.ReplicaCount)
	if cell.ID == routing.ControlCell {
		expectedCount = ReplicaCount
	}
	if len(cell.Status.Voters) < expectedCount {
		return need{cell: cell}, true
	}
	for _, member := range cell.Status.Replicas {
		if !member.Voter || (!containsSorted(l.state.ExcludedNodes, member.Node) && !l.hasFailed(cell, member, reserved)) {
			continue
		}
		if reserved.explainUnavailable(member) != "" {
			return need{cell, member}, true
		}
		// The leader goes last, so that leadership moves only once.
		if !found || next.old.Node == cell.Status.Leader {
			next, found = need{cell, member}, true
		}
	}
	return next, found
}
