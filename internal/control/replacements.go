package control

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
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
// none can proceed, it evens out the replicas over the nodes.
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
	blockedCount := 0
	for _, next := range needs {
		if err := round.meetNeed(next); err != nil {
			node := next.old.GetNode()
			l.obstacles[node] = append(l.obstacles[node], err.Error())
			blockedCount++
		}
	}
	if blockedCount == len(needs) {
		round.moveControlCellOffDataNodes()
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
	for _, learner := range cell.Status.Replicas {
		if learner.Id != replacement.NewReplicaId || learner.Voter {
			continue
		}
		// A rebuild in place is the cell's own decision, which it would repeat.
		isRebuild := learner.Node == cell.Descriptor.FindMember(replacement.OldReplicaId).GetNode()
		isLeaving := containsSorted(r.state.ExcludedNodes, learner.Node) || r.reserved[learner.Node] != nil
		if r.failures.hasFailed(cell, learner, lostLearnerTimeout) || (isLeaving && !isRebuild) {
			r.orders = append(r.orders, newCancelReplacementOrder(cell))
		}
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

// moveControlCellOffDataNodes undoes a repair or recovery that found no control-only node.
func (r *replacementRound) moveControlCellOffDataNodes() {
	if r.planner.controlCell.Pinned {
		return
	}
	cell := r.findCell(routing.ControlCell)
	for _, member := range cell.Status.Replicas {
		if isControlNode(r.reports[member.Node]) {
			continue
		}
		if destination, err := r.planner.chooseControlNode(isControlNode, member.Node); err == nil {
			r.start(need{cell, member}, destination)
			return
		}
	}
}

// rebalance uses at most half of the budget, so that a repair can start at once.
// It stops at the first move that must wait, because later moves assume that one.
func (r *replacementRound) rebalance() {
	isMoving := map[routing.CellID]bool{}
	for range r.budget.limit/2 - r.budget.runningCount {
		cellID, source, destination, found := r.planner.dataLayout.FindRebalance()
		cell := r.findCell(cellID)
		if !found || isMoving[cellID] || !r.budget.canSend(cell) || !r.budget.canReceive(destination) {
			return
		}
		isMoving[cellID] = true
		for _, member := range cell.Status.Replicas {
			if member.Node == source {
				r.start(need{cell, member}, destination)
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
