package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/balancer"
	"github.com/vokara/cellindex/internal/control/status"
)

// A region has at most one dedicated cell per cellsPerDedicatedCell cells, and at least one.
const cellsPerDedicatedCell = 8

// startDedicatedCell adds a cell for a bucket of source, on the nodes with the most
// headroom. As an operation, it can be listed, paused and canceled.
func (r *resizer) startDedicatedCell(ctx context.Context, source *status.CellView, bucket balancer.Bucket) error {
	limit := max(1, len(r.listDataCells())/cellsPerDedicatedCell)
	if countDedicatedCells(r.routingMap)+len(r.state.PendingCells) >= limit {
		return fmt.Errorf("the region has its limit of %d dedicated cells", limit)
	}
	layout := r.newPlanner().dataLayout
	if err := layout.CheckCapacity(1); err != nil {
		return err
	}
	recordShare := min(1, bucket.Usage[balancer.Records]/float64(max(1, source.Leader.Cell.Contents.RecordCount)))
	sizeBytes, id := int64(recordShare*float64(source.Status.DiskBytes)), routing.CellID(r.state.NextCellId)
	nodes, err := layout.PlaceBusyCell(id, sizeBytes, estimatePartitionWork(source, bucket.Start).Total())
	if err != nil {
		return err
	}
	if len(union(nodes, source.Status.Voters)) == len(nodes) {
		return fmt.Errorf("a new cell would have the nodes of %s", source.ID)
	}
	if r.sumCores(nodes) < r.sumCores(source.Status.Voters) {
		return fmt.Errorf("a new cell would have fewer cores than %s", source.ID)
	}
	operation := &cellindexv1.Operation{
		Id:        "hot-bucket-" + strings.ToLower(rand.Text()[:10]),
		Kind:      cellindexv1.Operation_ADD_CELLS,
		State:     cellindexv1.Operation_RUNNING,
		StartTime: timestamppb.Now(),
		Account:   bucket.Account,
		Bucket:    bucket.Name,
		Boundary:  bucket.Start.ObjectKey,
	}
	return r.commitCellAddition(ctx, operation, &cellindexv1.RoutingCell{Id: uint32(id), Nodes: nodes})
}

func (r *resizer) sumCores(nodes []string) (coreCount float64) {
	for _, node := range nodes {
		coreCount += r.costs.GetCoreCount(node)
	}
	return coreCount
}

// estimateDedicatedWork returns, by name, the work that each new cell of a hot bucket will have.
func (r *region) estimateDedicatedWork() map[string]float64 {
	workByCell := map[string]float64{}
	for _, operation := range r.state.Operations {
		if changesCells(operation) && operation.Bucket != "" {
			partition := r.routingMap.FindPartition(r.getBoundary(operation))
			work := estimatePartitionWork(r.findCell(partition.Cell), partition.Span.Start())
			workByCell[operation.Cells[0]] = work.Total()
		}
	}
	return workByCell
}

// countDedicatedCells counts the cells that own no more than single buckets.
func countDedicatedCells(routingMap *routing.Map) int {
	ownsWideSpan := map[routing.CellID]bool{}
	for route := range routingMap.Routes() {
		if route.Span.First != route.Span.Last {
			ownsWideSpan[route.Cell] = true
		}
	}
	return len(routingMap.DataCells()) - len(ownsWideSpan)
}

// fillDedicatedCell makes one attempt to move the bucket of operation to cell id. A
// failure cancels the operation.
func (r *resizer) fillDedicatedCell(ctx context.Context, operation *cellindexv1.Operation, id routing.CellID) error {
	partition := r.routingMap.FindPartition(r.getBoundary(operation))
	index := slices.IndexFunc(r.state.Moves, func(move *cellindexv1.Move) bool { return move.Reason == operation.Id })
	finalState, doneCount := cellindexv1.Operation_CANCELED, uint32(0)
	switch {
	case partition.Cell == id:
		finalState, doneCount = cellindexv1.Operation_SUCCEEDED, 1
	case index >= 0 && !isMoveRunning(r.state.Moves[index]):
	case !r.canMoveSpans(r.findCell(id)) || !isHealthy(r.findCell(id)) || r.mover.countFreeMoveSlots() <= 0:
		return nil
	default:
		err := r.mover.startMove(ctx, &cellindexv1.Move{
			Span:           partition.Span.Proto(),
			Account:        operation.Account,
			Bucket:         operation.Bucket,
			Destination:    id.String(),
			BytesPerSecond: balancerBytesPerSecond,
			Reason:         operation.Id,
			RelievesLoad:   r.hasSaturatedLeader(partition.Cell),
		})
		if err == nil || errors.Is(err, errNotLeading) {
			return err
		}
		r.Logger.Warn("failed to move a hot bucket to its cell", "operation", operation.Id, "error", err)
	}
	return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		finished := findOperation(state.Operations, operation.Id)
		finished.State, finished.DoneCount = finalState, doneCount
	})
}

func isHealthy(cell *status.CellView) bool {
	return cell.Status.Health == cellindexv1.Health_HEALTH_HEALTHY
}
