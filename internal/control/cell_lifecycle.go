package control

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// maxCreationsPerRound keeps a large addition from delaying repairs and commands.
const maxCreationsPerRound = 16

// createPendingCells creates the replicas of new cells, and then adds the cells to the map.
func (r *resizer) createPendingCells(ctx context.Context) error {
	if len(r.state.PendingCells) == 0 || r.isPaused() {
		r.failedDiskNodes = nil
		return nil
	}
	acceptingNodes := subtract(r.listAcceptingDataNodes(), r.failedDiskNodes)
	isPlaceable := func(pending *cellindexv1.RoutingCell) bool {
		return len(subtract(pending.Nodes, acceptingNodes)) == 0 && r.canCreate(pending)
	}
	// The map carries NextCellId, and an ID is used only once no recovered control cell can reuse it.
	if r.mapQuorumErr != nil {
		r.blockReasons[routing.CellID(r.state.PendingCells[0].Id).String()] = []string{r.mapQuorumErr.Error()}
		return nil
	}
	storedNextID := r.state.NextCellId
	if err := r.replanPendingCells(ctx, isPlaceable); err != nil || r.state.NextCellId != storedNextID {
		return err
	}
	var created []routing.Cell
	for _, pending := range r.state.PendingCells[:min(len(r.state.PendingCells), maxCreationsPerRound)] {
		planned := routing.Cell{ID: routing.CellID(pending.Id), Nodes: pending.Nodes}
		if !isPlaceable(pending) {
			// No other nodes can take the cell, so it waits for a disk that works again.
			r.failedDiskNodes = r.findFailedDisks(ctx, r.failedDiskNodes)
			break
		}
		if err := r.createDataCell(ctx, planned); err != nil {
			r.blockReasons[planned.ID.String()] = []string{err.Error()}
			r.failedCreation = creationAttempt{planned.ID, r.listBootIDs(planned.Nodes)}
			r.failedDiskNodes = union(r.failedDiskNodes, r.findFailedDisks(ctx, planned.Nodes))
			break
		}
		created = append(created, planned)
	}
	return r.updateState(ctx, func(state *peerpb.ControlState, change *routing.Change) {
		state.PendingCells, change.SetCells = state.PendingCells[len(created):], created
	})
}

// creationAttempt names the processes that were ordered to create the replicas of a cell.
type creationAttempt struct {
	cell    routing.CellID
	bootIDs []uint64
}

func (r *region) listBootIDs(nodes []string) (bootIDs []uint64) {
	for _, node := range nodes {
		bootIDs = append(bootIDs, r.reports[node].GetProcess().GetBootId())
	}
	return bootIDs
}

// canCreate is false if only some nodes of pending have a replica. Any other can have lost one that has voted, so
// it must not receive the same replica ID. The processes of a failed attempt would remember such a replica.
func (r *resizer) canCreate(pending *cellindexv1.RoutingCell) bool {
	hasReplica := func(node string) bool {
		return slices.ContainsFunc(r.reports[node].GetReplicas(),
			func(hosted *peerpb.ReplicaReport) bool { return hosted.CellId == pending.Id })
	}
	lacksReplica := func(node string) bool { return !hasReplica(node) }
	isRepetition := r.failedCreation.cell == routing.CellID(pending.Id) &&
		slices.Equal(r.failedCreation.bootIDs, r.listBootIDs(pending.Nodes))
	return isRepetition || !slices.ContainsFunc(pending.Nodes, hasReplica) ||
		!slices.ContainsFunc(pending.Nodes, lacksReplica)
}

// replanPendingCells chooses other nodes for the cells that are not placeable any
// more, so the guard need not know pending cells. Each gets a new ID, because some
// of its replicas may exist already; deleteRemovedCells deletes those.
func (r *resizer) replanPendingCells(ctx context.Context, isPlaceable func(*cellindexv1.RoutingCell) bool) error {
	layout := r.newPlanner(r.failedDiskNodes...).dataLayout
	return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		for _, pending := range state.PendingCells {
			if isPlaceable(pending) {
				continue
			}
			oldName, newID := routing.CellID(pending.Id).String(), routing.CellID(state.NextCellId)
			nodes, err := layout.PlaceCell(newID, 0)
			if err != nil {
				r.blockReasons[oldName] = []string{explainFailedDisks(err, r.failedDiskNodes).Error()}
				return
			}
			for _, operation := range state.Operations {
				if index := slices.Index(operation.Cells, oldName); index >= 0 {
					operation.Cells[index] = newID.String()
				}
			}
			pending.Id, pending.Nodes = uint32(newID), nodes
			state.NextCellId++
		}
	})
}

func (r *resizer) createDataCell(ctx context.Context, planned routing.Cell) error {
	effects, err := r.newCellEffects(planned.ID)
	if err != nil {
		return err
	}
	return r.createReplicas(ctx, planned, 1, effects)
}

// removeUnusedCells takes the cells of a canceled addition that received no span out of the map.
func (r *resizer) removeUnusedCells(ctx context.Context) error {
	isUnused := map[routing.CellID]bool{}
	for _, operation := range r.state.Operations {
		if operation.Kind != cellindexv1.Operation_ADD_CELLS || operation.State != cellindexv1.Operation_CANCELED {
			continue
		}
		for _, name := range operation.Cells {
			id, _ := routing.ParseCellID(name)
			if _, isInMap := r.routingMap.Cell(id); isInMap && r.canMoveSpans(r.findCell(id)) {
				isUnused[id] = true
			}
		}
	}
	if len(isUnused) == 0 || slices.ContainsFunc(r.state.Operations, changesCells) {
		return nil
	}
	for route := range r.routingMap.Routes() {
		delete(isUnused, route.Cell)
	}
	return r.updateState(ctx, func(_ *peerpb.ControlState, change *routing.Change) {
		change.RemovedCells = slices.Sorted(maps.Keys(isUnused))
	})
}

// deleteRemovedCells asks nodes to delete their replicas of cells that have left
// the map. A node deletes only a replica that owns nothing. It is asked only once it and
// a quorum hold that map, or a recovered control cell could list a cell that has no replicas.
func (r *resizer) deleteRemovedCells(ctx context.Context) error {
	if r.mapQuorumErr != nil {
		return nil //nolint:nilerr // The deletions wait for a later round.
	}
	requests := map[string]*peerpb.DeleteCellRequest{}
	for name, report := range r.reports {
		if routing.ParseVersion(report.RoutingMapVersion).Compare(r.routingMap.Version()) < 0 {
			continue
		}
		for _, hosted := range report.Replicas {
			_, isInMap := r.routingMap.Cell(routing.CellID(hosted.CellId))
			isPending := func(pending *cellindexv1.RoutingCell) bool { return pending.Id == hosted.CellId }
			if !isInMap && !slices.ContainsFunc(r.state.PendingCells, isPending) {
				requests[name] = &peerpb.DeleteCellRequest{RegionId: r.routingMap.RegionID(), CellId: hosted.CellId}
			}
		}
	}
	nodes := slices.DeleteFunc(r.routingMap.Nodes(), func(node routing.Node) bool { return requests[node.Name] == nil })
	peer.CallAll(ctx, r.Pool, nodes, orderTimeout,
		func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (*peerpb.DeleteCellResponse, error) {
			return peerpb.NewNodeServiceClient(connection).DeleteCell(ctx, requests[node.Name])
		},
	)
	return nil
}
