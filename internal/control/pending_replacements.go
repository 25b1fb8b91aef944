package control

import (
	"cmp"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
)

// pendingReplacement is the next replacement that a cell requires.
type pendingReplacement struct {
	cell *status.CellView
	// old is nil if the cell has too few members.
	old *cellindexv1.CellReplicaStatus
}

func (n pendingReplacement) isRepair() bool { return !n.old.GetHealthy() }

// waitsForReplacement is false if n gives the cell's running replacement another destination.
func (n pendingReplacement) waitsForReplacement() bool {
	running := n.cell.Descriptor.Replacement
	return running != nil && running.NewReplicaId != n.old.GetId()
}

func (n pendingReplacement) describeReason() string {
	if n.isRepair() {
		return "repair"
	}
	return "drain"
}

// listPendingReplacements returns at most one replacement per cell, the cells at most risk first.
func (r *replacer) listPendingReplacements(reserved reservations) (pending []pendingReplacement) {
	for _, cell := range r.cells {
		if next, found := r.findPendingReplacement(cell, reserved); found {
			pending = append(pending, next)
		}
	}
	slices.SortStableFunc(pending, func(a, b pendingReplacement) int {
		return cmp.Compare(a.cell.CountSpareVoters(), b.cell.CountSpareVoters())
	})
	return pending
}

func (r *replacer) findPendingReplacement(
	cell *status.CellView, reserved reservations,
) (next pendingReplacement, found bool) {
	if learner := r.findStuckRebuild(cell, reserved); learner != nil {
		return pendingReplacement{cell, learner}, true
	}
	// Learners count, or every round of their copy would add another one.
	if len(listFinalNodes(cell)) < int(r.state.ReplicaCount) {
		return pendingReplacement{cell: cell}, true
	}
	for _, member := range cell.Status.Replicas {
		// cancelIfObsolete is responsible for the learner of a replacement.
		if member.Id == cell.Descriptor.GetReplacement().GetNewReplicaId() {
			continue
		}
		if !containsSorted(r.state.ExcludedNodes, member.Node) &&
			!r.failures.hasFailed(cell, member, r.state.Automation.RepairDelay.AsDuration()) {
			continue
		}
		if reserved.explainUnavailable(member) != "" {
			return pendingReplacement{cell, member}, true
		}
		// The leader goes last, so that leadership moves only once.
		if !found || next.old.Node == cell.Status.Leader {
			next, found = pendingReplacement{cell, member}, true
		}
	}
	return next, found
}

// findStuckRebuild returns the learner of a rebuild in place that must continue on another node,
// or nil. A cancellation would not help, because the cell would order the rebuild again.
func (r *replacer) findStuckRebuild(cell *status.CellView, reserved reservations) *cellindexv1.CellReplicaStatus {
	learner := findReplacementLearner(cell)
	if learner == nil || learner.Node != findLeavingNode(cell) || !r.failures.hasStuckLearner(cell, learner.Node) {
		return nil
	}
	if reserved[learner.Node] != nil && !containsSorted(r.state.ExcludedNodes, learner.Node) &&
		!r.failures.isUnhealthyFor(cell, learner, extendedRepairDelay) {
		return nil
	}
	return learner
}

// findReplacementLearner returns nil unless cell has a replacement whose new member does not vote yet.
func findReplacementLearner(cell *status.CellView) *cellindexv1.CellReplicaStatus {
	for _, member := range cell.Status.Replicas {
		if !member.Voter && member.Id == cell.Descriptor.GetReplacement().GetNewReplicaId() {
			return member
		}
	}
	return nil
}
