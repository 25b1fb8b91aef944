package control

import (
	"cmp"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
)

// pendingReplacement is a replacement that a cell requires.
type pendingReplacement struct {
	cell *status.CellView
	// old is nil if the cell has too few members.
	old *cellindexv1.CellReplicaStatus
}

func (n pendingReplacement) isRepair() bool { return !n.old.GetHealthy() }

func (n pendingReplacement) describeReason() string {
	if n.isRepair() {
		return "repair"
	}
	return "drain"
}

// listPendingReplacements returns the replacements of each cell that requires any, the cells at most risk first.
// Whatever a cell has just refused goes last, so that it takes the turn of nothing else.
func (r *replacer) listPendingReplacements(reserved reservations) (byCell [][]pendingReplacement) {
	compareRefusals := func(a, b pendingReplacement) int {
		return r.refusals[newRepairKey(a)].time.Compare(r.refusals[newRepairKey(b)].time)
	}
	for _, cell := range r.cells {
		if pending := r.listCellReplacements(cell, reserved); len(pending) > 0 {
			slices.SortStableFunc(pending, compareRefusals)
			byCell = append(byCell, pending)
		}
	}
	slices.SortStableFunc(byCell, func(a, b []pendingReplacement) int {
		return cmp.Or(compareRefusals(a[0], b[0]), a[0].cell.CountSpareVoters()-b[0].cell.CountSpareVoters())
	})
	return byCell
}

// listCellReplacements returns the most urgent first.
func (r *replacer) listCellReplacements(cell *status.CellView, reserved reservations) []pendingReplacement {
	var urgent, followers, leaders []pendingReplacement
	stuckRebuild := r.findStuckRebuild(cell, reserved)
	if stuckRebuild != nil {
		urgent = append(urgent, pendingReplacement{cell, stuckRebuild})
	}
	// Learners count, or every round of their copy would add another one.
	if len(listFinalNodes(cell)) < int(r.state.ReplicaCount) {
		urgent = append(urgent, pendingReplacement{cell: cell})
	}
	for _, member := range cell.Status.Replicas {
		next := pendingReplacement{cell, member}
		switch {
		case member.Id == cell.Descriptor.GetReplacement().GetNewReplicaId():
			// cancelIfObsolete is responsible for the learner of a replacement.
		case member.Node == stuckRebuild.GetNode():
		case !containsSorted(r.state.ExcludedNodes, member.Node) &&
			!r.failures.hasFailed(cell, member, r.state.Automation.RepairDelay.AsDuration()):
		case reserved.explainUnavailable(member) != "":
			urgent = append(urgent, next)
		case member.Node == cell.Status.Leader: // It goes last, so that leadership moves only once.
			leaders = append(leaders, next)
		default:
			followers = append(followers, next)
		}
	}
	return slices.Concat(urgent, followers, leaders)
}

// findStuckRebuild returns the learner of a rebuild in place that must continue on another node,
// or nil. A cancellation would not help, because the cell would order the rebuild again.
func (r *replacer) findStuckRebuild(cell *status.CellView, reserved reservations) *cellindexv1.CellReplicaStatus {
	learner := findReplacementLearner(cell)
	if learner == nil || learner.Node != findLeavingNode(cell) || !cell.Status.Serving {
		return nil
	}
	isLeaving, isReserved := containsSorted(r.state.ExcludedNodes, learner.Node), reserved[learner.Node] != nil
	isStuck := r.failures.hasStuckLearner(cell, learner.Node)
	switch {
	case isLeaving:
		isStuck = isReserved || r.failures.explainStalledCopy(cell, learner) != ""
	case isReserved:
		isStuck = isStuck && r.failures.isUnhealthyFor(cell, learner, extendedRepairDelay)
	}
	if isStuck {
		return learner
	}
	return nil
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
