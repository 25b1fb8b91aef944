package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// recordCellSettings gives a rebuilt control cell the settings of any serving cell, so
// that a cell can be recreated after all of them are lost.
func (r *region) recordCellSettings(ctx context.Context) error {
	for _, existing := range r.cells {
		if report := existing.Leader.GetCell(); report.GetIsLeader() && r.state.GarbageGracePeriod == nil {
			return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
				state.GarbageGracePeriod = new(report.GarbageGracePeriod)
			})
		}
	}
	return nil
}

// newCellEffects returns the contents of a data cell that owns no span.
func (r *region) newCellEffects(id routing.CellID) (kv.Batch, error) {
	if r.state.GarbageGracePeriod == nil {
		return nil, errors.New(
			"the garbage grace period is unknown, because no data cell has served since the control cell was rebuilt",
		)
	}
	effects, err := cell.InitialEffects(id, time.Duration(*r.state.GarbageGracePeriod))
	if retention := r.findRetention(); err == nil && retention != nil {
		err = cell.WriteRetention(&effects, retention)
	}
	return effects, err
}

// createReplicas bootstraps an incarnation that has never served, and so cannot
// hold data. It requires every replica, because moves fill a new cell at once.
// The orders are valid only for the observed processes, and each of those executes at most one.
func (r *region) createReplicas(ctx context.Context, cell routing.Cell, incarnation uint64, effects []byte) error {
	return r.createReplicasFrom(ctx, cell, incarnation, nil, effects)
}

// createReplicasFrom applies effects to stagedStore, or to an empty store if that is nil.
func (r *region) createReplicasFrom(
	ctx context.Context, cell routing.Cell, incarnation uint64, stagedStore *peerpb.RestorePoint, effects []byte,
) error {
	var nodes []routing.Node
	var members []*peerpb.Member
	for _, name := range cell.Nodes {
		node, _ := r.routingMap.Node(name)
		nodes = append(nodes, node)
		members = append(members, &peerpb.Member{Node: name, Rack: node.Rack, Address: node.Address})
	}
	request := &peerpb.BootstrapReplicaRequest{
		RegionId:       r.routingMap.RegionID(),
		Cell:           replica.NewDescriptor(cell.ID, members...),
		InitialEffects: effects,
	}
	request.Cell.Incarnation, request.StagedStore = incarnation, stagedStore
	request.Cell.ProtocolVersion = request.Cell.FindCommonProtocol(func(node string) uint32 {
		return r.reports[node].GetProtocolVersion()
	})
	created := peer.CallAll(ctx, r.Pool, nodes, joinTimeout,
		func(ctx context.Context, node routing.Node, conn *grpc.ClientConn) (*peerpb.BootstrapReplicaResponse, error) {
			addressed := request.CloneVT()
			addressed.BootId = r.reports[node.Name].GetProcess().GetBootId()
			return peerpb.NewNodeServiceClient(conn).BootstrapReplica(ctx, addressed)
		},
	)
	if len(created) < len(nodes) {
		return fmt.Errorf("create %s: %d of the nodes %v have created their replica", cell.ID, len(created), cell.Nodes)
	}
	return nil
}
