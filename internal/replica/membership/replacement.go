package membership

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// Errors of a change. The descriptor that was passed may be partly edited.
var (
	// ErrRefused reports that a change would endanger the cell's majority or break a placement rule.
	ErrRefused = errors.New("refused")
	// ErrChangeInProgress reports that another membership change must finish first.
	ErrChangeInProgress = errors.New("membership change in progress")
)

// AllocateMember returns a member at the location of target with an unused replica ID.
func AllocateMember(descriptor *peerpb.CellDescriptor, target *peerpb.Member, role peerpb.Member_Role) *peerpb.Member {
	member := target.CloneVT()
	member.ReplicaId, member.Role = descriptor.NextReplicaId, role
	descriptor.NextReplicaId++
	return member
}

// RemoveMember deletes the member replicaID, if there is one.
func RemoveMember(descriptor *peerpb.CellDescriptor, replicaID uint64) {
	descriptor.Members = slices.DeleteFunc(descriptor.Members, func(member *peerpb.Member) bool {
		return member.ReplicaId == replicaID
	})
}

// IsReplacedBy reports whether a replica on node replaces oldReplicaID, or has done so.
func IsReplacedBy(descriptor *peerpb.CellDescriptor, oldReplicaID uint64, node string) bool {
	if pending := descriptor.Replacement; pending != nil && pending.OldReplicaId == oldReplicaID {
		return descriptor.FindMember(pending.NewReplicaId).Node == node
	}
	isSuccessor := func(member *peerpb.Member) bool { return member.Node == node && member.ReplicaId > oldReplicaID }
	return descriptor.FindMember(oldReplicaID) == nil && slices.ContainsFunc(descriptor.Members, isSuccessor)
}

// AddReplacement adds a learner at target that is to replace oldReplicaID, or no member if that is 0.
func AddReplacement(descriptor *peerpb.CellDescriptor, oldReplicaID uint64, target *peerpb.Member) error {
	learner := AllocateMember(descriptor, target, peerpb.Member_LEARNER)
	if oldReplicaID == raft.None {
		descriptor.Members = append(descriptor.Members, learner)
		return checkPlacement(descriptor, learner)
	}
	old := descriptor.FindMember(oldReplicaID)
	if old == nil {
		return fmt.Errorf("%w: replica %d is not a member", ErrRefused, oldReplicaID)
	}
	if descriptor.Replacement != nil && old.IsVoter() {
		return NewChangeInProgressError(descriptor)
	}
	// The learner inherits the old member's preference in elections.
	descriptor.Members = slices.Insert(descriptor.Members, slices.Index(descriptor.Members, old), learner)
	if old.IsVoter() {
		descriptor.Replacement = &peerpb.Replacement{OldReplicaId: oldReplicaID}
	} else {
		RemoveMember(descriptor, oldReplicaID)
	}
	if descriptor.Replacement != nil {
		descriptor.Replacement.NewReplicaId = learner.ReplicaId
	}
	return checkPlacement(descriptor, learner)
}

// CancelReplacement removes the new member of descriptor.Replacement, unless it votes already.
func CancelReplacement(descriptor *peerpb.CellDescriptor) error {
	if descriptor.FindMember(descriptor.Replacement.NewReplicaId).IsVoter() {
		return NewChangeInProgressError(descriptor)
	}
	RemoveMember(descriptor, descriptor.Replacement.NewReplicaId)
	descriptor.Replacement = nil
	return nil
}

// checkPlacement refuses a learner whose promotion would put two replicas on one node.
// The racks of the members may be outdated, so the caller checks those in the routing map.
func checkPlacement(descriptor *peerpb.CellDescriptor, learner *peerpb.Member) error {
	outgoing := descriptor.FindMember(descriptor.Replacement.GetOldReplicaId())
	for _, member := range descriptor.Members {
		if member != outgoing && member != learner && member.Node == learner.Node {
			return fmt.Errorf("%w: %s already has replica %d", ErrRefused, member.Node, member.ReplicaId)
		}
	}
	return nil
}

// LeaveJointConfiguration promotes the incoming voters and demotes the outgoing ones to learners.
func LeaveJointConfiguration(descriptor *peerpb.CellDescriptor) {
	for _, member := range descriptor.Members {
		switch member.Role {
		case peerpb.Member_INCOMING_VOTER:
			member.Role = peerpb.Member_VOTER
		case peerpb.Member_OUTGOING_VOTER:
			member.Role = peerpb.Member_LEARNER
		}
	}
}

// NewChangeInProgressError describes descriptor.Replacement, which must not be nil.
func NewChangeInProgressError(descriptor *peerpb.CellDescriptor) error {
	pending := descriptor.Replacement
	node := descriptor.FindMember(pending.NewReplicaId).Node
	return fmt.Errorf("%w: replica %d on %s is replacing replica %d",
		ErrChangeInProgress, pending.NewReplicaId, node, pending.OldReplicaId)
}
