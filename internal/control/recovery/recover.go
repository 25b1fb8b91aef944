package recovery

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// applyTimeout is many times what the steps after the plan take.
const applyTimeout = 10 * time.Minute

// RecoverCell implements the method of cellindexv1.RecoveryServiceServer. It needs no control cell.
func (r Region) RecoverCell(
	ctx context.Context, id routing.CellID, request *cellindexv1.RecoverCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	var source Source = replicaSource{request}
	if request.Archive != "" {
		source = archiveSource{replicaSource{request}}
	}
	restart, err := r.PlanRestart(ctx, id, source)
	if err != nil {
		return nil, err
	}
	if request.DryRun {
		return restart.Summary, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// A repetition cannot tell the fence of an interrupted command from that of a lost incarnation.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), applyTimeout)
	defer cancel()
	err = restart.Fence(ctx)
	if err == nil && request.Archive != "" {
		restart, err = restart.archiveReplicas(ctx, request.CloneVT())
	}
	if err != nil {
		return nil, err
	}
	return restart.Summary, restart.Start(ctx, restart.recoverReplica)
}

// archiveReplicas stops the cell, and plans again, because it can have changed its spans until now.
// The same command therefore undoes or completes the recovery of an archive. It modifies request.
func (p *Restart) archiveReplicas(ctx context.Context, request *cellindexv1.RecoverCellRequest) (*Restart, error) {
	r, id := p.region, p.inventory.cell
	// A replica that misses this call is archived when it learns of the new incarnation.
	peer.CallAll(ctx, r.Pool, r.Map.Nodes(), inspectionTimeout, func(
		ctx context.Context, node routing.Node, connection *grpc.ClientConn,
	) (*peerpb.ArchiveReplicasResponse, error) {
		return peerpb.NewHostServiceClient(connection).ArchiveReplicas(ctx, r.newTarget(node, id))
	})
	request.SourceNode, request.Archive = p.state.replica.node.Name, p.state.replica.Archive
	inventory := r.inspectRegion(ctx, id)
	inventory.fence = p.inventory.fence
	final, err := r.planFrom(ctx, inventory, archiveSource{replicaSource{request}})
	if err != nil {
		return nil, fmt.Errorf("the replicas of %s are archived, so recover it from one of them: %s",
			id, grpcstatus.Convert(err).Message())
	}
	final.Summary.Incarnation, final.wallClock, final.proposals = p.Summary.Incarnation, p.wallClock, p.proposals
	return final, nil
}

func (p *Restart) recoverReplica(ctx context.Context, effects kv.Batch) error {
	r, id, source := p.region, p.inventory.cell, p.state.replica
	connection, err := r.Pool.Get(source.node.Address)
	if err != nil {
		return err
	}
	order := &peerpb.RecoverReplicaRequest{
		Target:                r.newTarget(source.node, id),
		Sequence:              source.Sequence,
		FromArchive:           source.Archive != "",
		LastIndex:             source.LastIndex,
		Cell:                  p.inventory.newDescriptor(*source, p.Summary.Incarnation),
		Effects:               effects,
		SenderProtocolVersion: peerpb.CurrentProtocol,
	}
	order.Target.TermStarts = source.termStarts
	if _, err := peerpb.NewHostServiceClient(connection).RecoverReplica(ctx, order); err != nil {
		message := fmt.Sprintf("recover %s on %s: %s", id, source.node.Name, grpcstatus.Convert(err).Message())
		if grpcstatus.Code(err) == codes.OutOfRange { // The node has left the replica unchanged.
			return p.abandonFence(ctx, &OutdatedPlanError{message})
		}
		return errors.New(message)
	}
	r.waitUntilStarted(ctx, id, source.node)
	return nil
}

// newDescriptor makes source the only voter. Each other reachable node that had
// a voter gets a learner, which the cell promotes without the control cell.
func (s cellInventory) newDescriptor(source replicaCopy, incarnation uint64) *peerpb.CellDescriptor {
	current := s.findNewestDescriptor()
	descriptor := &peerpb.CellDescriptor{
		CellId:          current.CellId,
		Incarnation:     incarnation,
		Version:         current.Version + 1,
		NextReplicaId:   max(current.NextReplicaId, source.Manifest.ReplicaId+1),
		ControlEpoch:    current.ControlEpoch,
		ProtocolVersion: peerpb.CurrentProtocol,
		Members:         []*peerpb.Member{newMember(source.Manifest.ReplicaId, source.node, peerpb.Member_VOTER)},
	}
	voters := current.ListVoters()
	for _, voter := range voters {
		node, isReachable := s.reachableNodes[voter.Node]
		if isReachable && peerpb.FindMemberOn(descriptor.Members, voter.Node) == nil &&
			voter.Role != peerpb.Member_OUTGOING_VOTER && len(descriptor.Members) < len(voters) {
			learner := newMember(descriptor.NextReplicaId, node, peerpb.Member_LEARNER)
			descriptor.Members = append(descriptor.Members, learner)
			descriptor.NextReplicaId++
		}
	}
	return descriptor
}

func newMember(replicaID uint64, node routing.Node, role peerpb.Member_Role) *peerpb.Member {
	return &peerpb.Member{ReplicaId: replicaID, Node: node.Name, Rack: node.Rack, Address: node.Address, Role: role}
}
