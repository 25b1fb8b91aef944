package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// The backup of a running region advances between two calls, and all replicas of a cell must start from
// one state. The first data node therefore stores what the first call has chosen.

func encodeRestore(
	source *routing.Map, cells []restoredCell, retention *cellindexv1.RetentionSettings, unacceptedLosses []string,
) *peerpb.InitialRestore {
	restore := &peerpb.InitialRestore{
		SourceMap: source.Proto(), Retention: retention, UnacceptedLosses: unacceptedLosses,
	}
	for _, restored := range cells {
		encoded := restored.Encode()
		encoded.Id, encoded.LacksSpan = uint32(restored.ID), restored.lacksSpan
		restore.Cells = append(restore.Cells, encoded)
	}
	return restore
}

// findInterruptedRestore returns nil unless an earlier call has begun to restore the region with sourceID.
func findInterruptedRestore(nodes []initialNode, sourceID string) *peerpb.InitialRestore {
	for _, node := range nodes {
		if restore := node.report.InitialPlacement.GetRestore(); restore.GetSourceMap().GetRegionId() == sourceID {
			return restore
		}
	}
	return nil
}

// resumeRestore returns the plan of the call that has stored restore, if it still passes the checks of a first call.
// latest are the current ends of the backup.
func resumeRestore(
	ctx context.Context, request *cellindexv1.InitializeRegionRequest, stored *backup.Region, nodes []initialNode,
	restore *peerpb.InitialRestore, latest []restoredCell,
) (*regionPlan, error) {
	sourceMap, err := routing.ParseMap(restore.SourceMap)
	if err != nil {
		return nil, err
	}
	cells, err := parseRestoredCells(restore, latest)
	if err != nil {
		return nil, err
	}
	request = addReplicaCount(request, sourceMap)
	routingMap, err := placeRestoredCells(request, nodes, sourceMap, cells)
	if err != nil {
		return nil, err
	}
	if restore.UnacceptedLosses, err = checkLosses(ctx, request, stored, cells); err != nil {
		return nil, err
	}
	hasAdvanced := !slices.EqualFunc(cells, latest, func(a, b restoredCell) bool { return a.Point.EqualVT(b.Point) })
	var risk error
	if hasAdvanced {
		risk = backup.CheckSources(ctx, backup.ListSources(restore.Retention), "")
	}
	if err = risk; risk == nil || request.AcceptFreedLocations {
		err = stageCells(ctx, nodes, cells)
	}
	if err != nil {
		return nil, fmt.Errorf("resume an interrupted init: %w. To restore the backup's current end instead, "+
			"empty the data directories", err)
	}
	risk = cmp.Or(risk, checkNoFreedLocations(ctx, stored, cells, restore.Retention))
	if risk != nil && !request.AcceptFreedLocations {
		return nil, risk
	}
	return newRestoredPlan(request, nodes, routingMap, sourceMap, cells, restore)
}

func parseRestoredCells(restore *peerpb.InitialRestore, latest []restoredCell) ([]restoredCell, error) {
	latestByCell := map[routing.CellID]backup.End{}
	for _, current := range latest {
		latestByCell[current.ID] = current.End
	}
	cells := make([]restoredCell, len(restore.Cells))
	for i, stored := range restore.Cells {
		cells[i].ID, cells[i].lacksSpan = routing.CellID(stored.Id), stored.LacksSpan
		if err := cells[i].setEnd(backup.ParseEnd(stored, latestByCell[cells[i].ID])); err != nil {
			return nil, err
		}
	}
	return cells, nil
}
