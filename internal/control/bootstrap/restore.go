package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control"
)

// restoredCell is a data cell of a backup.
type restoredCell struct {
	routing.Cell
	backup.End
	// state reproduces cell.OwnershipKeyspaces as of Point.
	state kv.Batch
	// unfinishedRestores includes those in copies of spans that the cell does not own.
	unfinishedRestores []*cellindexv1.RestoreBucketRequest
	// lacksSpan means that Loss covers a span of which no cell has a copy.
	lacksSpan bool
}

func (c restoredCell) isLost() bool { return c.Point == nil && c.Loss != nil }

// setEnd gives a cell without a Point the state of a new cell.
func (c *restoredCell) setEnd(end backup.End) (err error) {
	if c.End = end; end.Point == nil {
		c.state, err = cell.InitialEffects(c.ID, 0)
	}
	return err
}

// planRestoredRegion has the nodes stage the end of each cell's backup, and returns a region
// that starts from those stores. It keeps the cells and the hash seed, and has a new ID.
func planRestoredRegion(
	ctx context.Context, request *cellindexv1.InitializeRegionRequest, nodes []initialNode,
) (*regionPlan, error) {
	stored, err := backup.FindRegion(ctx, request.BackupUrl, request.BackupRegionId)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	sourceMap, cells, err := findRestorePoints(ctx, stored)
	if err != nil {
		return nil, err
	}
	if restore := findInterruptedRestore(nodes, sourceMap.RegionID()); restore != nil {
		return resumeRestore(ctx, request, stored, nodes, restore, cells)
	}
	request = addReplicaCount(request, sourceMap)
	// Listings show most losses before the long staging, which finds the rest.
	if _, err := checkLosses(ctx, request, stored, cells); err != nil {
		return nil, err
	}
	routingMap, err := stageRegion(ctx, request, stored, nodes, sourceMap, cells)
	if err != nil {
		return nil, err
	}
	unacceptedLosses, err := checkLosses(ctx, request, stored, cells)
	if err != nil {
		return nil, err
	}
	retention, err := newRestoredRetention(request.BackupUrl, sourceMap, cells)
	if err != nil {
		return nil, err
	}
	restore := encodeRestore(sourceMap, cells, retention, unacceptedLosses)
	if risk := checkNoFreedLocations(ctx, stored, cells, retention); risk != nil && !request.AcceptFreedLocations {
		return nil, risk
	}
	return newRestoredPlan(request, nodes, routingMap, sourceMap, cells, restore)
}

// addReplicaCount returns a copy of request that defaults to the replica count of source.
func addReplicaCount(
	request *cellindexv1.InitializeRegionRequest, source *routing.Map,
) *cellindexv1.InitializeRegionRequest {
	request = request.CloneVT()
	request.ReplicaCount = cmp.Or(
		request.ReplicaCount, peerpb.ReadSettings(source.ControlBackup()).ReplicaCount, control.MinReplicaCount)
	return request
}

// newRestoredPlan requires cells to be staged.
func newRestoredPlan(
	request *cellindexv1.InitializeRegionRequest, nodes []initialNode,
	routingMap, sourceMap *routing.Map, cells []restoredCell, restore *peerpb.InitialRestore,
) (*regionPlan, error) {
	effectsByCell, unfinishedRestores, err := newRestoredEffects(sourceMap, cells, restore)
	if err != nil {
		return nil, err
	}
	effectsByCell[routing.ControlCell], err = control.RestoredEffects(
		routingMap, sourceMap, int(request.ReplicaCount), restore.Retention)
	if err != nil {
		return nil, err
	}
	plan := newRegionPlan(routingMap, effectsByCell, listReports(nodes))
	plan.restore, restore.UnfinishedRestores = restore, unfinishedRestores
	for _, restored := range cells {
		for _, order := range plan.replicasByNode[restored.Nodes[0]] {
			if order.Cell.CellId == uint32(restored.ID) {
				order.StagedStore = restored.Point
			}
		}
	}
	return plan, nil
}

func findRestorePoints(ctx context.Context, stored *backup.Region) (*routing.Map, []restoredCell, error) {
	sourceMap, err := stored.ReadNewestMap(ctx)
	if err != nil {
		return nil, nil, err
	}
	ends, err := stored.FindEnds(ctx, sourceMap)
	listed, cells := sourceMap.DataCells(), make([]restoredCell, len(ends))
	for i, end := range ends {
		cells[i].Cell = listed[i]
		err = errors.Join(err, cells[i].setEnd(end))
	}
	return sourceMap, cells, err
}

func listEnds(cells []restoredCell) (ends []backup.End) {
	for _, restored := range cells {
		ends = append(ends, restored.End)
	}
	return ends
}

func newRestoredMap(
	request *cellindexv1.InitializeRegionRequest, nodes []*peerpb.NodeReport, source *routing.Map, cells []restoredCell,
) (*routing.Map, error) {
	// The region ID covers the points, so a repeated call cannot give one cell replicas of two states.
	request = request.CloneVT()
	request.CellCount, request.ShardsPerAccount = uint32(len(cells)), uint32(source.Hasher().ShardsPerAccount())
	for _, restored := range cells {
		request.BackupUrl += fmt.Sprintln(restored.Point.GetSnapshot(), restored.Point.GetLastIndex())
	}
	placed, err := newRoutingMap(request, nodes)
	if err != nil {
		return nil, err
	}
	config := routing.MapConfig{
		RegionID: placed.RegionID(), Version: placed.Version(), Hasher: source.Hasher(), Nodes: placed.Nodes(),
	}
	config.Cells = placed.Cells()
	for i, listed := range source.Cells() {
		config.Cells[i].ID = listed.ID
	}
	for route := range source.Routes() {
		config.Routes = append(config.Routes, routing.Route{Span: route.Span, Cell: route.Cell, Epoch: route.Epoch})
	}
	return routing.NewMap(config)
}

func recoverOwnership(source *routing.Map, cells []restoredCell) ([]ownership.Recovery, error) {
	var states []ownership.ReplicaState
	var lostCells []routing.CellID
	for _, restored := range cells {
		if restored.isLost() || restored.lacksSpan {
			lostCells = append(lostCells, restored.ID)
		}
		incarnation := ownership.Incarnation(restored.Point.GetIncarnation())
		state, err := cell.ParseReplicaState(restored.state, incarnation)
		if err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	return ownership.RecoverAll(states, slices.Collect(source.Routes()), lostCells...)
}

// newRestoredEffects ends the moves of cells, and gives them the settings of initial.
func newRestoredEffects(
	source *routing.Map, cells []restoredCell, initial *peerpb.InitialRestore,
) (_ map[routing.CellID]kv.Batch, unfinishedRestores []*cellindexv1.RestoreBucketRequest, _ error) {
	recoveries, err := recoverOwnership(source, cells)
	if err != nil {
		return nil, nil, fmt.Errorf("the backup is incomplete: %w", err)
	}
	effectsByCell := map[routing.CellID]kv.Batch{}
	for i, restored := range cells {
		effects, err := cell.RecoveryEffects(recoveries[i])
		if err := errors.Join(err, cell.WriteRetention(&effects, initial.Retention)); err != nil {
			return nil, nil, err
		}
		cell.DeleteBackupRecords(&effects)
		for _, restore := range restored.unfinishedRestores {
			if key := source.Hasher().Key(restore.Account, restore.Bucket); recoveries[i].State.FindOwned(key) != nil {
				index.MarkRestoreInherited(&effects, key, restore.Time.AsTime())
				unfinishedRestores = append(unfinishedRestores, restore)
			}
		}
		effectsByCell[restored.ID] = slices.Concat(restored.state, effects)
	}
	return effectsByCell, unfinishedRestores, nil
}
