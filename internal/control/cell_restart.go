package control

import (
	"context"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/recovery"
)

// A restart that keeps no replica needs the control cell, which places the new ones.

var errPlacementOutdated = newRefusal(
	"a planned node has become reserved, drained, full or unreachable: repeat the command", nil,
)

// RecreateCell implements cellindexv1.AdminServiceServer.
func (c *Controller) RecreateCell(
	ctx context.Context, request *cellindexv1.RecreateCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.CellRecoveryPlan, error) {
		lost, err := l.findDataCell(request.Cell)
		if err != nil {
			return nil, err
		}
		effects, err := l.newCellEffects(lost.ID)
		if err != nil {
			return nil, err
		}
		source := recovery.EmptySource{RecreateCellRequest: request, Effects: effects}
		restart, err := l.planRestart(ctx, lost.ID, source)
		if err != nil {
			return nil, err
		}
		if !request.DryRun {
			err = l.startIncarnation(ctx, lost.ID, restart, nil)
		}
		return restart.Summary, err
	})
}

func (r *region) newRecoveryRegion() recovery.Region {
	return recovery.Region{Pool: r.Pool, Fences: r.Fences, Map: r.routingMap, Cells: r.cells, WallClock: time.Now}
}

func (r *region) listReachableNodes() []routing.Node {
	return slices.DeleteFunc(r.routingMap.Nodes(), func(node routing.Node) bool { return r.reports[node.Name] == nil })
}

// planRestart adds the voters to the plan.
func (l *leader) planRestart(
	ctx context.Context, id routing.CellID, source recovery.Source,
) (*recovery.Restart, error) {
	restart, err := l.newRecoveryRegion().PlanRestart(ctx, id, source)
	if err != nil {
		return nil, err
	}
	// The inspection has waited for connections to nodes that have just started.
	if err := l.refreshObservation(ctx); err != nil {
		return nil, err
	}
	if restart.Summary.Voters, err = l.placeLostCell(ctx, id); err != nil {
		return nil, newRefusal(err.Error(), nil)
	}
	return restart, nil
}

// placeLostCell chooses the nodes of a cell as if it had no replicas. They run this release.
func (l *leader) placeLostCell(ctx context.Context, id routing.CellID) ([]string, error) {
	otherCells := slices.DeleteFunc(
		l.newPlanner().dataLayout.Cells(),
		func(cell placement.CellPlacement) bool { return cell.ID == id },
	)
	return l.placeOnWorkingDisks(ctx, func(failedNodes []string) ([]string, error) {
		nodes := l.describeNodes(isDataNode, failedNodes...)
		layout := placement.NewLayout(nodes, otherCells, int(l.state.ReplicaCount))
		return layout.PlaceRestoredCell(id, peerpb.CurrentProtocol)
	})
}

// startIncarnation publishes the voters of restart before it creates their replicas, because an old replica
// that returns finds the new incarnation through the map. stagedStore is nil for an empty cell.
func (l *leader) startIncarnation(
	ctx context.Context, id routing.CellID, restart *recovery.Restart, stagedStore *peerpb.RestorePoint,
) error {
	placed, incarnation := routing.Cell{ID: id, Nodes: restart.Summary.Voters}, restart.Summary.Incarnation
	// The guard knows the nodes of placed only once they are published.
	if len(subtract(placed.Nodes, l.listAcceptingDataNodes())) > 0 {
		return errPlacementOutdated
	}
	if err := restart.Fence(ctx); err != nil {
		return err
	}
	return restart.Start(ctx, func(ctx context.Context, effects kv.Batch) error {
		err := l.updateState(ctx, func(_ *peerpb.ControlState, change *routing.Change) {
			change.SetCells = []routing.Cell{placed}
		})
		if err != nil {
			return err
		}
		if err := l.distributeMap(ctx); err != nil {
			return err
		}
		l.Logger.Warn("an operator is restarting a cell that lost every replica",
			"cell", id, "nodes", placed.Nodes, "incarnation", incarnation, "from_backup", stagedStore != nil)
		return l.createReplicasFrom(ctx, placed, incarnation, stagedStore, effects)
	})
}
