package replica_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestStoppedOrRestartedReplicaConfirmsNoReadBeforeALeadersMessage(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		follower := g.ListOthers(leader)[0]
		stopped := follower.Replica()
		g.WaitUntil("the follower can confirm reads", func() bool { return stopped.TermState().CanConfirmReads() })
		term := stopped.TermState().Term
		follower.Crash()
		require.False(t, stopped.TermState().CanConfirmReads())

		leader.Crash()
		g.ListOthers(leader, follower)[0].Crash()
		follower.Restart()
		time.Sleep(callTimeout)
		require.Equal(t, term, follower.Replica().TermState().Term)
		require.False(t, follower.Replica().TermState().CanConfirmReads())
	})
}

func TestOnlyVotersOutsideAJointConfigurationConfirmReads(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		target, seenRoles := g.AddNode(), make(map[peerpb.Member_Role]bool)
		startReplacement(t, leader, g.ListOthers(leader, target)[0].ReplicaID(), target)
		for deadline := time.Now().Add(callTimeout); !seenRoles[peerpb.Member_VOTER]; time.Sleep(time.Millisecond / 2) {
			require.True(t, time.Now().Before(deadline), "the target has had the roles %v", seenRoles)
			synctest.Wait()
			for _, n := range []*node{leader, target} {
				running := n.Replica()
				if running == nil {
					continue
				}
				descriptor, state := running.Descriptor(), running.TermState()
				if state.Leader == nil {
					continue
				}
				role := descriptor.FindMember(n.ReplicaID()).Role
				seenRoles[role] = seenRoles[role] || n == target
				expected := role == peerpb.Member_VOTER && !membership.IsJoint(descriptor)
				require.Equal(t, expected, state.CanConfirmReads(), "role %v", role)
				require.True(t, !expected || state.DescriptorVersion == descriptor.Version)
			}
		}
		require.True(t, seenRoles[peerpb.Member_LEARNER] && seenRoles[peerpb.Member_INCOMING_VOTER])
	})
}
