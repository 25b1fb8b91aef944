package control

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/peerpb"
	"github.com/vokara/cellindex/internal/status"
)

// lostLearnerTimeout is how long a replacement waits for an unreachable destination.
const lostLearnerTimeout = 10 * time.Second

// replacementRound collects the membership changes of one round.
type replacementRound struct {
	*leader
	reserved reservations
	planner  *planner
	budget   *copyBudget
	orders   []order
}

// replaceReplicas starts the replacements that repairs and drains need. When
// there are none, it evens out the replicas over the nodes.
func replaceReplicas(ctx context.Context, l *leader) error {
	round := &replacementRound{leader: l, reserved: newReservations(l.state.Operations...), planner: l.newPlanner(), budget: l.newCopyBudget()}
	needs := l.listNeeds(round.reserved)
	l.pendingRepairCount = 0
	for _, next := range needs {
		if next.isRepair() {
			l.pendingRepairCount++
		}
	}
	if l.isPaused() {
		return nil
	}
	for _, cell := range l.cells {
		round.cancelIfObsolete(cell)
	}
	for _, next := range needs {
		if err := round.meetNeed(next); err != nil {
			node := next.old.GetNode()
			l.obstacles[node] = append(l.obstacles[node], err.Error())
		}
	}
	if len(needs) == 0 {
		round.rebalance()
	}
	return l.sendOrders(ctx, round.orders)
}

// cancelIfObsolete cancels a replacement whose destination is lost, reserved or leaving.
func (r *replacementRound) cancelIfObsolete(cell *status.Cell) {
	replacement := cell.Descriptor.GetReplacement()
	if replacement == nil || !cell.Status.Serving {
		return
	}
	learner, old := cell.Descriptor.FindMember(replacement.NewReplicaId), cell.Descriptor.FindMember(replacement.OldReplicaId)
	since, isUnhealthy := r.unhealthySince[memberKey{cell.ID, learner.Node}]
	isLost := isUnhealthy && r.reports[learner.Node] == nil && time.Since(since) >= lostLearnerTimeout
	// A rebuild in place is the cell's own decision, which it would repeat.
	isLeaving := learner.Node != old.GetNode() && (containsSorted(r.state.ExcludedNodes, learner.Node) || r.reserved[learner.Node] != nil)
	if learner.Role == peerpb.Member_LEARNER && (isLost || isLeaving) {
		r.orders = append(r.orders, newCancelReplacementOrder(cell))
	}
}

// checkStep is repeated before every step, so a cell's drain waits when another
// of its nodes fails. A repair does not wait, since it can only help.
func (r *replacementRound) checkStep(next need) error {
	if !next.cell.Status.Serving {
		return fmt.Errorf("%s is not serving", next.cell.ID)
	}
	if next.old == nil || r.reserved.explainUnavailable(next.old) != "" {
		return nil
	}
	if unavailable := r.reserved.listUnavailableVoters(next.cell); len(unavailable) > 0 {
		return fmt.Errorf("%s waits for %s", next.cell.ID, strings.Join(unavailable, ", "))
	}
	return nil
}

func (r *replacementRound) meetNeed(next need) error {
	if err := r.checkStep(next); err != nil || next.cell.Descriptor.Replacement != nil || !r.budget.canSend(next.cell) {
		return err
	}
	destination, err := r.planner.chooseNode(next.cell.ID, next.old.GetNode())
	if err == nil && r.budget.canReceive(destination) {
		r.start(next, destination)
	}
	return err
}

// rebalance uses at most half of the budget, so that a repair can start at once.
func (r *replacementRound) rebalance() {
	for range r.budget.limit/2 - r.budget.runningCount {
		cellID, source, destination, found := r.planner.dataLayout.FindRebalance()
		if !found {
			return
		}
		cell := r.findCell(cellID)
		for _, member := range cell.Status.Replicas {
			next := need{cell, member}
			if member.Node == source && member.Healthy && r.checkStep(next) == nil && cell.Descriptor.Replacement == nil &&
				r.budget.canSend(cell) && r.budget.canReceive(destination) {
				r.start(next, destination)
			}
		}
	}
}

func (r *replacementRound) start(next need, destination string) {
	target, _ := r.routingMap.Node(destination)
	r.Logger.Info("replacing a replica", "cell", next.cell.ID, "source", next.old.GetNode(), "destination", destination, "repair", next.isRepair())
	r.budget.charge(next.cell, destination)
	r.orders = append(r.orders, newReplaceOrder(next.cell, next.old.GetId(), target))
}
