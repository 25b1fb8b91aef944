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
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// Region is a recent observation of a region, and the means to call its nodes.
type Region struct {
	Pool *transport.Pool
	// Fences includes those of the reachable nodes.
	Fences *fence.Store
	// Map is the newest that a reachable node holds.
	Map   *routing.Map
	Cells []*status.CellView
	// WallClock is required by RecoverCell.
	WallClock func() time.Time
}

// RecoverCell implements the method of cellindexv1.RecoveryServiceServer.
func (r Region) RecoverCell(
	ctx context.Context,
	id routing.CellID,
	request *cellindexv1.RecoverCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	if request.Archive != "" {
		return r.recoverArchive(ctx, id, request)
	}
	s := r.inspectRegion(ctx, id)
	s.fence = r.Fences.GetIncarnation(id)
	recovery, err := s.planRecovery(request.SourceNode)
	if err != nil {
		return nil, newRefusal("%v", err)
	}
	if err := r.checkLoss(ctx, s, recovery.summary); err != nil {
		return nil, err
	}
	if err := r.checkLeaderless(ctx, s); err != nil {
		return nil, err
	}
	survivor, err := recovery.source.parseState(id)
	if err != nil {
		return nil, err
	}
	survivor.IsFenced = s.isFenced(recovery.source)
	recovery.effects, err = r.correctOwnership(ctx, survivor, recovery.summary)
	if err != nil {
		return nil, err
	}
	if err := r.protectLocations(ctx, s, &recovery, request); err != nil || request.DryRun {
		return recovery.summary, err
	}
	if err := checkDiscardedNodes(recovery.summary, request.DiscardedNodes); err != nil {
		return nil, err
	}
	if err := r.FenceCell(ctx, recovery.reachableNodes, id, recovery.descriptor.Incarnation); err != nil {
		return nil, err
	}
	return r.startIncarnation(ctx, recovery)
}

func (r Region) startIncarnation(ctx context.Context, recovery plan) (*cellindexv1.CellRecoveryPlan, error) {
	id, source, summary := routing.CellID(recovery.descriptor.CellId), recovery.source, recovery.summary
	connection, err := r.Pool.Get(source.node.Address)
	if err != nil {
		return nil, err
	}
	order := &peerpb.RecoverReplicaRequest{
		Target:      r.newTarget(source.node, id),
		Sequence:    source.Sequence,
		FromArchive: source.Archive != "",
		LastIndex:   source.LastIndex,
		Cell:        recovery.descriptor,
		Effects:     recovery.effects,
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
func (r Region) PlanRecreation(
	ctx context.Context,
	id routing.CellID,
	request *cellindexv1.RecreateCellRequest,
) (*cellindexv1.CellRecoveryPlan, kv.Batch, error) {
	summary, err := r.planWithoutReplicas(ctx, id, nil)
	if err != nil {
		return nil, nil, err
	}
	effects, err := r.correctOwnership(ctx, newEmptyState(id), summary)
	if err == nil && !request.DryRun {
		err = checkDiscardedNodes(summary, request.DiscardedNodes)
	}
	return summary, effects, err
}

// planWithoutReplicas refuses unless the cell has lost its majority, and every replica that reaches backupEnd.
// backupEnd is nil for a cell that restarts empty.
func (r Region) planWithoutReplicas(
	ctx context.Context, id routing.CellID, backupEnd *peerpb.RestorePoint,
) (*cellindexv1.CellRecoveryPlan, error) {
	s := r.inspectRegion(ctx, id)
	s.backupEnd = backupEnd
	summary, err := s.planRecreation()
	if err != nil {
		return nil, newRefusal("%v", err)
	}
	return summary, r.checkLoss(ctx, s, summary)
}

func checkDiscardedNodes(summary *cellindexv1.CellRecoveryPlan, requested []string) error {
	if actual, expected := sortAndCompact(requested), summary.DiscardedNodes; !slices.Equal(actual, expected) {
		return newRefusal("the request discards the replicas on %v, but recovering %s discards those on %v",
			actual, summary.Cell, expected)
	}
	return nil
}
