package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// CancelOperation implements cellindexv1.AdminServiceServer.
func (c *Controller) CancelOperation(
	ctx context.Context, request *cellindexv1.CancelOperationRequest,
) (*cellindexv1.Operation, error) {
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.Operation, error) {
		operation := findOperation(l.state.Operations, request.Id)
		if operation == nil {
			return nil, grpcstatus.Errorf(codes.NotFound, "no running or recent operation has the ID %q", request.Id)
		}
		if changesPartitions(operation) {
			if err := l.partitioner.settleOperation(ctx, operation); err != nil {
				return nil, err
			}
		}
		err := l.guard.commitRelease(ctx, func(state *peerpb.ControlState) {
			cancelOperation(state, findOperation(state.Operations, request.Id))
		})
		return findOperation(l.state.Operations, request.Id), err
	})
}

// cancelOperation keeps the completed steps. removeUnusedCells deletes the new cells that are still empty.
func cancelOperation(state *peerpb.ControlState, operation *cellindexv1.Operation) {
	if !isRunning(operation) {
		return
	}
	state.PendingCells = slices.DeleteFunc(state.PendingCells, func(pending *cellindexv1.RoutingCell) bool {
		return slices.Contains(operation.Cells, routing.CellID(pending.Id).String())
	})
	operation.State = cellindexv1.Operation_CANCELED
	if movesReplicas(operation.Kind) {
		readmitNodes(state, operation.Nodes)
	}
	for _, move := range state.Moves {
		if isMoveRunning(move) && move.Reason == operation.Id {
			move.CancelReason = cmp.Or(move.CancelReason, operation.Id+" was canceled")
		}
	}
}

// ReleaseNodes implements cellindexv1.AdminServiceServer.
func (c *Controller) ReleaseNodes(
	ctx context.Context, request *cellindexv1.ReleaseNodesRequest,
) (*cellindexv1.NodeSelector, error) {
	kind := request.Kind
	if !movesReplicas(kind) && !permitsStop(kind) {
		return nil, grpcstatus.Errorf(codes.InvalidArgument, "kind is %s, expected DRAIN, REMOVE or MAINTENANCE", kind)
	}
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.NodeSelector, error) {
		nodes, err := selectNodes(l.routingMap, request.Selector)
		if err == nil {
			err = checkRelease(l.state, request, nodes)
		}
		if err == nil && !request.DryRun {
			err = l.guard.commitRelease(ctx, func(state *peerpb.ControlState) { releaseNodes(state, kind, nodes) })
		}
		return &cellindexv1.NodeSelector{Nodes: nodes}, err
	})
}

// checkRelease refuses to end a permission to stop nodes that may be another operator's.
func checkRelease(state *peerpb.ControlState, request *cellindexv1.ReleaseNodesRequest, nodes []string) error {
	holderByNode := map[string]string{}
	for _, operation := range state.Operations {
		if !isRunning(operation) || operation.Kind != request.Kind {
			continue
		}
		for _, node := range intersect(operation.Nodes, nodes) {
			if id := request.OperationId; id != "" && id != operation.Id {
				return newRefusal(fmt.Sprintf("%s is reserved by %s, not by %s", node, operation.Id, id), nil)
			}
			if request.OperationId == "" && requiresReleaseID(state, operation, node) {
				return newRefusal(fmt.Sprintf("%s is reserved by %s; if that is yours, pass its ID with --id",
					node, operation.Id), nil)
			}
			if holder := holderByNode[node]; holder != "" && permitsStop(operation.Kind) {
				return newRefusal(fmt.Sprintf("%s is reserved by both %s and %s; end each with "+
					"'cellindex operation cancel ID'", node, holder, operation.Id), nil)
			}
			holderByNode[node] = operation.Id
		}
	}
	return nil
}

// releaseNodes takes the sorted nodes out of the running operations of kind.
func releaseNodes(state *peerpb.ControlState, kind cellindexv1.Operation_Kind, nodes []string) {
	for _, operation := range state.Operations {
		switch remaining := subtract(operation.Nodes, nodes); {
		case !isRunning(operation) || operation.Kind != kind:
		case len(remaining) > 0:
			operation.Nodes = remaining
		case movesReplicas(kind):
			operation.State = cellindexv1.Operation_CANCELED
		default:
			operation.State = cellindexv1.Operation_SUCCEEDED
		}
	}
	if kind == cellindexv1.Operation_DRAIN {
		state.DrainedNodes = subtract(state.DrainedNodes, nodes)
	}
	if movesReplicas(kind) {
		readmitNodes(state, nodes)
	}
}

// readmitNodes lets the sorted nodes receive replicas, unless they are drained or a running operation empties them.
func readmitNodes(state *peerpb.ControlState, nodes []string) {
	readmitted := subtract(nodes, union(state.DrainedNodes, listEvacuatingNodes(state)))
	state.ExcludedNodes = subtract(state.ExcludedNodes, readmitted)
}

// listEvacuatingNodes returns the sorted nodes of the running drains and removals.
func listEvacuatingNodes(state *peerpb.ControlState) (nodes []string) {
	for _, operation := range state.Operations {
		if isRunning(operation) && movesReplicas(operation.Kind) {
			nodes = union(nodes, operation.Nodes)
		}
	}
	return nodes
}
