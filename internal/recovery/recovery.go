// Package recovery restarts a cell that has lost its majority for good, as a new
// incarnation seeded from its most complete replica. This can lose acknowledged
// writes, so only an operator starts it, by naming the voters to discard.
package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/peer"
	"github.com/vokara/cellindex/internal/peerpb"
	"github.com/vokara/cellindex/internal/routing"
	"github.com/vokara/cellindex/internal/transport"
)

// inspectionTimeout allows for opening the log and store of a suspect replica.
const inspectionTimeout = 10 * time.Second

// RecoverCell implements the method of cellindexv1.RecoveryServiceServer.
func RecoverCell(ctx context.Context, pool *transport.Pool, routingMap *routing.Map, cell routing.CellID, request *cellindexv1.RecoverCellRequest) (*cellindexv1.CellRecoveryPlan, error) {
	newTarget := func(node routing.Node) *peerpb.HostTarget {
		return &peerpb.HostTarget{RegionId: routingMap.RegionID(), Node: node.Name, CellId: uint32(cell)}
	}
	// The map may not list the cell's latest members, so every node is asked.
	inspections := peer.CallAll(ctx, pool, routingMap.Nodes(), inspectionTimeout,
		func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (*peerpb.InspectReplicasResponse, error) {
			return peerpb.NewHostServiceClient(connection).InspectReplicas(ctx, newTarget(node))
		})
	recovery, err := newSurvey(cell, routingMap.Nodes(), inspections).planRecovery(request.SourceNode)
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	if request.DryRun {
		return recovery.summary, nil
	}
	if actual, expected := sortAndCompact(request.DiscardedNodes), recovery.summary.DiscardedNodes; !slices.Equal(actual, expected) {
		return nil, status.Errorf(codes.FailedPrecondition, "the request discards the replicas on %v, but recovering %s discards those on %v", actual, cell, expected)
	}

	source := recovery.source
	connection, err := pool.Get(source.node.Address)
	if err != nil {
		return nil, err
	}
	order := &peerpb.RecoverReplicaRequest{Target: newTarget(source.node), Sequence: source.Sequence, Cell: recovery.descriptor}
	if _, err := peerpb.NewHostServiceClient(connection).RecoverReplica(ctx, order); err != nil {
		return nil, fmt.Errorf("recover %s on %s: %w", cell, source.node.Name, err)
	}
	recovery.summary.Applied = true
	return recovery.summary, nil
}

func newSurvey(cell routing.CellID, nodes []routing.Node, inspections map[string]*peerpb.InspectReplicasResponse) survey {
	result := survey{cell: cell, reachableNodes: map[string]routing.Node{}}
	for _, node := range nodes {
		if response := inspections[node.Name]; response != nil {
			result.reachableNodes[node.Name] = node
			for _, inspection := range response.Replicas {
				result.copies = append(result.copies, replicaCopy{inspection, node})
			}
		}
	}
	return result
}
