package control

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	maxOperationIDLength      = 64
	maxFinishedOperationCount = 32
	maxBlockReasonCount       = 10
)

func isRunning(operation *cellindexv1.Operation) bool {
	return operation.State == cellindexv1.Operation_RUNNING
}

// findOperation returns nil for an unknown ID.
func findOperation(operations []*cellindexv1.Operation, id string) *cellindexv1.Operation {
	for _, operation := range operations {
		if operation.Id == id {
			return operation
		}
	}
	return nil
}

// StartOperation implements cellindexv1.AdminServiceServer.
func (c *Controller) StartOperation(
	ctx context.Context, request *cellindexv1.StartOperationRequest,
) (*cellindexv1.Operation, error) {
	if request.Id == "" || len(request.Id) > maxOperationIDLength {
		return nil, grpcstatus.Errorf(codes.InvalidArgument, "id has %d bytes, expected 1 to %d",
			len(request.Id), maxOperationIDLength)
	}
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.Operation, error) {
		if operation := findOperation(l.state.Operations, request.Id); operation != nil {
			return operation, checkRepetition(l.routingMap, operation, request)
		}
		operation := &cellindexv1.Operation{
			Id:        request.Id,
			Kind:      request.Kind,
			State:     cellindexv1.Operation_RUNNING,
			StartTime: timestamppb.Now(),
		}
		if request.DryRun {
			operation.State = cellindexv1.Operation_PLANNED
		}
		switch request.Kind {
		case cellindexv1.Operation_DRAIN, cellindexv1.Operation_REMOVE, cellindexv1.Operation_MAINTENANCE:
			return operation, l.nodeOperator.startNodeOperation(ctx, operation, request)
		case cellindexv1.Operation_ADD_CELLS:
			return operation, l.resizer.startCellAddition(ctx, operation, int(request.CellCount))
		case cellindexv1.Operation_REMOVE_CELLS:
			return operation, l.resizer.startCellRemoval(ctx, operation, request)
		case cellindexv1.Operation_SPLIT_BUCKET, cellindexv1.Operation_MERGE_BUCKET:
			operation.Account, operation.Bucket = request.Account, request.Bucket
			operation.Boundary, operation.Destination = request.Boundary, request.Destination
			return operation, l.partitioner.startOperation(ctx, operation)
		default:
			return nil, grpcstatus.Errorf(codes.InvalidArgument, "kind is %s, expected an operation", request.Kind)
		}
	})
}

// checkRepetition keeps a reused ID from looking like a permission that its operation does not give.
func checkRepetition(
	routingMap *routing.Map, operation *cellindexv1.Operation, request *cellindexv1.StartOperationRequest,
) error {
	domains := listSelectedDomains(request.Selector)
	nodes := slices.Concat(request.Selector.GetNodes(), listNodesInDomains(routingMap, domains...))
	if request.Kind != operation.Kind || len(subtract(nodes, operation.Nodes)) > 0 ||
		request.Account != operation.Account || request.Bucket != operation.Bucket {
		return grpcstatus.Errorf(codes.AlreadyExists, "id %q belongs to a %s of %v, expected a new id",
			request.Id, operation.Kind, slices.Concat(operation.Nodes, operation.Cells))
	}
	if operation.Kind != cellindexv1.Operation_MAINTENANCE {
		return nil
	}
	if !isRunning(operation) {
		return grpcstatus.Errorf(codes.AlreadyExists, "maintenance %q has ended, expected a new id", request.Id)
	}
	_, err := selectNodes(routingMap, request.Selector)
	return err
}

// addOperation appends operation and forgets the oldest finished ones. Splits and merges, which can be frequent,
// displace no other operation.
func addOperation(state *peerpb.ControlState, operation *cellindexv1.Operation) {
	finishedCount := 0
	for i, existing := range slices.Backward(state.Operations) {
		if !isRunning(existing) && isSplitOrMerge(existing) == isSplitOrMerge(operation) {
			finishedCount++
			if finishedCount > maxFinishedOperationCount {
				state.Operations = slices.Delete(state.Operations, i, i+1)
			}
		}
	}
	state.Operations = append(state.Operations, operation)
}

// ListOperations implements cellindexv1.AdminServiceServer.
func (c *Controller) ListOperations(
	context.Context, *cellindexv1.ListOperationsRequest,
) (*cellindexv1.ListOperationsResponse, error) {
	published, err := c.loadSnapshot()
	return published.operations, err
}

// loadSnapshot returns the state as of the leader's last round or command.
func (c *Controller) loadSnapshot() (snapshot, error) {
	if current := c.leader.Load(); current != nil && current.published.Load() != nil {
		return *current.published.Load(), nil
	}
	return snapshot{}, newNotLeaderError()
}

// describeOperations adds the observed progress to the stored operations.
func (l *leader) describeOperations() *cellindexv1.ListOperationsResponse {
	response := &cellindexv1.ListOperationsResponse{
		Automation:         describeAutomation(l.state),
		PendingRepairCount: uint32(l.replacer.pendingRepairCount),
	}
	response.Moves, response.Repairs = l.state.Moves, l.replacer.repairs.copyRepairs()
	for _, stored := range l.state.Operations {
		operation := stored.CloneVT()
		response.Operations = append(response.Operations, operation)
		if !isRunning(operation) || operation.Kind == cellindexv1.Operation_MAINTENANCE {
			continue
		}
		if len(operation.Nodes) > 0 {
			operation.DoneCount = operation.TotalCount - min(operation.TotalCount, l.countReplicas(operation.Nodes))
		}
		if l.isPaused() {
			operation.Obstacles = []string{"automation is paused"}
		}
		operation.Obstacles = append(operation.Obstacles, l.partitioner.blockReasons[operation.Id]...)
		for _, subject := range slices.Concat(operation.Nodes, operation.Cells) {
			operation.Obstacles = slices.Concat(
				operation.Obstacles, l.replacer.blockReasons[subject], l.resizer.blockReasons[subject],
			)
		}
		operation.Obstacles = operation.Obstacles[:min(len(operation.Obstacles), maxBlockReasonCount)]
	}
	return response
}
