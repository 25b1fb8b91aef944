package node

import (
	"context"
	"sync"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/control"
	"github.com/vokara/cellindex/internal/node/callserver"
	"github.com/vokara/cellindex/internal/node/replicahost"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

func (n *Node) newApplication(environment replicahost.Environment) replicahost.Application {
	if environment.Cell == routing.ControlCell {
		return controlCell{n.control, n}
	}
	return dataCell{node: n, id: environment.Cell, Cell: cell.New(cell.Config{
		ID:                  environment.Cell,
		Store:               environment.Store,
		ArchiveStore:        environment.ArchiveStore,
		ExportsEnded:        environment.ExportsEnded,
		IsDiskFull:          environment.IsDiskFull,
		IsAnyDiskFull:       environment.IsAnyDiskFull,
		PeriodicEntries:     n.periodicEntries,
		WallClock:           n.config.WallClock,
		ReadWallClock:       n.newWallClockReader(environment.Cell),
		PeerClocks:          n.peerClocks,
		ExchangeBucketState: n.moves.SendBucketState,
		GetRoutingMap:       n.maps.Current,
		Lead: func(ctx context.Context, leader *cell.Leader) {
			n.leadCell(ctx, leader, environment.Store)
		},
	})}
}

func (n *Node) leadCell(ctx context.Context, leader *cell.Leader, store *storage.Store) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	leader.Go(&tasks, func() { n.backups.Lead(ctx, leader, store) })
	leader.Go(&tasks, func() { n.moves.Lead(ctx, leader) })
	leader.Go(&tasks, func() { n.termStarts.PublishTermStart(ctx, leader.Replica()) })
}

// controlCell has no exports.
type controlCell struct {
	*control.Controller
	node *Node
}

func (c controlCell) Serve(ctx context.Context, running *replica.Replica) {
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() { c.node.probeControlLeader(ctx, running) })
	c.Controller.Serve(ctx, running)
}

func (controlCell) WaitForExports() {}

// dataCell exposes a cell to clients for as long as the host lets it serve.
type dataCell struct {
	*cell.Cell
	node *Node
	id   routing.CellID
}

func (c dataCell) Serve(ctx context.Context, running *replica.Replica) {
	c.node.cells.Store(c.id, c.Cell)
	defer c.node.cells.Delete(c.id)
	defer c.node.backups.AddMember(c.id, running)()
	c.Cell.Serve(ctx, running)
}

// findOtherLeader returns nil unless the node has a follower of the cell that knows its leader.
func (n *Node) findOtherLeader(id routing.CellID) *peerpb.Member {
	if found := n.cells.Load(id); found != nil {
		if term := found.TermState(); term.Leader.GetReplicaId() != term.ReplicaID {
			return term.Leader
		}
	}
	return nil
}

func (n *Node) findCell(id routing.CellID) callserver.CellReplica {
	if found := n.cells.Load(id); found != nil {
		return found
	}
	return nil
}
