package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// The backup of a running region advances between two calls, and all replicas of a cell must start from
// one state. The first data node therefore stores what the first call has chosen.

func (r *regionRestore) encodeRecord() (*peerpb.InitialRestore, error) {
	retention, err := newRestoredRetention(r.request.BackupUrl, r.sourceMap, r.cells)
	record := &peerpb.InitialRestore{SourceMap: r.sourceMap.Proto(), Retention: retention}
	for _, restored := range r.cells {
		encoded := restored.Encode()
		encoded.Id, encoded.LacksSpan = uint32(restored.ID), restored.lacksSpan
		record.Cells = append(record.Cells, encoded)
	}
	return record, err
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

// stageRecordedEnds replaces the latest ends by those of the call that has stored record.
func (r *regionRestore) stageRecordedEnds(ctx context.Context, record *peerpb.InitialRestore) (err error) {
	if r.sourceMap, err = routing.ParseMap(record.SourceMap); err != nil {
		return err
	}
	latest := r.cells
	if r.cells, err = parseRestoredCells(record, latest); err != nil {
		return err
	}
	if err := cmp.Or(r.placeCells(), r.checkConfirmation(ctx)); err != nil {
		return err
	}
	isUnchanged := slices.EqualFunc(r.cells, latest, func(a, b restoredCell) bool { return a.Point.EqualVT(b.Point) })
	if !isUnchanged {
		err = backup.CheckSources(ctx, backup.ListSources(record.Retention), "").CheckAccepted(r.request)
	}
	if err == nil {
		err = r.stageCells(ctx)
	}
	if err != nil {
		return fmt.Errorf("resume an interrupted init: %w. To restore the backup's current end instead, "+
			"empty the data directories", err)
	}
	return nil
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
