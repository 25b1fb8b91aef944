package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// descriptorKey is the only key in this package's keyspace.
const descriptorKey = "\x01descriptor"

// NewDescriptor returns the first descriptor of a cell. It copies members, and
// makes them voters with replica IDs from 1. The first is the preferred leader.
func NewDescriptor(cellID routing.CellID, members ...*peerpb.Member) *peerpb.CellDescriptor {
	descriptor := &peerpb.CellDescriptor{CellId: uint32(cellID), Incarnation: 1, Version: 1, NextReplicaId: 1}
	for _, member := range members {
		descriptor.Members = append(descriptor.Members, allocateMember(descriptor, member, peerpb.Member_VOTER))
	}
	return descriptor
}

// allocateMember returns a member at the location of target with an unused replica ID.
func allocateMember(descriptor *peerpb.CellDescriptor, target *peerpb.Member, role peerpb.Member_Role) *peerpb.Member {
	member := target.CloneVT()
	member.ReplicaId, member.Role = descriptor.NextReplicaId, role
	descriptor.NextReplicaId++
	return member
}

func removeMember(descriptor *peerpb.CellDescriptor, replicaID uint64) {
	descriptor.Members = slices.DeleteFunc(descriptor.Members, func(member *peerpb.Member) bool {
		return member.ReplicaId == replicaID
	})
}

// ReadDescriptor returns the descriptor in a store that is not empty.
func ReadDescriptor(reader kv.Reader) (*peerpb.CellDescriptor, error) {
	value, found, err := reader.Get([]byte(descriptorKey))
	if err != nil {
		return nil, fmt.Errorf("read cell descriptor: %w", err)
	}
	if !found {
		return nil, errors.New("read cell descriptor: the store has none")
	}
	descriptor := &peerpb.CellDescriptor{}
	if err := descriptor.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("decode cell descriptor: %w", err)
	}
	return descriptor, nil
}

func writeDescriptor(writer kv.Writer, descriptor *peerpb.CellDescriptor) error {
	value, err := descriptor.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode cell descriptor: %w", err)
	}
	writer.Set([]byte(descriptorKey), value)
	return nil
}

func isJoint(descriptor *peerpb.CellDescriptor) bool {
	return slices.ContainsFunc(descriptor.Members, func(member *peerpb.Member) bool {
		return member.Role == peerpb.Member_INCOMING_VOTER || member.Role == peerpb.Member_OUTGOING_VOTER
	})
}

// newConfState returns the Raft configuration that descriptor describes.
func newConfState(descriptor *peerpb.CellDescriptor) *raftpb.ConfState {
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
	if !isJoint(descriptor) {
		state.VotersOutgoing = nil
	}
	return state
}

// newQuorum returns the new and the old voters. The old are empty unless descriptor is joint.
func newQuorum(descriptor *peerpb.CellDescriptor) quorum.JointConfig {
	state := newConfState(descriptor)
	voters := quorum.JointConfig{{}, {}}
	for half, ids := range [][]uint64{state.Voters, state.VotersOutgoing} {
		for _, id := range ids {
			voters[half][id] = struct{}{}
		}
	}
	return voters
}

// diffMembers returns the Raft configuration changes that lead from one
// descriptor to its successor. Voters change only through a joint configuration;
// only learners are added and removed directly.
func diffMembers(previous, next *peerpb.CellDescriptor) []*raftpb.ConfChangeV2 {
	switch {
	case isJoint(previous) && isJoint(next):
		return nil
	case isJoint(previous):
		return []*raftpb.ConfChangeV2{{}} // An empty change leaves the joint configuration.
	case isJoint(next):
		return []*raftpb.ConfChangeV2{newJointChange(next)}
	}
	var changes []*raftpb.ConfChangeV2
	appendAbsent := func(from, in *peerpb.CellDescriptor, changeType raftpb.ConfChangeType) {
		for _, member := range from.Members {
			if in.FindMember(member.ReplicaId) == nil {
				changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{newSingleChange(changeType, member)}})
			}
		}
	}
	appendAbsent(previous, next, raftpb.ConfChangeRemoveNode)
	appendAbsent(next, previous, raftpb.ConfChangeAddLearnerNode)
	return changes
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
