package control

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// lostLearnerTimeout is how long a replacement waits for an unreachable destination.
	lostLearnerTimeout = 10 * time.Second
	// For minReplicaAge after a copy, other replicas move to even out what a drain or repair has left.
	minReplicaAge = time.Hour
	// For refusalPeriod after a cell has refused a replacement, all others go first.
	refusalPeriod = 30 * time.Second
)

// replacer moves replicas between nodes, for repairs, drains and balance.
type replacer struct {
	*region
	blockReasons       blockReasons
	pendingRepairCount int
	repairs            repairHistory
	hotCells           conditionTimer[routing.CellID]
	// relocatingCells are the hot cells that are moving to other nodes.
	relocatingCells []routing.CellID
	// copyTimes holds when each replica that is younger than minReplicaAge was ordered.
	copyTimes map[cellNode]time.Time
	// refusals holds those of the last refusalPeriod.
	refusals map[repairKey]refusedOrder
}

type refusedOrder struct {
	time   time.Time
	reason string
}

func newReplacer(region *region) *replacer {
	return &replacer{region: region, copyTimes: map[cellNode]time.Time{}, refusals: map[repairKey]refusedOrder{}}
}

// replacementRound collects the membership changes of one round.
type replacementRound struct {
	*region
	reserved reservations
	planner  *planner
	budget   *copyBudget
	orders   []order
	// canceledCells get no other order in this round.
	canceledCells map[routing.CellID]bool
	// fallbackPlanner also chooses penalized nodes. It is nil if there are none.
	fallbackPlanner *planner
}

// replaceReplicas starts the replacements that repairs and drains need, and then
// those of hot cells. When none can proceed, it evens out the rest.
func (r *replacer) replaceReplicas(ctx context.Context) error {
	round := &replacementRound{
		region:   r.region,
		reserved: r.listReservations(),
		planner:  r.newPlanner(r.failures.listPenalizedNodes()...),
		budget:   r.newCopyBudget(),

		canceledCells: map[routing.CellID]bool{},
	}
	if len(round.planner.leavingNodes) > 0 {
		round.fallbackPlanner = r.newPlanner()
	}
	maps.DeleteFunc(r.refusals, func(_ repairKey, refused refusedOrder) bool {
		return time.Since(refused.time) > refusalPeriod
	})
	pendingByCell := r.listPendingReplacements(round.reserved)
	pending := slices.Concat(pendingByCell...)
	r.repairs.recordPending(pending, r.findCell)
	r.blockReasons, r.pendingRepairCount = blockReasons{}, 0
	for _, next := range pending {
		if next.isRepair() {
			r.pendingRepairCount++
		}
	}
	hotCells := r.hotCells.filterSustained(r.costs.ListHotCells(r.listDataCells()), hotCellPeriod)
	if r.isPaused() {
		return nil
	}
	for _, cell := range r.cells {
		round.cancelIfObsolete(cell)
	}
	blockedCount := 0
	for _, ofCell := range pendingByCell {
		if !r.startFirstPossible(round, ofCell) {
			blockedCount++
		}
	}
	r.relocatingCells = round.relieveHotCells(hotCells)
	if blockedCount == len(pendingByCell) && len(r.relocatingCells) == 0 {
		round.improveControlPlacement()
		round.spreadReplicas(maps.Keys(r.copyTimes))
	}
	if err := r.recordTargets(ctx, round.orders); err != nil {
		return err
	}
	r.recordCopies(round.orders)
	return r.sendReplacements(ctx, round.orders, pending)
}

// startFirstPossible takes the replacements of one cell. It returns false if each of them has an obstacle.
func (r *replacer) startFirstPossible(round *replacementRound, pending []pendingReplacement) bool {
	for _, next := range pending {
		err := round.startReplacement(next)
		if err == nil {
			return true
		}
		r.recordObstacle(next, err.Error())
	}
	return false
}

func (r *replacer) recordObstacle(next pendingReplacement, reason string) {
	if node := next.old.GetNode(); !slices.Contains(r.blockReasons[node], reason) {
		r.blockReasons[node] = append(r.blockReasons[node], reason)
	}
	r.repairs.recordWait(next, reason)
}

// sendReplacements reports each recent refusal as an obstacle of its element of pending.
func (r *replacer) sendReplacements(
	ctx context.Context, orders []order, pending []pendingReplacement,
) (firstErr error) {
	for index, err := range r.sendEachOrder(ctx, orders) {
		if isOutdatedOrder(err) {
			continue
		}
		firstErr = cmp.Or(firstErr, err)
		if change := orders[index].request.GetReplaceMember(); change != nil {
			key := repairKey{orders[index].cell.ID, change.OldReplicaId}
			if delete(r.refusals, key); err != nil {
				r.refusals[key] = refusedOrder{time.Now(), grpcstatus.Convert(err).Message()}
			}
		}
	}
	for _, next := range pending {
		if refused, found := r.refusals[newRepairKey(next)]; found {
			r.recordObstacle(next, refused.reason)
		}
	}
	return firstErr
}

func (r *replacer) recordCopies(orders []order) {
	maps.DeleteFunc(r.copyTimes, func(_ cellNode, at time.Time) bool { return time.Since(at) > minReplicaAge })
	for _, next := range orders {
		if target := next.request.GetReplaceMember().GetTarget(); target != nil {
			r.copyTimes[cellNode{next.cell.ID, target.Node}] = time.Now()
		}
	}
}

// cancelIfObsolete cancels a replacement whose destination is lost, stuck, reserved or leaving.
func (r *replacementRound) cancelIfObsolete(cell *status.CellView) {
	learner := findReplacementLearner(cell)
	if learner == nil || !cell.Status.Serving {
		return
	}
	// A rebuild in place is the cell's own decision, which it would repeat. See findStuckRebuild.
	isRebuild := learner.Node == findLeavingNode(cell)
	if isRebuild && r.failures.hasStuckLearner(cell, learner.Node) {
		return
	}
	isLeaving := containsSorted(r.state.ExcludedNodes, learner.Node) || r.reserved[learner.Node] != nil
	if r.failures.hasFailed(cell, learner, lostLearnerTimeout) || (isLeaving && !isRebuild) {
		r.canceledCells[cell.ID] = true
		r.orders = append(r.orders, newCancelReplacementOrder(cell))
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

// checkRunningReplacement reports whether next must wait for its cell's running replacement, and the obstacle of that.
func (r *replacementRound) checkRunningReplacement(next pendingReplacement) (mustWait bool, obstacle error) {
	running := next.cell.Descriptor.Replacement
	if running == nil || running.NewReplicaId == next.old.GetId() {
		return false, nil // At most the destination changes.
	}
	learner := findReplacementLearner(next.cell)
	if learner == nil {
		return true, nil
	}
	cause := r.failures.explainStalledCopy(next.cell, learner)
	if cause == "" {
		return true, nil
	}
	// The cell drops a silent rebuild for the repair of another member, and resumes it afterwards.
	if learner.Node == findLeavingNode(next.cell) && learner.Node != next.old.GetNode() && next.isRepair() &&
		!next.cell.FindProgress(learner.Id).GetActive() {
		return false, nil
	}
	return true, fmt.Errorf("%s waits for its copy to %s: %s", next.cell.ID, learner.Node, cause)
}

// startReplacement returns nil if next has started, or only waits for its turn.
func (r *replacementRound) startReplacement(next pendingReplacement) error {
	if err := r.checkStep(next); err != nil || r.canceledCells[next.cell.ID] {
		return err
	}
	if mustWait, obstacle := r.checkRunningReplacement(next); mustWait || r.budget.isExhausted() {
		return obstacle
	}
	destination, err := r.planner.chooseNode(next.cell.ID, next.old.GetNode())
	if err != nil && r.fallbackPlanner != nil {
		destination, err = r.fallbackPlanner.chooseNode(next.cell.ID, next.old.GetNode())
	}
	if err == nil {
		r.planner.dataLayout.PinCell(next.cell.ID)
	}
	if err == nil && r.budget.canReceive(destination) {
		r.addOrder(next, destination, next.describeReason())
	}
	return err
}

// improveControlPlacement breaks up a majority of the control cell in one domain, or
// else undoes a repair or recovery that found no control-only node.
func (r *replacementRound) improveControlPlacement() {
	if r.planner.controlCell.Pinned {
		return
	}
	for _, filter := range []nodeFilter{isControlNode, anyNode} {
		if move, found := r.planner.newControlLayout(filter).BreakUpMajority(); found {
			r.startMove(move, "spread over failure domains")
			return
		}
	}
	cell := r.findCell(routing.ControlCell)
	for _, member := range cell.Status.Replicas {
		if isControlNode(r.reports[member.Node]) {
			continue
		}
		if destination, err := r.planner.chooseControlNode(isControlNode, member.Node); err == nil {
			r.addOrder(pendingReplacement{cell, member}, destination, "leave a data node")
			return
		}
	}
}

// spreadReplicas stops at the first move that must wait, because later moves assume that one.
func (r *replacementRound) spreadReplicas(recentCopies iter.Seq[cellNode]) {
	for copied := range recentCopies {
		r.planner.dataLayout.MarkRecentCopy(copied.cell, copied.node)
	}
	for r.budget.hasSpareCapacity() {
		move, found := r.planner.dataLayout.FindRebalance()
		if !found || !r.canStartMove(move) {
			return
		}
		r.startMove(move, "rebalance")
	}
}

// hasSpareCapacity leaves half of the budget unused, so that a repair can start at once.
func (b *copyBudget) hasSpareCapacity() bool { return b.runningCount < b.limit/2 }
func (r *replacementRound) canStartMove(move placement.ReplicaMove) bool {
	return r.budget.hasSpareCapacity() && r.budget.canReceive(move.To)
}

func (r *replacementRound) startMove(move placement.ReplicaMove, reason string) {
	cell := r.findCell(move.Cell)
	r.planner.dataLayout.PinCell(cell.ID)
	for _, member := range cell.Status.Replicas {
		if member.Node == move.From {
			r.addOrder(pendingReplacement{cell, member}, move.To, reason)
		}
	}
}

func (r *replacementRound) addOrder(next pendingReplacement, destination, reason string) {
	target, _ := r.routingMap.Node(destination)
	r.Logger.Info("replacing a replica",
		"cell", next.cell.ID, "source", next.old.GetNode(), "destination", destination, "reason", reason)
	r.budget.chargeCopy(destination)
	r.orders = append(r.orders, newReplaceOrder(next.cell, next.old.GetId(), target))
}
