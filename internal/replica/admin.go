package replica

import (
	"cmp"
	"context"
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// NoControlEpoch is the control epoch of an order that the cell gives itself,
// such as a rebuild. It is never stale.
const NoControlEpoch uint64 = 0

// FenceControlEpoch makes the cell refuse orders with a lower control epoch.
// Every accepted order has that effect too.
func (r *Replica) FenceControlEpoch(ctx context.Context, controlEpoch uint64) error {
	return r.executeOrder(ctx, controlEpoch, func(*leadership, *peerpb.CellDescriptor) error { return nil })
}

// ReplaceMember starts to replace the member oldReplicaID by a new replica at
// the node, rack and address of target, and returns once the descriptor lists
// that replica as a learner. The caller's node creates it empty. Whichever
// replica leads then completes the replacement: see reconcileDescriptor.
//
// With the old member's own node as target, the call rebuilds a replica in
// place. If the old member is a learner, the new one takes over its purpose.
// With oldReplicaID 0 the cell gains a voter, as it must after Recover.
// Repeating a call changes no member.
func (r *Replica) ReplaceMember(
	ctx context.Context,
	controlEpoch, oldReplicaID uint64,
	target *peerpb.Member,
) (*peerpb.CellDescriptor, error) {
	if target.GetNode() == "" || target.GetAddress() == "" {
		return nil, fmt.Errorf("%w: target has node %q and address %q, expected both",
			ErrRefused, target.GetNode(), target.GetAddress())
	}
	return r.descriptors.commitEdit(ctx, controlEpoch, newReplacementEdit(oldReplicaID, target))
}

// BindMember commits directoryID for the member replicaID unless it has one, and returns that member's.
func (r *Replica) BindMember(ctx context.Context, replicaID, directoryID uint64) (boundID uint64, _ error) {
	bindMember := func(_ *leadership, descriptor *peerpb.CellDescriptor) error {
		member := descriptor.FindMember(replicaID)
		if member == nil {
			return fmt.Errorf("%w: replica %d is not a member", ErrRefused, replicaID)
		}
		member.DirectoryId = cmp.Or(member.DirectoryId, directoryID)
		return nil
	}
	descriptor, err := r.descriptors.commitEdit(ctx, NoControlEpoch, bindMember)
	return descriptor.FindMember(replicaID).GetDirectoryId(), err
}

// CancelReplacement removes the learner of the replacement in progress, if any.
// Once that replica votes, it fails with ErrChangeInProgress.
func (r *Replica) CancelReplacement(ctx context.Context, controlEpoch uint64) error {
	return r.executeOrder(ctx, controlEpoch, func(_ *leadership, descriptor *peerpb.CellDescriptor) error {
		if descriptor.Replacement == nil {
			return nil
		}
		return membership.CancelReplacement(descriptor)
	})
}

// GrantPermit records that the permit's nodes may be stopped. It fails with
// ErrRefused unless a majority of voters is on nodes without any permit and
// syncs a log entry now. A permit replaces one with the same operation ID.
func (r *Replica) GrantPermit(ctx context.Context, controlEpoch uint64, permit *peerpb.Permit) error {
	return r.executeOrder(ctx, controlEpoch, newPermitEdit(ctx, permit))
}

// ReleasePermit removes the permit of operationID, if there is one.
func (r *Replica) ReleasePermit(ctx context.Context, controlEpoch uint64, operationID string) error {
	return r.executeOrder(ctx, controlEpoch, func(_ *leadership, descriptor *peerpb.CellDescriptor) error {
		membership.RemovePermit(descriptor, operationID)
		return nil
	})
}

// RaiseProtocol commits the highest protocol version that the nodes of all members
// understand. It returns at once, on any replica, if the cell has that version.
func (r *Replica) RaiseProtocol(ctx context.Context, getNodeVersion func(node string) uint32) error {
	if current := r.Descriptor(); current.SupportsProtocol(current.FindCommonProtocol(getNodeVersion)) {
		return nil
	}
	return r.executeOrder(ctx, NoControlEpoch, func(_ *leadership, descriptor *peerpb.CellDescriptor) error {
		descriptor.ProtocolVersion = max(descriptor.ProtocolVersion, descriptor.FindCommonProtocol(getNodeVersion))
		return nil
	})
}

func (r *Replica) executeOrder(ctx context.Context, controlEpoch uint64, edit descriptorEdit) error {
	_, err := r.descriptors.commitEdit(ctx, controlEpoch, edit)
	return err
}

// TransferLeadership makes the voter replicaID the leader, or the most suitable
// voter if replicaID is 0. It returns nil once this replica no longer leads.
// Commands wait during the attempt, which ends after about an election timeout.
func (r *Replica) TransferLeadership(ctx context.Context, replicaID uint64) error {
	lead, err := r.role.waitForServing(ctx)
	if err != nil || replicaID == r.local.id {
		return err
	}
	if err := checkExpectedDescriptor(ctx, r.Descriptor()); err != nil {
		return err
	}
	return r.transfers.transferLeadership(ctx, lead, replicaID)
}

// AdoptTerm makes the replica a follower in term, unless it has reached that term.
func (r *Replica) AdoptTerm(term uint64) {
	r.executor.runEvent(func() { r.raft.adoptTerm(term) })
}

// CompareDigests has every member scan its store as of one log index and verify its
// files, and returns their digests. Call it on the leader. A member that finds
// damage has no digest, and fails unless it has Config.ReportDamage.
func (r *Replica) CompareDigests(ctx context.Context) (*peerpb.DigestReport, error) {
	lead, err := r.role.waitForServing(ctx)
	if err != nil {
		return nil, err
	}
	return r.scrubber.compareDigests(ctx, lead)
}
