package control

import (
	"context"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/recovery"
)

var errPlacementOutdated = newRefusal(
	"a planned node has become reserved, drained, full or unreachable: repeat the command", nil,
)

// RecreateCell implements cellindexv1.AdminServiceServer.
func (c *Controller) RecreateCell(
	ctx context.Context,
	request *cellindexv1.RecreateCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.CellRecoveryPlan, error) {
		lost, err := l.findDataCell(request.Cell)
		if err != nil {
			return nil, err
		}
		restart, err := l.newRecoveryRegion().PlanRecreation(ctx, lost.ID, request)
		if err != nil {
			return nil, err
		}
		// The inspection has waited for connections to nodes that have just started.
		if err := l.refreshObservation(ctx); err != nil {
			return nil, err
		}
		plan := restart.Summary
		if plan.Voters, err = l.placeLostCell(ctx, lost.ID); err != nil {
			return nil, newRefusal(err.Error(), nil)
		}
		effects, err := l.newCellEffects(lost.ID)
		if err != nil || request.DryRun {
			return plan, err
		}
		placed := routing.Cell{ID: lost.ID, Nodes: plan.Voters}
		plan.Incarnation, err = l.startIncarnation(ctx, restart, placed, nil, append(effects, restart.Effects...))
		plan.Applied = true
		return plan, err
	})
}

func (r *region) newRecoveryRegion() recovery.Region {
	return recovery.Region{Pool: r.Pool, Fences: r.Fences, Map: r.routingMap, Cells: r.cells, WallClock: time.Now}
}

func (r *region) listReachableNodes() []routing.Node {
	return slices.DeleteFunc(r.routingMap.Nodes(), func(node routing.Node) bool { return r.reports[node.Name] == nil })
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

// startIncarnation publishes the new nodes before it creates their replicas,
// because an old replica that returns finds the new incarnation through the map.
func (l *leader) startIncarnation(
	ctx context.Context, restart recovery.Restart,
	placed routing.Cell, stagedStore *peerpb.RestorePoint, effects kv.Batch,
) (incarnation uint64, err error) {
	// The guard knows the nodes of placed only once they are published.
	if len(subtract(placed.Nodes, l.listAcceptingDataNodes())) > 0 {
		return 0, errPlacementOutdated
	}
	incarnation = deriveIncarnation(l.routingMap.Version().Next(), l.Fences.GetIncarnation(placed.ID))
	if err := cell.BindIncarnationStart(&effects, incarnation); err != nil {
		return 0, err
	}
	restart.Effects = effects
	if err := l.newRecoveryRegion().FenceRestart(ctx, restart, incarnation); err != nil {
		return 0, err
	}
	err = l.updateState(ctx, func(_ *peerpb.ControlState, change *routing.Change) {
		change.SetCells = []routing.Cell{placed}
	})
	if err != nil {
		return 0, err
	}
	if err := l.distributeMap(ctx); err != nil {
		return 0, err
	}
	l.Logger.Warn("an operator is restarting a cell that lost every replica",
		"cell", placed.ID, "nodes", placed.Nodes, "incarnation", incarnation, "from_backup", stagedStore != nil)
	return incarnation, l.createReplicasFrom(ctx, placed, incarnation, stagedStore, effects)
}

// deriveIncarnation returns an incarnation above fence, and above all that a cell had before version.
// An incarnation from protocol version 3 can lack a fence, so this relies on the order of map
// versions, and leaves room for over 900 recoveries between two of them.
func deriveIncarnation(version routing.Version, fence uint64) uint64 {
	const incarnationsPerVersion, versionsPerEpoch = 1_000, 1_000_000_000
	minimum := (version.ControlEpoch*versionsPerEpoch + version.Sequence) * incarnationsPerVersion
	return cell.AlignIncarnation(minimum, max(fence, 1))
}
