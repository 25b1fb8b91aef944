package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// stagingError is the failure of a node to stage the cell at cellIndex.
type stagingError struct {
	error
	cellIndex int
}

// maxStagingCount bounds the repetitions for a running source whose spans keep moving.
const maxStagingCount = 8

// stageLatestEnds places the cells and has their nodes stage them. It returns the record of the chosen ends.
func (r *regionRestore) stageLatestEnds(ctx context.Context) (*peerpb.InitialRestore, error) {
	if err := r.checkConfirmation(ctx); err != nil {
		return nil, err
	}
	for range maxStagingCount {
		if err := r.stageIntactEnds(ctx); err != nil {
			return nil, err
		}
		switch needsStaging, err := r.coverMissingSpans(ctx); {
		case err != nil:
			return nil, err
		case !needsStaging:
			if err := r.addEarlierCopies(ctx); err != nil {
				return nil, err
			}
			return r.encodeRecord()
		}
	}
	return nil, errors.New("the source region moves spans faster than they are restored; pause its moves and repeat")
}

// stageIntactEnds moves the end of each cell whose staging meets damage to the last state that avoids it.
func (r *regionRestore) stageIntactEnds(ctx context.Context) error {
	for {
		if err := r.placeCells(); err != nil {
			return err
		}
		err := r.stageCells(ctx)
		failure, hasFailed := errors.AsType[stagingError](err)
		if !hasFailed {
			return err
		}
		failed := &r.cells[failure.cellIndex]
		end, hasChanged := r.stored.AvoidDamage(ctx, failed.ID, failed.Point)
		if !hasChanged {
			return err
		}
		if end.Loss == nil && end.Point.LastIndex == failed.Point.LastIndex {
			end.Loss = failed.Loss // Only the comparison with the other cells shows an early end.
		}
		if err := failed.setEnd(end); err != nil {
			return err
		}
	}
}

func (r *regionRestore) stageCells(ctx context.Context) error {
	stage := func(ctx context.Context, _ int, node initialNode) error { return stageStores(ctx, node, r.cells) }
	if err := concurrent.ForEach(ctx, maxConcurrentNodes, r.nodes, stage); err != nil {
		return err
	}
	return r.addSplitBucketRestores()
}

// stageStores sets the state of the cells of which node is the first.
func stageStores(ctx context.Context, node initialNode, cells []restoredCell) error {
	for i := range cells {
		restored := &cells[i]
		point := restored.GetStagedPoint()
		if point == nil || !slices.Contains(restored.Nodes, node.report.Name) {
			continue
		}
		staged, err := peerpb.NewCellBackupServiceClient(node.connection).StageRestore(ctx, point)
		if err != nil {
			err = fmt.Errorf("restore %v on %s: %s", restored.ID, node.report.Name, status.Convert(err).Message())
			return stagingError{err, i}
		}
		if restored.Nodes[0] == node.report.Name {
			restored.state, restored.unfinishedRestores = staged.State, staged.UnfinishedRestores
			restored.partitions = staged.Partitions
		}
	}
	return nil
}
