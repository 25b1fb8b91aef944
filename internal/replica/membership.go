package replica

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// abandonedLearnerTicks is the silence after which a learner no longer blocks
// the replacement of another member.
const abandonedLearnerTicks = 150

// ReplaceMember starts to replace the member oldReplicaID by a new replica at
// the node, rack and address of target, and returns once the descriptor lists
// that replica as a learner. The caller's node creates it empty. Whichever
// replica leads then completes the replacement: see reconcileDescriptor.
//
// With the old member's own node as target, the call rebuilds a replica in
// place. If the old member is a learner, the new one takes over its purpose.
// With oldReplicaID 0 the cell gains a voter, as it must after Recover.
// Repeating a call has no effect.
func (r *Replica) ReplaceMember(ctx context.Context, controlEpoch, oldReplicaID uint64, target *peerpb.Member) (*peerpb.CellDescriptor, error) {
	if target.GetNode() == "" || target.GetAddress() == "" {
		return nil, fmt.Errorf("%w: target has node %q and address %q, expected both", ErrRefused, target.GetNode(), target.GetAddress())
	}
	return r.changeDescriptor(ctx, controlEpoch, func(lead *leadership, descriptor *peerpb.CellDescriptor) error {
		if isReplacedBy(descriptor, oldReplicaID, target.Node) {
			return nil
		}
		if pending := descriptor.Replacement; pending != nil && pending.NewReplicaId != oldReplicaID {
			if !r.isAbandoned(lead, pending.NewReplicaId) {
				return newChangeInProgressError(descriptor)
			}
			if err := cancelReplacement(descriptor); err != nil {
				return err
			}
		}
		return addReplacement(descriptor, oldReplicaID, target)
	})
}

// CancelReplacement removes the learner of the replacement in progress, if any.
// Once that replica votes, it fails with ErrChangeInProgress.
func (r *Replica) CancelReplacement(ctx context.Context, controlEpoch uint64) error {
	_, err := r.changeDescriptor(ctx, controlEpoch, func(_ *leadership, descriptor *peerpb.CellDescriptor) error {
		if descriptor.Replacement == nil {
			return nil
		}
		return cancelReplacement(descriptor)
	})
	return err
}

func (r *Replica) isAbandoned(lead *leadership, replicaID uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	peer := lead.peers.byID[replicaID]
	return peer != nil && r.tickCount-peer.lastResponseTick >= abandonedLearnerTicks
}

// isReplacedBy reports whether a replica on node replaces oldReplicaID, or has done so.
func isReplacedBy(descriptor *peerpb.CellDescriptor, oldReplicaID uint64, node string) bool {
	if pending := descriptor.Replacement; pending != nil && pending.OldReplicaId == oldReplicaID {
		return descriptor.FindMember(pending.NewReplicaId).Node == node
	}
	return descriptor.FindMember(oldReplicaID) == nil && slices.ContainsFunc(descriptor.Members, func(member *peerpb.Member) bool {
		return member.Node == node && member.ReplicaId > oldReplicaID
	})
}

func addReplacement(descriptor *peerpb.CellDescriptor, oldReplicaID uint64, target *peerpb.Member) error {
	learner := allocateMember(descriptor, target, peerpb.Member_LEARNER)
	if oldReplicaID == raft.None {
		descriptor.Members = append(descriptor.Members, learner)
		return checkPlacement(descriptor, learner)
	}
	old := descriptor.FindMember(oldReplicaID)
	if old == nil {
		return fmt.Errorf("%w: replica %d is not a member", ErrRefused, oldReplicaID)
	}
	if descriptor.Replacement != nil && old.IsVoter() {
		return newChangeInProgressError(descriptor)
	}
	// The learner inherits the old member's preference in elections.
	descriptor.Members = slices.Insert(descriptor.Members, slices.Index(descriptor.Members, old), learner)
	if old.IsVoter() {
		descriptor.Replacement = &peerpb.Replacement{OldReplicaId: oldReplicaID}
	} else {
		removeMember(descriptor, oldReplicaID)
	}
	if descriptor.Replacement != nil {
		descriptor.Replacement.NewReplicaId = learner.ReplicaId
	}
	return checkPlacement(descriptor, learner)
}

func cancelReplacement(descriptor *peerpb.CellDescriptor) error {
	if descriptor.FindMember(descriptor.Replacement.NewReplicaId).IsVoter() {
		return newChangeInProgressError(descriptor)
	}
	removeMember(descriptor, descriptor.Replacement.NewReplicaId)
	descriptor.Replacement = nil
	return nil
}

// checkPlacement refuses a learner whose promotion would put two replicas on one
// node, or add a replica to a rack that then holds a majority. A move within a
// rack passes, so that a region with too few racks can still be repaired.
func checkPlacement(descriptor *peerpb.CellDescriptor, learner *peerpb.Member) error {
	outgoing := descriptor.FindMember(descriptor.Replacement.GetOldReplicaId())
	memberCount, rackCount := 0, 0
	for _, member := range descriptor.Members {
		if member == outgoing {
			continue
		}
		if member != learner && member.Node == learner.Node {
			return fmt.Errorf("%w: %s already has replica %d", ErrRefused, member.Node, member.ReplicaId)
		}
		memberCount++
		if routing.IsSameRack(member.Rack, learner.Rack) {
			rackCount++
		}
	}
	if outgoing != nil && !routing.IsSameRack(outgoing.Rack, learner.Rack) && rackCount > max(memberCount/2, 1) {
		return fmt.Errorf("%w: rack %s would hold %d of %d voters", ErrRefused, learner.Rack, rackCount, memberCount)
	}
	return nil
}

func newChangeInProgressError(descriptor *peerpb.CellDescriptor) error {
	pending := descriptor.Replacement
	return fmt.Errorf("%w: replica %d on %s is replacing replica %d",
		ErrChangeInProgress, pending.NewReplicaId, descriptor.FindMember(pending.NewReplicaId).Node, pending.OldReplicaId)
}
