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

	"google.golang.org/protobuf/types/known/timestamppb"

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
	Map       *routing.Map
	Cells     []*status.CellView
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
	if err := r.completeSource(ctx, &recovery, request); err != nil {
		return nil, err
	}
	if err := r.addEffects(ctx, &recovery, request); err != nil || request.DryRun {
		return recovery.summary, err
	}
	if err := checkRecoveryRequest(recovery.summary, request); err != nil {
		return nil, err
	}
	if err := r.fenceCell(ctx, s, recovery.descriptor.Incarnation, recovery.effects, recovery.fork); err != nil {
		return nil, err
	}
	return r.startIncarnation(ctx, recovery)
}

// addEffects corrects the ownership and the retention settings of the source.
func (r Region) addEffects(ctx context.Context, recovery *plan, request *cellindexv1.RecoverCellRequest) error {
	s := recovery.inventory
	survivor, err := recovery.source.parseState(s.cell)
	if err != nil {
		return err
	}
	survivor.IsFenced = s.isFenced(recovery.source)
	recovery.effects, err = r.correctOwnership(ctx, survivor, recovery.summary)
	if err != nil {
		return err
	}
	return r.protectLocations(ctx, s, recovery, request)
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

		SenderProtocolVersion: peerpb.CurrentProtocol,
	}
	order.Target.TermStarts = source.termStarts
	if _, err := peerpb.NewHostServiceClient(connection).RecoverReplica(ctx, order); err != nil {
		return nil, fmt.Errorf("recover %s on %s: %w", id, source.node.Name, err)
	}
	r.waitUntilStarted(ctx, id, source.node)
	summary.Applied = true
	return summary, nil
}

// Restart is the plan of an incarnation that keeps no replica.
type Restart struct {
	// Summary lacks the incarnation and the voters.
	Summary *cellindexv1.CellRecoveryPlan
	// Effects correct the ownership of the initial state.
	Effects kv.Batch
	// IsSuperseded is set by PlanRestoration if a later incarnation than the restored one can have served.
	IsSuperseded bool
	inventory    cellInventory
	fork         *peerpb.Fork
}

// PlanRecreation checks request. The initial state is the result of cell.InitialEffects.
func (r Region) PlanRecreation(
	ctx context.Context,
	id routing.CellID,
	request *cellindexv1.RecreateCellRequest,
) (Restart, error) {
	restart, err := r.planWithoutReplicas(ctx, id, nil)
	if err != nil {
		return Restart{}, err
	}
	restart.Effects, err = r.correctOwnership(ctx, newEmptyState(id), restart.Summary)
	if err != nil || request.DryRun {
		return restart, err
	}
	if err := CheckAcceptance(restart.Summary, request.AcceptFreedLocations); err != nil {
		return Restart{}, err
	}
	// An empty cell has no garbage record of an earlier time.
	restart.fork = &peerpb.Fork{
		Time: timestamppb.New(r.WallClock()), Retention: r.findNewestRetention(restart.inventory),
	}
	return restart, refuseAll(checkDiscardedNodes(restart.Summary, request.DiscardedNodes),
		CheckStoppedNodes(restart.Summary.UnreachableNodes, request.StoppedNodes))
}

// planWithoutReplicas refuses unless the cell has lost its majority, and every replica that reaches backupEnd.
// backupEnd is nil for a cell that restarts empty.
func (r Region) planWithoutReplicas(
	ctx context.Context, id routing.CellID, backupEnd *peerpb.RestorePoint,
) (Restart, error) {
	s := r.inspectRegion(ctx, id)
	s.backupEnd = backupEnd
	summary, err := s.planRecreation()
	if err != nil {
		return Restart{}, newRefusal("%v", err)
	}
	return Restart{Summary: summary, inventory: s}, r.checkLoss(ctx, s, summary)
}

func checkDiscardedNodes(summary *cellindexv1.CellRecoveryPlan, requested []string) error {
	if actual, expected := sortAndCompact(requested), summary.DiscardedNodes; !slices.Equal(actual, expected) {
		return fmt.Errorf("the request discards the replicas on %v, but recovering %s discards those on %v",
			actual, summary.Cell, expected)
	}
	return nil
}

func checkRecoveryRequest(summary *cellindexv1.CellRecoveryPlan, request *cellindexv1.RecoverCellRequest) error {
	return refuseAll(checkDiscardedNodes(summary, request.DiscardedNodes),
		CheckStoppedNodes(summary.UnreachableNodes, request.StoppedNodes),
		CheckUncommittedAction(summary.UncommittedWrites, request.UncommittedAction))
}

// completeSource checks the nodes of recovery, and discards the uncommitted writes if request says so.
func (r Region) completeSource(ctx context.Context, recovery *plan, request *cellindexv1.RecoverCellRequest) (err error) {
	s := recovery.inventory
	if err := s.checkUpgraded(recovery.descriptor.Members); err != nil {
		return err
	}
	if recovery.source.UncommittedWrites != nil && request.UncommittedAction == cellindexv1.UncommittedWrites_DISCARD {
		recovery.source, err = r.discardUncommitted(ctx, s.cell, recovery.source)
		recovery.summary.Source = recovery.source.describe()
	}
	return err
}
