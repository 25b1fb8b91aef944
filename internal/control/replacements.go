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

// replacer moves replicas between nodes, for repairs, drains and balance.
type replacer struct {
	*region
	blockReasons       blockReasons
	pendingRepairCount int
}

// replacementRound collects the membership changes of one round.
type replacementRound struct {
	*region
	reserved reservations
	planner  *planner
	budget   *copyBudget
	orders   []order
}

// replaceReplicas starts the replacements that repairs and drains need. When
// none can proceed, it evens out the replicas over the nodes.
func (r *replacer) replaceReplicas(ctx context.Context) error {
	round := &replacementRound{region: r.region, reserved: r.listReservations(), planner: r.newPlanner(), budget: r.newCopyBudget()}
	pending := r.listPendingReplacements(round.reserved)
	r.blockReasons, r.pendingRepairCount = blockReasons{}, 0
	for _, next := range pending {
		if next.isRepair() {
			r.pendingRepairCount++
		}
	}
	if r.isPaused() {
		return nil
	}
	for _, cell := range r.cells {
		round.cancelIfObsolete(cell)
	}
	blockedCount := 0
	for _, next := range pending {
		if err := round.startReplacement(next); err != nil {
			node := next.old.GetNode()
			r.blockReasons[node] = append(r.blockReasons[node], err.Error())
			blockedCount++
		}
	}
	if blockedCount == len(pending) {
		round.moveControlCellOffDataNodes()
		round.rebalance()
	}
	return r.sendOrders(ctx, round.orders)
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
func (r *replacementRound) checkStep(next pendingReplacement) error {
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

func (r *replacementRound) startReplacement(next pendingReplacement) error {
	if err := r.checkStep(next); err != nil || next.cell.Descriptor.Replacement != nil || !r.budget.canSend(next.cell) {
		return err
	}
	destination, err := r.planner.chooseNode(next.cell.ID, next.old.GetNode())
	if err == nil && r.budget.canReceive(destination) {
		r.addOrder(next, destination)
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
			r.addOrder(pendingReplacement{cell, member}, destination)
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
				r.addOrder(pendingReplacement{cell, member}, destination)
			}
		}
	}
}

func (r *replacementRound) addOrder(next pendingReplacement, destination string) {
	target, _ := r.routingMap.Node(destination)
	r.Logger.Info("replacing a replica", "cell", next.cell.ID, "source", next.old.GetNode(), "destination", destination, "repair", next.isRepair())
	r.budget.charge(next.cell, destination)
	r.orders = append(r.orders, newReplaceOrder(next.cell, next.old.GetId(), target))
}
