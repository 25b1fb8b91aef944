package control

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// startNodeOperation completes and checks operation, and commits it unless it is a dry run.
func (l *leader) startNodeOperation(ctx context.Context, operation *cellindexv1.Operation, selector *cellindexv1.NodeSelector) (err error) {
	if operation.Nodes, err = l.selectNodes(selector); err != nil {
		return err
	}
	if err := l.retryWhileTransient(ctx, func() error { return l.checkMajorities(operation) }); err != nil {
		return err
	}
	operation.TotalCount = l.countReplicas(operation.Nodes)
	movesReplicas := operation.Kind != cellindexv1.Operation_MAINTENANCE
	var plannedMoves []*cellindexv1.ReplicaMove
	if movesReplicas {
		if plannedMoves, err = l.planEvacuation(operation.Nodes); err != nil {
			return newRefusal(fmt.Sprintf("the remaining nodes cannot take every replica: %v", err), nil)
		}
	}
	if !isRunning(operation) {
		operation.PlannedMoves = plannedMoves
		return nil
	}
	if err := l.acquirePermits(ctx, operation); err != nil {
		return newRefusal("a cell did not grant its permit: "+grpcstatus.Convert(err).Message(), nil)
	}
	l.Logger.Info("starting an operation", "operation", operation.Id, "kind", operation.Kind, "nodes", operation.Nodes)
	err = l.update(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		addOperation(state, operation)
		if movesReplicas {
			state.ExcludedNodes = unite(state.ExcludedNodes, operation.Nodes)
		}
	})
	if err != nil {
		return err
	}
	if err := evacuateLeaders(ctx, l); err != nil {
		l.Logger.Warn("a reserved node leads a cell until the next round", "error", err)
	}
	return nil
}

// selectNodes returns the sorted names that selector selects. An unknown name
// fails the whole request.
func (l *leader) selectNodes(selector *cellindexv1.NodeSelector) ([]string, error) {
	for _, name := range selector.GetNodes() {
		if _, found := l.routingMap.Node(name); !found {
			return nil, grpcstatus.Errorf(codes.NotFound, "the region has no node %q", name)
		}
	}
	for _, rack := range selector.GetRacks() {
		if len(l.listNodesInRacks(rack)) == 0 {
			return nil, grpcstatus.Errorf(codes.NotFound, "the region has no rack %q", rack)
		}
	}
	if len(selector.GetNodes())+len(selector.GetRacks()) == 0 {
		return nil, grpcstatus.Error(codes.InvalidArgument, "selector is empty, expected a node or a rack")
	}
	return unite(selector.Nodes, l.listNodesInRacks(selector.Racks...)), nil
}

func (l *leader) listNodesInRacks(racks ...string) (names []string) {
	for _, node := range l.routingMap.Nodes() {
		isRackOfNode := func(rack string) bool { return routing.NormalizeRack(rack) == routing.NormalizeRack(node.Rack) }
		if slices.ContainsFunc(racks, isRackOfNode) {
			names = append(names, node.Name)
		}
	}
	return names
}

// countReplicas counts the voters and learners on the sorted nodes. The last
// known members of a cell that does not serve count too.
func (l *leader) countReplicas(nodes []string) (replicaCount uint32) {
	for _, cell := range l.cells {
		members := listMemberNodes(l.routingMap, cell)
		if recorded, _ := l.routingMap.Cell(cell.ID); !slices.Equal(recorded.Nodes, members) {
			members = unite(members, recorded.Nodes)
		}
		for _, node := range members {
			if containsSorted(nodes, node) {
				replicaCount++
			}
		}
	}
	return replicaCount
}

// finishNodeOperations completes the drains and removals whose nodes are empty.
func finishNodeOperations(ctx context.Context, l *leader) error {
	return l.update(ctx, func(state *peerpb.ControlState, change *routing.Change) {
		for _, operation := range state.Operations {
			isRemoval := operation.Kind == cellindexv1.Operation_REMOVE
			if !isRunning(operation) || (!isRemoval && operation.Kind != cellindexv1.Operation_DRAIN) || l.countReplicas(operation.Nodes) > 0 {
				continue
			}
			operation.State, operation.DoneCount = cellindexv1.Operation_SUCCEEDED, operation.TotalCount
			if isRemoval {
				change.RemovedNodes = unite(change.RemovedNodes, operation.Nodes)
				state.RemovedNodes = unite(state.RemovedNodes, operation.Nodes)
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
		nodes, err := l.selectNodes(request.Selector)
		if err != nil || request.DryRun {
			return &cellindexv1.NodeSelector{Nodes: nodes}, err
		}
		if err := l.update(ctx, func(state *peerpb.ControlState, _ *routing.Change) { releaseNodes(state, request.Kind, nodes) }); err != nil {
			return nil, err
		}
		// Releasing the permits now lets the next command follow at once.
		if err := reconcilePermits(ctx, l); err != nil {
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
			state.ExcludedNodes = unite(state.ExcludedNodes, operation.Nodes)
		}
	}
}
