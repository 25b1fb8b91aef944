package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/locationcheck"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control"
	"github.com/vokara/cellindex/internal/control/recovery"
)

// restoredCell is a data cell of a backup.
type restoredCell struct {
	routing.Cell
	backup.End
	// state reproduces cell.OwnershipKeyspaces as of Point.
	state kv.Batch
	// unfinishedRestores includes those in copies of spans that the cell does not own.
	unfinishedRestores []*cellindexv1.RestoreBucketRequest
	// partitions are those of split buckets that the cell owns.
	partitions []*peerpb.StagedPartition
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

// regionRestore is the state of one call that restores a region.
type regionRestore struct {
	request   *cellindexv1.InitializeRegionRequest
	nodes     []initialNode
	stored    *backup.Region
	sourceMap *routing.Map
	// cells has an element for each of sourceMap.DataCells.
	cells []restoredCell
	// routingMap is that of the new region, once placeCells has run.
	routingMap *routing.Map
}

// planRestoredRegion has the nodes stage the end of each cell's backup, and returns a region
// that starts from those stores. It keeps the cells and the hash seed, and has a new ID.
func planRestoredRegion(
	ctx context.Context, request *cellindexv1.InitializeRegionRequest, nodes []initialNode,
) (_ *regionPlan, err error) {
	for _, node := range nodes {
		if actual := node.report.ProtocolVersion; actual < peerpb.CurrentProtocol {
			return nil, fmt.Errorf("%s has protocol version %d, expected %d: restart it with this release",
				node.report.Name, actual, peerpb.CurrentProtocol)
		}
	}
	r := &regionRestore{request: request.CloneVT(), nodes: nodes}
	if r.stored, err = backup.FindRegion(ctx, request.BackupUrl, request.BackupRegionId); err != nil {
		return nil, err
	}
	defer r.stored.Close()
	if err := r.findEnds(ctx); err != nil {
		return nil, err
	}
	record := findInterruptedRestore(nodes, r.sourceMap.RegionID())
	if record == nil {
		record, err = r.stageLatestEnds(ctx)
	} else {
		err = r.stageRecordedEnds(ctx, record)
	}
	if err != nil {
		return nil, err
	}
	if record.UnacceptedLosses, err = r.checkLosses(ctx); err != nil {
		return nil, err
	}
	if err := r.checkLocations(ctx, record); err != nil {
		return nil, err
	}
	return r.newPlan(record)
}

func (r *regionRestore) findEnds(ctx context.Context) (err error) {
	if r.sourceMap, err = r.stored.ReadNewestMap(ctx); err != nil {
		return err
	}
	ends, err := r.stored.FindEnds(ctx, r.sourceMap)
	listed := r.sourceMap.DataCells()
	r.cells = make([]restoredCell, len(ends))
	for i, end := range ends {
		r.cells[i].Cell = listed[i]
		err = errors.Join(err, r.cells[i].setEnd(end))
	}
	return err
}

func listEnds(cells []restoredCell) (ends []backup.End) {
	for _, restored := range cells {
		ends = append(ends, restored.End)
	}
	return ends
}

// checkLosses is backup.CheckLosses for the region and its cells.
func (r *regionRestore) checkLosses(ctx context.Context) (unaccepted []string, _ error) {
	losses, err := r.stored.ListLosses(ctx, listEnds(r.cells))
	if err != nil {
		return nil, err
	}
	return backup.CheckLosses(r.request.AcceptedLosses, losses...)
}

// checkConfirmation refuses before the long staging, which can still find further losses and releases.
func (r *regionRestore) checkConfirmation(ctx context.Context) error {
	plan := fmt.Errorf("the %d cells of region %s would lose the writes after %s, and only that region knows which "+
		"garbage it has released. Check that this is the last backup that it has written, that the store has not "+
		"returned to an earlier state, and that it frees nothing more",
		len(r.cells), r.sourceMap.RegionID(), backup.FindCopyTime(listEnds(r.cells)).AsTime().Format(time.RFC3339))
	_, lossErr := r.checkLosses(ctx)
	return errors.Join(locationcheck.NewUnverified(plan).CheckRecoveryAccepted(r.request), lossErr)
}

// checkLocations needs the staged cells.
func (r *regionRestore) checkLocations(ctx context.Context, record *peerpb.InitialRestore) error {
	cells := make([]backup.RestoredCell, len(r.cells))
	for i, restored := range r.cells {
		cells[i] = backup.RestoredCell{End: restored.End, State: restored.state}
	}
	verdict, err := r.stored.CheckLocations(ctx, cells, record.Retention.EarlierSources)
	return cmp.Or(err, verdict.CheckAccepted(r.request))
}

func (r *regionRestore) getReplicaCount() uint32 {
	sourceCount := peerpb.ReadSettings(r.sourceMap.ControlBackup()).ReplicaCount
	return cmp.Or(r.request.ReplicaCount, sourceCount, control.MinReplicaCount)
}

// placeCells sets routingMap and the nodes of the cells.
func (r *regionRestore) placeCells() error {
	request, source := r.request.CloneVT(), r.sourceMap
	request.CellCount, request.ReplicaCount = uint32(len(r.cells)), r.getReplicaCount()
	request.ShardsPerAccount = uint32(source.Hasher().ShardsPerAccount())
	// The region ID covers the points, so a repeated call cannot give one cell replicas of two states.
	for _, restored := range r.cells {
		request.BackupUrl += fmt.Sprintln(restored.Point.GetSnapshot(), restored.Point.GetLastIndex())
		for _, earlier := range restored.GetStagedPoint().GetEarlierCopies() {
			request.BackupUrl += fmt.Sprintln(earlier.Point.Snapshot, earlier.Point.LastIndex)
		}
	}
	placed, err := newRoutingMap(request, listReports(r.nodes))
	if err != nil {
		return err
	}
	config := routing.MapConfig{
		RegionID: placed.RegionID(), Version: placed.Version(), Hasher: source.Hasher(), Nodes: placed.Nodes(),
		Cells: placed.Cells(),
	}
	for i, listed := range source.Cells() {
		config.Cells[i].ID = listed.ID
	}
	for route := range source.Routes() {
		config.Routes = append(config.Routes, routing.Route{Span: route.Span, Cell: route.Cell, Epoch: route.Epoch})
	}
	if r.routingMap, err = routing.NewMap(config); err != nil {
		return err
	}
	for i := range r.cells {
		r.cells[i].Cell, _ = r.routingMap.Cell(r.cells[i].ID)
	}
	return nil
}

// parseStates returns an element for each of r.cells.
func (r *regionRestore) parseStates() (states []ownership.ReplicaState, _ error) {
	for _, restored := range r.cells {
		state, err := cell.ParseReplicaState(restored.state, ownership.Incarnation(restored.Point.GetIncarnation()))
		if err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	return states, nil
}

func (r *regionRestore) recoverOwnership() ([]ownership.Recovery, error) {
	states, err := r.parseStates()
	if err != nil {
		return nil, err
	}
	var lostCells []routing.CellID
	for _, restored := range r.cells {
		if restored.isLost() || restored.lacksSpan {
			lostCells = append(lostCells, restored.ID)
		}
	}
	return ownership.RecoverAll(states, slices.Collect(r.sourceMap.Routes()), lostCells...)
}

// newPlan ends the moves of the staged cells, and gives them the settings of record.
func (r *regionRestore) newPlan(record *peerpb.InitialRestore) (*regionPlan, error) {
	recoveries, err := r.recoverOwnership()
	if err != nil {
		return nil, fmt.Errorf("the backup is incomplete: %w", err)
	}
	effectsByCell := map[routing.CellID]kv.Batch{}
	record.UnfinishedRestores = nil
	for i, restored := range r.cells {
		initial := recovery.InitialState{
			SourceEffects: restored.state, Ownership: recoveries[i], Retention: record.Retention,
			AcceptsFreedLocations: r.request.AcceptFreedLocations,
			Verdict:               locationcheck.NewRegionVerdict(r.routingMap.RegionID()),
		}
		effects, err := initial.Encode()
		if err != nil {
			return nil, err
		}
		cell.DeleteBackupRecords(&effects)
		for _, restore := range restored.unfinishedRestores {
			key := r.sourceMap.Hasher().Key(restore.Account, restore.Bucket)
			if recoveries[i].State.FindOwned(key.Start()) != nil {
				index.MarkRestoreInherited(&effects, key, restore.Time.AsTime())
				record.UnfinishedRestores = append(record.UnfinishedRestores, restore)
			}
		}
		effectsByCell[restored.ID] = effects
	}
	effectsByCell[routing.ControlCell], err = control.RestoredEffects(
		r.routingMap, r.sourceMap, int(r.getReplicaCount()), record.Retention)
	plan := newRegionPlan(r.routingMap, effectsByCell, listReports(r.nodes))
	plan.restore = record
	for _, restored := range r.cells {
		for _, order := range plan.replicasByNode[restored.Nodes[0]] {
			if order.Cell.CellId == uint32(restored.ID) {
				order.StagedStore = restored.GetStagedPoint()
			}
		}
	}
	return plan, err
}
