package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// maxCreationsPerRound keeps a large addition from delaying repairs and commands.
const maxCreationsPerRound = 16

// createPendingCells creates the replicas of new cells, and then adds the cells to the map.
func createPendingCells(ctx context.Context, l *leader) error {
	if len(l.state.PendingCells) == 0 {
		return nil
	}
	var acceptingNodes []string
	for _, node := range l.describeNodes(isDataNode) {
		if node.Accepting {
			acceptingNodes = append(acceptingNodes, node.Name)
		}
	}
	isPlaceable := func(pending *cellindexv1.RoutingCell) bool { return len(subtract(pending.Nodes, acceptingNodes)) == 0 }
	if err := l.replanPendingCells(ctx, isPlaceable); err != nil {
		return err
	}
	var created []routing.Cell
	for _, pending := range l.state.PendingCells[:min(len(l.state.PendingCells), maxCreationsPerRound)] {
		planned := routing.Cell{ID: routing.CellID(pending.Id), Nodes: pending.Nodes}
		if !isPlaceable(pending) {
			break
		}
		if err := l.createDataCell(ctx, planned); err != nil {
			l.obstacles[planned.ID.String()] = []string{err.Error()}
			break
		}
		created = append(created, planned)
	}
	return l.update(ctx, func(state *peerpb.ControlState, change *routing.Change) {
		state.PendingCells, change.SetCells = state.PendingCells[len(created):], created
	})
}

// replanPendingCells chooses other nodes for the cells that are not placeable any
// more, so the guard need not know pending cells. Each gets a new ID, because some
// of its replicas may exist already; deleteRemovedCells deletes those.
func (l *leader) replanPendingCells(ctx context.Context, isPlaceable func(*cellindexv1.RoutingCell) bool) error {
	layout := l.newPlanner().dataLayout
	return l.update(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		names := state.Operations[slices.IndexFunc(state.Operations, changesCells)].Cells
		for _, pending := range state.PendingCells {
			if isPlaceable(pending) {
				continue
			}
			oldName, newID := routing.CellID(pending.Id).String(), routing.CellID(state.NextCellId)
			nodes, err := layout.PlaceCell(newID, 0)
			if err != nil {
				l.obstacles[oldName] = []string{err.Error()}
				return
			}
			names[slices.Index(names, oldName)], pending.Id, pending.Nodes = newID.String(), uint32(newID), nodes
			state.NextCellId++
		}
	})
}

func (l *leader) createDataCell(ctx context.Context, planned routing.Cell) error {
	effects, err := l.newCellEffects(planned.ID)
	if err != nil {
		return err
	}
	return l.createReplicas(ctx, planned, 1, effects)
}

// recordCellSettings gives a rebuilt control cell the settings of any serving cell, so
// that a cell can be recreated after all of them are lost.
func recordCellSettings(ctx context.Context, l *leader) error {
	for _, existing := range l.cells {
		if report := existing.Leader.GetCell(); report.GetIsLeader() && l.state.GarbageGracePeriod == nil {
			return l.update(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
				state.GarbageGracePeriod = new(report.GarbageGracePeriod)
			})
		}
	}
	return nil
}

// newCellEffects returns the contents of a data cell that owns no span.
func (l *leader) newCellEffects(id routing.CellID) (kv.Batch, error) {
	if l.state.GarbageGracePeriod == nil {
		return nil, errors.New("the garbage grace period is unknown, because no data cell has served since the control cell was rebuilt")
	}
	return cell.InitialEffects(id, time.Duration(*l.state.GarbageGracePeriod))
}

// createReplicas bootstraps an incarnation that has never served, and so cannot
// hold data. It requires every replica, because moves fill a new cell at once.
func (l *leader) createReplicas(ctx context.Context, cell routing.Cell, incarnation uint64, effects []byte) error {
	var nodes []routing.Node
	var members []*peerpb.Member
	for _, name := range cell.Nodes {
		node, _ := l.routingMap.Node(name)
		nodes, members = append(nodes, node), append(members, &peerpb.Member{Node: name, Rack: node.Rack, Address: node.Address})
	}
	request := &peerpb.BootstrapReplicaRequest{RegionId: l.routingMap.RegionID(), Cell: replica.NewDescriptor(cell.ID, members...), InitialEffects: effects}
	request.Cell.Incarnation = incarnation
	request.Cell.ProtocolVersion = request.Cell.FindCommonProtocol(func(node string) uint32 {
		return l.reports[node].GetProtocolVersion()
	})
	created := peer.CallAll(ctx, l.Pool, nodes, joinTimeout, func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.BootstrapReplicaResponse, error) {
		return peerpb.NewNodeServiceClient(connection).BootstrapReplica(ctx, request)
	})
	if len(created) < len(nodes) {
		return fmt.Errorf("create %s: %d of the nodes %v have created their replica", cell.ID, len(created), cell.Nodes)
	}
	return nil
}

// deleteRemovedCells asks nodes to delete their replicas of cells that have left
// the map. A node refuses unless its replica owns nothing. It is asked only once it
// holds that map, or a recovered control cell could list a cell that has no replicas.
func deleteRemovedCells(ctx context.Context, l *leader) error {
	requests := map[string]*peerpb.DeleteCellRequest{}
	for name, report := range l.reports {
		if routing.ParseVersion(report.RoutingMapVersion).Compare(l.routingMap.Version()) < 0 {
			continue
		}
		for _, hosted := range report.Replicas {
			_, isInMap := l.routingMap.Cell(routing.CellID(hosted.CellId))
			isPending := func(pending *cellindexv1.RoutingCell) bool { return pending.Id == hosted.CellId }
			if !isInMap && !slices.ContainsFunc(l.state.PendingCells, isPending) {
				requests[name] = &peerpb.DeleteCellRequest{RegionId: l.routingMap.RegionID(), CellId: hosted.CellId}
			}
		}
	}
	nodes := slices.DeleteFunc(l.routingMap.Nodes(), func(node routing.Node) bool { return requests[node.Name] == nil })
	peer.CallAll(ctx, l.Pool, nodes, orderTimeout, func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (*peerpb.DeleteCellResponse, error) {
		return peerpb.NewNodeServiceClient(connection).DeleteCell(ctx, requests[node.Name])
	})
	return nil
}
