package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// lostLearnerTimeout is how long a replacement waits for an unreachable destination.
	lostLearnerTimeout = 10 * time.Second
	// nodeOverloadPeriod gives leadership transfers and bucket moves, which are cheaper, the time to end an overload.
	nodeOverloadPeriod = 10 * time.Second
	// weakFollowerFactor is above the difference between machines with equal numbers of cores.
	weakFollowerFactor = 3
	// Copies for load add to it, so they start only below one running copy per nodesPerLoadCopy nodes.
	nodesPerLoadCopy = 16
	// These bound the backoff of a cell whose replica has moved for load.
	minLoadCopyDelay = 5 * time.Second
	maxLoadCopyDelay = time.Hour
)

// replacer moves replicas between nodes, for repairs, drains and balance.
type replacer struct {
	*region
	blockReasons       blockReasons
	pendingRepairCount int
	repairs            repairHistory
	overloadedNodes    conditionTimer[string]
	movedCells         backoff[routing.CellID]
}

func newReplacer(region *region) *replacer {
	return &replacer{region: region, movedCells: newBackoff[routing.CellID](minLoadCopyDelay, maxLoadCopyDelay)}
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
// none can proceed, it moves replicas off overloaded nodes, and evens out the rest.
func (r *replacer) replaceReplicas(ctx context.Context) error {
	round := &replacementRound{
		region:   r.region,
		reserved: r.listReservations(),
		planner:  r.newPlanner(),
		budget:   r.newCopyBudget(),
	}
	pending := r.listPendingReplacements(round.reserved)
	r.repairs.recordPending(pending, r.findCell)
	r.blockReasons, r.pendingRepairCount = blockReasons{}, 0
	for _, next := range pending {
		if next.isRepair() {
			r.pendingRepairCount++
		}
	}
	overloaded := r.overloadedNodes.filterSustained(round.listOverloadedNodes(), nodeOverloadPeriod)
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
			r.repairs.recordWait(next, err.Error())
			blockedCount++
		}
	}
	if blockedCount == len(pending) {
		round.moveControlCellOffDataNodes()
		round.reduceLoad(overloaded, r.movedCells)
		round.spreadReplicas()
	}
	return r.sendOrders(ctx, round.orders)
}

// cancelIfObsolete cancels a replacement whose destination is lost, reserved or leaving.
func (r *replacementRound) cancelIfObsolete(cell *status.CellView) {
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

// listOverloadedNodes requires evidence besides the prediction, because a copy disturbs
// calls: the node is saturated, or far too weak to take over a busy cell from its leader.
func (r *replacementRound) listOverloadedNodes() []string {
	isTooWeak := map[string]bool{}
	for _, cell := range r.listDataCells() {
		work, leaderCost := r.costs.GetCellWork(cell.ID).Total(), r.costs.GetNodeCost(cell.Status.Leader)
		for _, voter := range cell.Status.Voters {
			if cost := r.costs.GetNodeCost(voter); cost*work > 1 && cost > weakFollowerFactor*leaderCost {
				isTooWeak[voter] = true
			}
		}
	}
	return slices.DeleteFunc(r.planner.dataLayout.ListOverloadedNodes(), func(node string) bool {
		return !r.costs.IsSaturated(node) && !isTooWeak[node]
	})
}

// reduceLoad moves at most one replica off each of the overloaded nodes.
func (r *replacementRound) reduceLoad(overloaded []string, movedCells backoff[routing.CellID]) {
	for _, cell := range r.listDataCells() {
		if movedCells.isDelayed(cell.ID) || !r.canMoveSpans(cell) {
			r.planner.dataLayout.PinCell(cell.ID)
		}
	}
	for _, node := range overloaded {
		if r.budget.runningCount >= min(max(1, len(r.reports)/nodesPerLoadCopy), r.budget.limit/2) {
			return
		}
		move, found := r.planner.dataLayout.ReduceLoad(node)
		if found && r.canStartMove(move) {
			r.startMove(move)
			movedCells.recordAction(move.Cell)
		}
	}
}

// spreadReplicas uses at most half of the budget, so that a repair can start at once.
// It stops at the first move that must wait, because later moves assume that one.
func (r *replacementRound) spreadReplicas() {
	for r.budget.runningCount < r.budget.limit/2 {
		move, found := r.planner.dataLayout.FindRebalance()
		if !found || !r.canStartMove(move) {
			return
		}
		r.startMove(move)
	}
}

func (r *replacementRound) canStartMove(move placement.ReplicaMove) bool {
	return r.budget.canSend(r.findCell(move.Cell)) && r.budget.canReceive(move.To)
}

func (r *replacementRound) startMove(move placement.ReplicaMove) {
	cell := r.findCell(move.Cell)
	r.planner.dataLayout.PinCell(cell.ID)
	for _, member := range cell.Status.Replicas {
		if member.Node == move.From {
			r.addOrder(pendingReplacement{cell, member}, move.To)
		}
	}
}

func (r *replacementRound) addOrder(next pendingReplacement, destination string) {
	target, _ := r.routingMap.Node(destination)
	r.Logger.Info("replacing a replica",
		"cell", next.cell.ID, "source", next.old.GetNode(), "destination", destination, "repair", next.isRepair())
	r.budget.chargeCopy(next.cell, destination)
	r.orders = append(r.orders, newReplaceOrder(next.cell, next.old.GetId(), target))
}
