package membership

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// IsJoint reports whether decisions need a majority of both the old and the new voters.
func IsJoint(descriptor *peerpb.CellDescriptor) bool {
	return slices.ContainsFunc(descriptor.Members, func(member *peerpb.Member) bool {
		return member.Role == peerpb.Member_INCOMING_VOTER || member.Role == peerpb.Member_OUTGOING_VOTER
	})
}

// NewConfState returns the Raft configuration that descriptor describes.
func NewConfState(descriptor *peerpb.CellDescriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range descriptor.Members {
		switch id := member.ReplicaId; member.Role {
		case peerpb.Member_VOTER:
			state.Voters = append(state.Voters, id)
			state.VotersOutgoing = append(state.VotersOutgoing, id)
		case peerpb.Member_INCOMING_VOTER:
			state.Voters = append(state.Voters, id)
		case peerpb.Member_OUTGOING_VOTER:
			state.VotersOutgoing = append(state.VotersOutgoing, id)
			state.LearnersNext = append(state.LearnersNext, id)
		case peerpb.Member_LEARNER:
			state.Learners = append(state.Learners, id)
		}
	}
	if !IsJoint(descriptor) {
		state.VotersOutgoing = nil
	}
	return state
}

// NewQuorum returns the new and the old voters. The old are empty unless descriptor is joint.
func NewQuorum(descriptor *peerpb.CellDescriptor) quorum.JointConfig {
	state := NewConfState(descriptor)
	voters := quorum.JointConfig{{}, {}}
	for half, ids := range [][]uint64{state.Voters, state.VotersOutgoing} {
		for _, id := range ids {
			voters[half][id] = struct{}{}
		}
	}
	return voters
}

// DiffMembers returns the Raft configuration changes that lead from one
// descriptor to its successor. Voters change only through a joint configuration;
// only learners are added and removed directly.
func DiffMembers(previous, next *peerpb.CellDescriptor) []*raftpb.ConfChangeV2 {
	switch {
	case IsJoint(previous) && IsJoint(next):
		return nil
	case IsJoint(previous):
		return newLeavingChanges(next)
	case IsJoint(next):
		return []*raftpb.ConfChangeV2{newJointChange(next)}
	}
	var changes []*raftpb.ConfChangeV2
	appendAbsent := func(from, in *peerpb.CellDescriptor, changeType raftpb.ConfChangeType) {
		for _, member := range from.Members {
			if in.FindMember(member.ReplicaId) == nil {
				change := newSingleChange(changeType, member)
				changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{change}})
			}
		}
	}
	appendAbsent(previous, next, raftpb.ConfChangeRemoveNode)
	appendAbsent(next, previous, raftpb.ConfChangeAddLearnerNode)
	return changes
}

// newLeavingChanges leaves a joint configuration. A leader of protocol version 3 can have added a
// learner during it, and adding one again has no effect.
func newLeavingChanges(next *peerpb.CellDescriptor) []*raftpb.ConfChangeV2 {
	changes := []*raftpb.ConfChangeV2{{}} // An empty change leaves the joint configuration.
	for _, member := range next.Members {
		if member.Role == peerpb.Member_LEARNER {
			change := newSingleChange(raftpb.ConfChangeAddLearnerNode, member)
			changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{change}})
		}
	}
	return changes
}

// CheckSuccessor refuses to add or remove a member during a joint configuration, which Raft cannot apply.
func CheckSuccessor(previous, next *peerpb.CellDescriptor) error {
	hasSameID := func(a, b *peerpb.Member) bool { return a.ReplicaId == b.ReplicaId }
	if IsJoint(previous) && !slices.EqualFunc(previous.Members, next.Members, hasSameID) {
		return fmt.Errorf("%w: descriptor version %d is a joint configuration", ErrChangeInProgress, previous.Version)
	}
	return nil
}

func newJointChange(joint *peerpb.CellDescriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, member := range joint.Members {
		switch member.Role {
		case peerpb.Member_INCOMING_VOTER:
			change.Changes = append(change.Changes, newSingleChange(raftpb.ConfChangeAddNode, member))
		case peerpb.Member_OUTGOING_VOTER:
			change.Changes = append(change.Changes, newSingleChange(raftpb.ConfChangeAddLearnerNode, member))
		}
	}
	return change
}

func newSingleChange(changeType raftpb.ConfChangeType, member *peerpb.Member) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(member.ReplicaId)}
}
