package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// stagingError is the failure of a node to stage the cell at cellIndex.
type stagingError struct {
	error
	cellIndex int
}

// stageRegion places cells and has their nodes stage them. If that meets damage, it moves the
// point of the cell to the last state that avoids it.
func stageRegion(
	ctx context.Context,
	request *cellindexv1.InitializeRegionRequest,
	stored *backup.Region,
	nodes []initialNode,
	sourceMap *routing.Map,
	cells []restoredCell,
) (*routing.Map, error) {
	for stagingCount := 0; stagingCount < maxStagingCount; {
		routingMap, err := placeRestoredCells(request, nodes, sourceMap, cells)
		if err != nil {
			return nil, err
		}
		err = stageCells(ctx, nodes, cells)
		if err == nil {
			if needsStaging, err := coverMissingSpans(ctx, stored, sourceMap, cells); !needsStaging {
				return routingMap, err
			}
			stagingCount++
			continue
		}
		failure, hasFailed := errors.AsType[stagingError](err)
		if !hasFailed {
			return routingMap, err
		}
		failed := &cells[failure.cellIndex]
		end, hasChanged := stored.AvoidDamage(ctx, failed.ID, failed.Point)
		if !hasChanged {
			return nil, err
		}
		if end.Loss == nil && end.Point.LastIndex == failed.Point.LastIndex {
			end.Loss = failed.Loss // Only the comparison with the other cells shows an early end.
		}
		if err := failed.setEnd(end); err != nil {
			return nil, err
		}
	}
	return nil, errors.New("the source region moves spans faster than they are restored; pause its moves and repeat")
}

// placeRestoredCells sets the nodes of cells, and returns the map of the new region.
func placeRestoredCells(
	request *cellindexv1.InitializeRegionRequest, nodes []initialNode, sourceMap *routing.Map, cells []restoredCell,
) (*routing.Map, error) {
	routingMap, err := newRestoredMap(request, listReports(nodes), sourceMap, cells)
	if err != nil {
		return nil, err
	}
	for i := range cells {
		cells[i].Cell, _ = routingMap.Cell(cells[i].ID)
	}
	return routingMap, nil
}

func stageCells(ctx context.Context, nodes []initialNode, cells []restoredCell) error {
	stage := func(ctx context.Context, _ int, node initialNode) error { return stageStores(ctx, node, cells) }
	return concurrent.ForEach(ctx, maxConcurrentNodes, nodes, stage)
}

// stageStores sets the state of the cells of which node is the first.
func stageStores(ctx context.Context, node initialNode, cells []restoredCell) error {
	for i := range cells {
		restored := &cells[i]
		if restored.Point == nil || !slices.Contains(restored.Nodes, node.report.Name) {
			continue
		}
		staged, err := peerpb.NewCellBackupServiceClient(node.connection).StageRestore(ctx, restored.Point)
		if err != nil {
			err = fmt.Errorf("restore %v on %s: %s", restored.ID, node.report.Name, status.Convert(err).Message())
			return stagingError{err, i}
		}
		requiredVersion, err := cell.ParseProtocolVersion(staged.State)
		if err != nil {
			return stagingError{err, i}
		}
		if node.report.ProtocolVersion < requiredVersion {
			return fmt.Errorf("upgrade %s: it has protocol version %d, and the backup of %v needs %d",
				node.report.Name, node.report.ProtocolVersion, restored.ID, requiredVersion)
		}
		if restored.Nodes[0] == node.report.Name {
			restored.state, restored.unfinishedRestores = staged.State, staged.UnfinishedRestores
		}
	}
	return nil
}

// checkLosses is backup.CheckLosses for the region and its cells.
func checkLosses(
	ctx context.Context, request *cellindexv1.InitializeRegionRequest, stored *backup.Region, cells []restoredCell,
) (unaccepted []string, _ error) {
	losses, err := stored.ListLosses(ctx, listEnds(cells))
	if err != nil {
		return nil, err
	}
	return backup.CheckLosses(request.AcceptedLosses, losses...)
}
