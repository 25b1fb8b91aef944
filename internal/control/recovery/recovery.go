// Package recovery restarts a cell that has lost its majority for good, as a new
// incarnation: from its most complete replica, or empty if it has none. This can
// lose acknowledged writes, so only an operator starts it, by naming the voters to
// discard. The lost writes can include steps of a move, so the new incarnation
// starts with an ownership that is corrected against the rest of the region.
package recovery

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// Region is a recent observation of a region, and the means to call its nodes.
type Region struct {
	Pool *transport.Pool
	// Map is the newest that a reachable node holds.
	Map   *routing.Map
	Cells []*status.Cell
}

// RecoverCell implements the method of cellindexv1.RecoveryServiceServer.
func (r Region) RecoverCell(ctx context.Context, id routing.CellID, request *cellindexv1.RecoverCellRequest) (*cellindexv1.CellRecoveryPlan, error) {
	recovery, err := r.surveyRegion(ctx, id).planRecovery(request.SourceNode)
	if err != nil {
		return nil, grpcstatus.Error(codes.FailedPrecondition, err.Error())
	}
	source, summary := recovery.source, recovery.summary
	survivor, err := source.parseState(id)
	if err != nil {
		return nil, err
	}
	effects, err := r.correctOwnership(ctx, survivor, summary)
	if err != nil || request.DryRun {
		return summary, err
	}
	if err := checkDiscardedNodes(summary, request.DiscardedNodes); err != nil {
		return nil, err
	}

	connection, err := r.Pool.Get(source.node.Address)
	if err != nil {
		return nil, err
	}
	order := &peerpb.RecoverReplicaRequest{
		Target: r.newTarget(source.node, id), Sequence: source.Sequence, LastIndex: source.LastIndex, Cell: recovery.descriptor, Effects: effects,
	}
	if _, err := peerpb.NewHostServiceClient(connection).RecoverReplica(ctx, order); err != nil {
		return nil, fmt.Errorf("recover %s on %s: %w", id, source.node.Name, err)
	}
	r.waitUntilStarted(ctx, id, source.node)
	summary.Applied = true
	return summary, nil
}

// PlanRecreation checks request. It returns the plan, which lacks the incarnation
// and the voters, and the effects that give the result of cell.InitialEffects its spans.
func (r Region) PlanRecreation(ctx context.Context, id routing.CellID, request *cellindexv1.RecreateCellRequest) (*cellindexv1.CellRecoveryPlan, kv.Batch, error) {
	summary, err := r.surveyRegion(ctx, id).planRecreation()
	if err != nil {
		return nil, nil, grpcstatus.Error(codes.FailedPrecondition, err.Error())
	}
	effects, err := r.correctOwnership(ctx, newEmptyState(id), summary)
	if err == nil && !request.DryRun {
		err = checkDiscardedNodes(summary, request.DiscardedNodes)
	}
	return summary, effects, err
}

func checkDiscardedNodes(summary *cellindexv1.CellRecoveryPlan, requested []string) error {
	if actual, expected := sortAndCompact(requested), summary.DiscardedNodes; !slices.Equal(actual, expected) {
		return grpcstatus.Errorf(codes.FailedPrecondition, "the request discards the replicas on %v, but recovering %s discards those on %v", actual, summary.Cell, expected)
	}
	return nil
}
