package control

import (
	"cmp"
	"context"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/capacity"
	"github.com/vokara/cellindex/internal/control/placement"
)

// nodeOperator runs drains, removals and maintenance.
type nodeOperator struct {
	*region
	guard   *guard
	leaders *leaderBalancer
}

func movesReplicas(kind cellindexv1.Operation_Kind) bool {
	return kind == cellindexv1.Operation_DRAIN || kind == cellindexv1.Operation_REMOVE
}

// startNodeOperation completes and checks operation, and commits it unless it is a dry run.
func (n *nodeOperator) startNodeOperation(
	ctx context.Context, operation *cellindexv1.Operation, request *cellindexv1.StartOperationRequest,
) (err error) {
	if operation.Nodes, err = selectNodes(n.routingMap, request.Selector); err != nil {
		return err
	}
	if err := n.guard.checkOperation(ctx, operation); err != nil {
		return cmp.Or(n.recordContention(ctx, operation), err)
	}
	operation.TotalCount = n.countReplicas(operation.Nodes)
	operation.HeadroomWarning = n.costs.DescribeMissingHeadroom(n.listDataCells(), n.reports,
		capacity.Absence{Nodes: operation.Nodes, MovesReplicas: movesReplicas(operation.Kind)})
	withdrawal := describeNodeWithdrawal(n.region, operation.Nodes)
	if movesReplicas(operation.Kind) {
		if err := n.planEvacuation(operation); err != nil {
			return newRefusal(fmt.Sprintf("the remaining nodes cannot take every replica: %v", err), nil)
		}
		if err := withdrawal.checkConfirmation(operation, request.ConfirmedCount); err != nil {
			return err
		}
	}
	if !isRunning(operation) {
		return nil
	}
	if err := n.guard.acquirePermits(ctx, operation); err != nil {
		return err
	}
	n.Logger.Info("starting an operation", "operation", operation.Id, "kind", operation.Kind, "nodes", operation.Nodes)
	err = n.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		// DrainedNodes is outdated in a state that protocol version 3 has stored.
		state.DrainedNodes = union(
			intersect(state.DrainedNodes, state.ExcludedNodes),
			subtract(state.ExcludedNodes, listEvacuatingNodes(state)),
		)
		addOperation(state, operation)
		if movesReplicas(operation.Kind) {
			state.ExcludedNodes = union(state.ExcludedNodes, operation.Nodes)
			withdrawal.addToState(state, operation)
		}
	})
	if err != nil {
		return err
	}
	if err := n.leaders.evacuateLeaders(ctx); err != nil {
		n.Logger.Warn("a reserved node leads a cell until the next round", "error", err)
	}
	return nil
}

// recordContention keeps the operator of the refused operation from releasing, without
// an ID, the nodes of it that another operator has reserved.
func (n *nodeOperator) recordContention(ctx context.Context, operation *cellindexv1.Operation) error {
	if !isAnonymousReservation(operation) {
		return nil
	}
	return n.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		addAnonymousClaim(state, intersect(operation.Nodes, listAnonymouslyReservedNodes(state)))
	})
}

// planEvacuation places every replica of the nodes of operation elsewhere, and records
// the result in it. The replicas of earlier drains compete for the same space.
func (n *nodeOperator) planEvacuation(operation *cellindexv1.Operation) error {
	planner := n.newPlanner(operation.Nodes...)
	operation.ExposureBefore = placement.MeasureExposure(n.routingMap, planner.dataLayout.Cells())
	leavingNodes := union(operation.Nodes, n.state.ExcludedNodes)
	for _, cell := range n.cells {
		for _, source := range intersect(listFinalNodes(cell), leavingNodes) {
			destination, err := planner.chooseNode(cell.ID, source)
			if err != nil {
				return err
			}
			if !isRunning(operation) && containsSorted(operation.Nodes, source) {
				move := &cellindexv1.ReplicaMove{Cell: cell.ID.String(), Source: source, Destination: destination}
				operation.PlannedMoves = append(operation.PlannedMoves, move)
			}
		}
	}
	operation.ExposureAfter = placement.MeasureExposure(n.routingMap, planner.dataLayout.Cells())
	return nil
}

// finishNodeOperations completes the drains and removals whose nodes are empty.
func (n *nodeOperator) finishNodeOperations(ctx context.Context) error {
	return n.updateState(ctx, func(state *peerpb.ControlState, change *routing.Change) {
		for _, operation := range state.Operations {
			if !isRunning(operation) || !movesReplicas(operation.Kind) || n.countReplicas(operation.Nodes) > 0 {
				continue
			}
			operation.State, operation.DoneCount = cellindexv1.Operation_SUCCEEDED, operation.TotalCount
			if operation.Kind == cellindexv1.Operation_REMOVE {
				change.RemovedNodes = union(change.RemovedNodes, operation.Nodes)
				state.RemovedNodes = union(state.RemovedNodes, operation.Nodes)
				releaseNodes(state, cellindexv1.Operation_MAINTENANCE, operation.Nodes)
			}
			state.DrainedNodes = subtract(union(state.DrainedNodes, operation.Nodes), state.RemovedNodes)
			// A removed node stays excluded while another operation empties it, because it can join again.
			readmitNodes(state, operation.Nodes)
		}
	})
}
