package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// A round trip of 0 counts as unknown.
var shortLatencyOptions = replicatest.Options{Latency: time.Millisecond}

// On a congested link, the answers to a request for round trips take seconds. Here they never arrive.
func TestSlowLeaderLeavesBeforeItsRequestForRoundTripsIsAnswered(t *testing.T) {
	runGroup(t, shortLatencyOptions, func(t *testing.T, g *group, leader *node) {
		time.Sleep(2 * time.Second)
		g.SetFilter(func(_, to *node, message *peerpb.RaftMessage) deliveryRule {
			message.RequestsRoundTrip = false
			if to == leader {
				return deliveryRule{Delay: 100 * time.Millisecond}
			}
			return deliveryRule{}
		})
		time.Sleep(2 * time.Second)
		require.NotEqual(t, leader.Name, g.WaitForLeader().Name)
	})
}

// A congested link delivers the responses of each follower in bursts.
func TestSlowLeaderLeavesWhileAFollowerSeemsSilent(t *testing.T) {
	runGroup(t, shortLatencyOptions, func(t *testing.T, g *group, leader *node) {
		time.Sleep(2 * time.Second)
		silent, startTime := g.ListOthers(leader)[0], time.Now()
		g.SetFilter(func(from, to *node, message *peerpb.RaftMessage) deliveryRule {
			if to != leader {
				return deliveryRule{}
			}
			// Without an acknowledgement, only an early order starts the campaign.
			isDropped := from == silent || message.Type == peerpb.RaftMessage_APPEND_RESPONSE
			return deliveryRule{Drop: isDropped, Delay: 100 * time.Millisecond}
		})
		proposeIncrement(leader.Replica(), "counter")
		waitForServingNode(g, leader)
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}

func TestFaultyVoterDoesNotMakeTheOtherFollowerSlow(t *testing.T) {
	for _, rule := range []deliveryRule{{Drop: true}, {Delay: 100 * time.Millisecond}} {
		runGroup(t, shortLatencyOptions, func(t *testing.T, g *group, leader *node) {
			time.Sleep(2 * time.Second)
			faulty, healthy := g.ListOthers(leader)[0], g.ListOthers(leader)[1]
			g.SetFilter(func(from, _ *node, _ *peerpb.RaftMessage) deliveryRule {
				if from == faulty {
					return rule
				}
				return deliveryRule{}
			})
			for range 100 {
				time.Sleep(30 * time.Millisecond)
				for _, member := range leader.Replica().Status().Members {
					require.False(t, member.Slow && member.ReplicaId == healthy.ReplicaID())
				}
			}
			require.NoError(t, leader.Replica().TransferLeadership(newContext(t), healthy.ReplicaID()))
		})
	}
}

// A queue on the follower's own link delays its responses together with the calls that it forwards.
func TestBacklogReportOfTheOnlyDelayedFollowerCausesNoElection(t *testing.T) {
	runGroup(t, shortLatencyOptions, func(t *testing.T, g *group, leader *node) {
		reporter := g.ListOthers(leader)[0]
		delayMessages(g, func(sender *node) bool { return sender == reporter })
		time.Sleep(2 * time.Second)
		reporter.Replica().ReportLeaderFault(replica.LeaderBacklogged)
		time.Sleep(time.Second)
		require.Equal(t, leader.Name, g.WaitForLeader().Name)
	})
}
