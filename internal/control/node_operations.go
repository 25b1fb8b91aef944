package control

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// nodeOperator runs drains, removals and maintenance.
type nodeOperator struct {
	*region
	guard   *guard
	leaders *leaderBalancer
}

// startNodeOperation completes and checks operation, and commits it unless it is a dry run.
func (n *nodeOperator) startNodeOperation(ctx context.Context, operation *cellindexv1.Operation, selector *cellindexv1.NodeSelector) (err error) {
	if operation.Nodes, err = selectNodes(n.routingMap, selector); err != nil {
		return err
	}
	if err := n.guard.retryWhileTransient(ctx, func() error { return n.guard.checkMajorities(operation) }); err != nil {
		return err
	}
	operation.TotalCount = n.countReplicas(operation.Nodes)
	movesReplicas := operation.Kind != cellindexv1.Operation_MAINTENANCE
	var plannedMoves []*cellindexv1.ReplicaMove
	if movesReplicas {
		if plannedMoves, err = n.planEvacuation(operation.Nodes); err != nil {
			return newRefusal(fmt.Sprintf("the remaining nodes cannot take every replica: %v", err), nil)
		}
	}
	if !isRunning(operation) {
		operation.PlannedMoves = plannedMoves
		return nil
	}
	if err := n.guard.acquirePermits(ctx, operation); err != nil {
		return newRefusal("a cell did not grant its permit: "+grpcstatus.Convert(err).Message(), nil)
	}
	n.Logger.Info("starting an operation", "operation", operation.Id, "kind", operation.Kind, "nodes", operation.Nodes)
	err = n.update(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		addOperation(state, operation)
		if movesReplicas {
			state.ExcludedNodes = union(state.ExcludedNodes, operation.Nodes)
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

// finishNodeOperations completes the drains and removals whose nodes are empty.
func (n *nodeOperator) finishNodeOperations(ctx context.Context) error {
	return n.update(ctx, func(state *peerpb.ControlState, change *routing.Change) {
		for _, operation := range state.Operations {
			isRemoval := operation.Kind == cellindexv1.Operation_REMOVE
			if !isRunning(operation) || (!isRemoval && operation.Kind != cellindexv1.Operation_DRAIN) || n.countReplicas(operation.Nodes) > 0 {
				continue
			}
			operation.State, operation.DoneCount = cellindexv1.Operation_SUCCEEDED, operation.TotalCount
			if isRemoval {
				change.RemovedNodes = union(change.RemovedNodes, operation.Nodes)
				state.RemovedNodes = union(state.RemovedNodes, operation.Nodes)
				state.ExcludedNodes = subtract(state.ExcludedNodes, operation.Nodes)
				releaseNodes(state, cellindexv1.Operation_MAINTENANCE, operation.Nodes)
			}
		}
	})
}

// ReleaseNodes implements cellindexv1.AdminServiceServer.
func (c *Controller) ReleaseNodes(ctx context.Context, request *cellindexv1.ReleaseNodesRequest) (*cellindexv1.NodeSelector, error) {
	if request.Kind != cellindexv1.Operation_DRAIN && !permitsStop(request.Kind) {
		return nil, grpcstatus.Errorf(codes.InvalidArgument, "kind is %s, expected DRAIN, REMOVE or MAINTENANCE", request.Kind)
	}
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.NodeSelector, error) {
		nodes, err := selectNodes(l.routingMap, request.Selector)
		if err != nil || request.DryRun {
			return &cellindexv1.NodeSelector{Nodes: nodes}, err
		}
		if err := l.update(ctx, func(state *peerpb.ControlState, _ *routing.Change) { releaseNodes(state, request.Kind, nodes) }); err != nil {
			return nil, err
		}
		// Releasing the permits now lets the next command follow at once.
		if err := l.guard.reconcilePermits(ctx); err != nil {
			l.Logger.Warn("released permits remain until the next round", "error", err)
		}
		return &cellindexv1.NodeSelector{Nodes: nodes}, nil
	})
}

// releaseNodes takes the sorted nodes out of the running operations of kind.
func releaseNodes(state *peerpb.ControlState, kind cellindexv1.Operation_Kind, nodes []string) {
	finalState := cellindexv1.Operation_SUCCEEDED
	if kind == cellindexv1.Operation_DRAIN || kind == cellindexv1.Operation_REMOVE {
		finalState, state.ExcludedNodes = cellindexv1.Operation_CANCELED, subtract(state.ExcludedNodes, nodes)
	}
	for _, operation := range state.Operations {
		switch remaining := subtract(operation.Nodes, nodes); {
		case !isRunning(operation) || len(remaining) == len(operation.Nodes):
		case operation.Kind == kind && len(remaining) == 0:
			operation.State = finalState
		case operation.Kind == kind:
			operation.Nodes = remaining
		case operation.Kind != cellindexv1.Operation_MAINTENANCE:
			state.ExcludedNodes = union(state.ExcludedNodes, operation.Nodes)
		}
	}
}
