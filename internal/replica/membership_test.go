package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// startReplacement orders a replacement and creates its learner, as a node does.
func startReplacement(t *testing.T, leader *node, oldReplicaID uint64, target *node) {
	t.Helper()
	ctx := newContext(t)
	descriptor, err := leader.Replica().ReplaceMember(ctx, replica.NoControlEpoch, oldReplicaID, target.Member())
	require.NoError(t, err)
	target.StartEmpty(descriptor.NextReplicaId-1, descriptor)
}

func waitForMembers(g *group, expected ...uint64) {
	g.WaitUntil(fmt.Sprint("the members are the voters ", expected), func() bool {
		leader := g.WaitForLeader().Replica()
		actual := slices.Sorted(slices.Values(leader.TermState().Voters))
		return slices.Equal(expected, actual) && len(leader.Descriptor().Members) == len(expected)
	})
}

func TestReplaceMember(t *testing.T) {
	cases := map[string]struct {
		voterCount, oldReplicaID int
		expectedVoters           []uint64
	}{
		"follower":   {3, 2, []uint64{1, 3, 4}},
		"leader":     {3, 1, []uint64{2, 3, 4}},
		"sole voter": {1, 1, []uint64{2}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			runGroup(t, replicatest.Options{VoterCount: c.voterCount}, func(t *testing.T, g *group, leader *node) {
				putValues(t, leader, "key", 5)
				old, target := g.Nodes()[c.oldReplicaID-1], g.AddNode()
				startReplacement(t, leader, old.ReplicaID(), target)
				waitForMembers(g, c.expectedVoters...)
				g.RequireEqualDigests()
				require.Equal(t, "value", readLocalValue(t, target, "key4"))
				g.WaitUntil("the old member has stopped", func() bool { return old.Replica().Err() != nil })
				require.ErrorIs(t, old.Replica().Err(), replica.ErrRemoved)

				r := g.WaitForLeader().Replica()
				expected := r.Descriptor()
				actual, err := r.ReplaceMember(newContext(t), replica.NoControlEpoch, old.ReplicaID(), target.Member())
				require.NoError(t, err)
				require.Equal(t, expected.Version, actual.Version)
			})
		})
	}
}

func TestReplacementResumesAfterFailureAtEachStep(t *testing.T) {
	failures := map[string]func(g *group, leader *node){
		"leader dies": func(_ *group, leader *node) { leader.Crash() },
		"power loss":  func(g *group, _ *node) { restartAllNodes(g) },
	}
	for name, injectFailure := range failures {
		for version := uint64(2); version <= 5; version++ {
			t.Run(fmt.Sprint(name, " at version ", version), func(t *testing.T) {
				runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
					startReplacement(t, leader, 2, g.AddNode())
					// The followers never learn that this version is committed.
					r := leader.Replica()
					g.SetFilter(func(_, _ *node, _ *peerpb.RaftMessage) deliveryRule {
						return deliveryRule{Drop: r.Descriptor().Version >= version}
					})
					g.WaitUntil("the step is applied", func() bool { return r.Descriptor().Version == version })
					injectFailure(g, leader)
					g.SetFilter(nil)
					waitForMembers(g, 1, 3, 4)
					putValues(t, g.WaitForLeader(), "key", 1)
				})
			})
		}
	}
}

// Only the demoted member learns that the joint configuration has ended, and it
// has the longest log. It cannot campaign, and refuses the vote that the others need.
func TestElectionSucceedsWhenOnlyDemotedMemberKnowsLastCommit(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		const demotionVersion = 4
		r, demoted := leader.Replica(), g.Nodes()[1]
		startReplacement(t, leader, 2, g.AddNode())
		g.SetFilter(func(_, to *node, _ *peerpb.RaftMessage) deliveryRule {
			return deliveryRule{Drop: r.Descriptor().Version == demotionVersion && to != demoted}
		})
		g.WaitUntil("the member is demoted", func() bool {
			return demoted.Replica().Descriptor().Version == demotionVersion
		})
		time.Sleep(10 * time.Millisecond)
		leader.Crash()
		g.SetFilter(nil)
		waitForMembers(g, 1, 3, 4)
	})
}

func TestWipedReplicaFailsAndIsRebuiltInPlace(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "key", 3)
		wiped := g.Nodes()[2]
		wiped.StartEmpty(3, leader.Replica().Descriptor())
		<-wiped.Replica().Done()
		require.ErrorIs(t, wiped.Replica().Err(), replica.ErrLogBehind)

		startReplacement(t, leader, 3, wiped)
		waitForMembers(g, 1, 2, 4)
		g.RequireEqualDigests()
	})
}

func TestWipedReplicaDoesNotVote(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		wiped, lagging, descriptor := g.Nodes()[1], g.Nodes()[2], leader.Replica().Descriptor()
		g.Isolate(lagging)
		putValues(t, leader, "key", 1)
		leader.Crash()
		wiped.StartEmpty(2, descriptor)
		g.SetFilter(nil)
		time.Sleep(10 * time.Second)
		require.Nil(t, lagging.Replica().TermState().Leader)

		leader.Restart()
		require.Equal(t, "value", readLocalValue(t, g.WaitForLeader(), "key0"))
	})
}

func TestOneReplacementAtATime(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		r, absent, other := leader.Replica(), g.AddNode(), g.AddNode()
		replaceMember := func(oldReplicaID uint64, target *node) error {
			_, err := r.ReplaceMember(newContext(t), replica.NoControlEpoch, oldReplicaID, target.Member())
			return err
		}
		require.NoError(t, replaceMember(2, absent))
		require.NoError(t, replaceMember(2, absent))
		require.ErrorIs(t, replaceMember(3, other), replica.ErrChangeInProgress)
		require.NoError(t, r.CancelReplacement(newContext(t), replica.NoControlEpoch))
		waitForMembers(g, 1, 2, 3)

		// Learner 5 is lost, and learner 6 takes over its purpose.
		require.NoError(t, replaceMember(2, absent))
		startReplacement(t, leader, 5, absent)
		waitForMembers(g, 1, 3, 6)

		// Learner 7 never answers, and in time stops blocking other replacements.
		require.NoError(t, replaceMember(3, other))
		time.Sleep(20 * time.Second)
		startReplacement(t, leader, 6, g.AddNode())
		waitForMembers(g, 1, 3, 8)
	})
}

func TestVoterThatIsAddedDuringAPromotionIsPromoted(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		r, first, second := leader.Replica(), g.AddNode(), g.AddNode()
		startReplacement(t, leader, 0, first)
		// The next order waits for the entry that enters the joint configuration.
		g.SetFilter(func(from, to *node, _ *peerpb.RaftMessage) deliveryRule {
			if from == first || to == first {
				return deliveryRule{}
			}
			return deliveryRule{Delay: 100 * time.Millisecond}
		})
		g.WaitUntil("the learner has a snapshot", func() bool { return first.InstalledSnapshotCount() > 0 })
		time.Sleep(200 * time.Millisecond)
		_, err := r.ReplaceMember(newContext(t), replica.NoControlEpoch, 0, second.Member())
		assert.ErrorIs(t, err, replica.ErrChangeInProgress)
		assert.ErrorContains(t, err, "descriptor version 3 is a joint configuration")

		// Every order is refused until the leader has proposed the exit, which this one then waits for.
		synctest.Wait()
		require.EqualValues(t, 3, r.Descriptor().Version)
		g.SetFilter(nil)
		startReplacement(t, leader, 0, second)
		waitForMembers(g, 1, 2, 3, 4, 5)
	})
}

func TestReplaceMemberRefusesUnsafePlacement(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		for expected, target := range map[string]*peerpb.Member{
			"node-3 already has replica 3": {Node: "node-3", Rack: "rack-4", Address: "node-3:1"},
			`address ""`:                   {Node: "node-4", Rack: "rack-4"},
		} {
			_, err := leader.Replica().ReplaceMember(newContext(t), 1, 2, target)
			require.ErrorIs(t, err, replica.ErrRefused)
			require.ErrorContains(t, err, expected)
		}
		require.EqualValues(t, 1, leader.Replica().Descriptor().Version)
	})
}

func TestDescriptorFollowsChangedAddress(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		moved := g.Nodes()[2]
		moved.Crash()
		moved.SetAddress("new-address:1")
		moved.Restart()
		g.WaitUntil("the address is replicated", func() bool {
			return leader.Replica().Descriptor().FindMember(3).Address == "new-address:1"
		})
		g.RequireEqualDigests()
	})
}

func TestReportedThirdVoterSurvivesAPowerLossWithoutAnyOneVoter(t *testing.T) {
	for stoppedIndex := range 3 {
		t.Run(fmt.Sprint("without replica ", stoppedIndex+1), func(t *testing.T) {
			runGroup(t, replicatest.Options{VoterCount: 2}, func(t *testing.T, g *group, leader *node) {
				const promotionVersion = 4
				r := leader.Replica()
				g.SetFilter(func(_, _ *node, _ *peerpb.RaftMessage) deliveryRule {
					return deliveryRule{Drop: r.Descriptor().Version == promotionVersion}
				})
				startReplacement(t, leader, 0, g.AddNode())
				g.WaitUntil("the step is applied", func() bool { return r.Descriptor().Version == promotionVersion })
				g.SetFilter(nil)
				g.WaitUntil("the step is reported", func() bool { return r.Status().Cell.Version == promotionVersion })

				for _, n := range g.Nodes() {
					n.Crash()
				}
				for _, n := range g.ListOthers(g.Nodes()[stoppedIndex]) {
					n.Restart()
				}
				putValues(t, g.WaitForLeader(), "key", 1)
			})
		})
	}
}
