package membership_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

const (
	absent   peerpb.Member_Role = -1
	voter                       = peerpb.Member_VOTER
	learner                     = peerpb.Member_LEARNER
	incoming                    = peerpb.Member_INCOMING_VOTER
	outgoing                    = peerpb.Member_OUTGOING_VOTER
)

// newDescriptor gives replica N, on node-N, the Nth role.
func newDescriptor(roles ...peerpb.Member_Role) *peerpb.CellDescriptor {
	descriptor := &peerpb.CellDescriptor{NextReplicaId: 1}
	for i, role := range roles {
		member := membership.AllocateMember(descriptor, &peerpb.Member{Node: fmt.Sprint("node-", i+1)}, role)
		if role != absent {
			descriptor.Members = append(descriptor.Members, member)
		}
	}
	return descriptor
}

// applyChange chooses the operation as the Raft library does.
func applyChange(changer confchange.Changer, change *raftpb.ConfChangeV2) (tracker.Config, tracker.ProgressMap, error) {
	if change.LeaveJoint() {
		return changer.LeaveJoint()
	}
	if autoLeave, entersJoint := change.EnterJoint(); entersJoint {
		return changer.EnterJoint(autoLeave, change.Changes...)
	}
	return changer.Simple(change.Changes...)
}

// A running replica applies DiffMembers, and a restarted one loads NewConfState.
func TestDiffMembersLeadsToNewConfStateAtEachStepOfAReplacement(t *testing.T) {
	previous := newDescriptor(voter, voter, voter)
	changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
	actual := &changer.Tracker
	var err error
	actual.Config, actual.Progress, err = confchange.Restore(changer, membership.NewConfState(previous))
	require.NoError(t, err)
	for _, next := range []*peerpb.CellDescriptor{
		newDescriptor(voter, voter, voter, learner),
		newDescriptor(voter, voter, voter, absent, learner),
		newDescriptor(voter, voter, outgoing, absent, incoming),
		newDescriptor(voter, voter, outgoing, absent, incoming),
		newDescriptor(voter, voter, learner, absent, voter),
		newDescriptor(voter, voter, absent, absent, voter),
	} {
		for _, change := range membership.DiffMembers(previous, next) {
			actual.Config, actual.Progress, err = applyChange(changer, change)
			require.NoError(t, err)
		}
		require.NoError(t, membership.NewConfState(next).Equivalent(actual.ConfState()))
		previous = next
	}
}

// A leader of protocol version 3 can commit such a learner.
func TestLeavingAJointConfigurationAddsTheLearnersThatItHasGained(t *testing.T) {
	changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
	actual, next := &changer.Tracker, newDescriptor(voter, voter, learner)
	var err error
	actual.Config, actual.Progress, err = confchange.Restore(changer,
		membership.NewConfState(newDescriptor(voter, incoming)))
	require.NoError(t, err)
	for _, change := range membership.DiffMembers(newDescriptor(voter, incoming, learner), next) {
		actual.Config, actual.Progress, err = applyChange(changer, change)
		require.NoError(t, err)
	}
	require.NoError(t, membership.NewConfState(next).Equivalent(actual.ConfState()))
}

func TestCheckJointConfiguration(t *testing.T) {
	joint := newDescriptor(voter, voter, outgoing, incoming)
	checkHealthy := func(healthy ...uint64) error { return membership.CheckJointConfiguration(joint, healthy) }
	require.NoError(t, checkHealthy(1, 3, 4))
	require.ErrorContains(t, checkHealthy(1, 2, 3), "learner 4 on node-4 did not sync")

	joint.Permits = []*peerpb.Permit{{Nodes: []string{"node-1"}}}
	require.ErrorContains(t, checkHealthy(1, 3, 4), "unavailable: node-1 (reserved), node-2 (unhealthy)")
	require.NoError(t, checkHealthy(1, 4), "a healthy voter replaces an unhealthy one")
}
