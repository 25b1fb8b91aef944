package control

import (
	"cmp"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// need is the next replacement that a cell requires.
type need struct {
	cell *status.Cell
	// old is nil if the cell has too few members.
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
	slices.SortStableFunc(needs, func(a, b need) int { return cmp.Compare(a.cell.CountSpareVoters(), b.cell.CountSpareVoters()) })
	return needs
}

func (l *leader) findNeed(cell *status.Cell, reserved reservations) (next need, found bool) {
	expectedCount := int(l.state.ReplicaCount)
	if cell.ID == routing.ControlCell {
		expectedCount = ReplicaCount
	}
	// Learners count, or every round of their copy would add another one.
	if len(listFinalNodes(cell)) < expectedCount {
		return need{cell: cell}, true
	}
	for _, member := range cell.Status.Replicas {
		// cancelIfObsolete is responsible for the learner of a replacement.
		if member.Id == cell.Descriptor.GetReplacement().GetNewReplicaId() {
			continue
		}
		if !containsSorted(l.state.ExcludedNodes, member.Node) && !l.failures.hasFailed(cell, member, l.state.Automation.RepairDelay.AsDuration()) {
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
