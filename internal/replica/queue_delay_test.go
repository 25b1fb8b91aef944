package replica_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// queueDelays holds the queue delay of each replica ID. The default is 0.
type queueDelays [6]atomic.Int64

func (d *queueDelays) setDelay(delay time.Duration, nodes ...*node) {
	for _, n := range nodes {
		d[n.ReplicaID()].Store(int64(delay))
	}
}

func (d *queueDelays) newOptions() replicatest.Options {
	return replicatest.Options{GetQueueDelay: func(n *node) time.Duration {
		return time.Duration(d[n.ReplicaID()].Load())
	}}
}

func TestLeadershipGoesToTheFollowerWithoutAQueue(t *testing.T) {
	for name, endLeadership := range map[string]func(*testing.T, *group, *node){
		"slow leader": func(_ *testing.T, g *group, leader *node) {
			delayMessages(g, func(sender *node) bool { return sender == leader })
		},
		"shutdown": func(t *testing.T, _ *group, leader *node) {
			require.NoError(t, leader.Replica().TransferLeadership(newContext(t), 0))
		},
		"crash": func(_ *testing.T, _ *group, leader *node) { leader.Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			for idleIndex := range 2 {
				var delays queueDelays
				runGroup(t, delays.newOptions(), func(t *testing.T, g *group, leader *node) {
					followers := g.ListOthers(leader)
					delays.setDelay(2*time.Second, leader, followers[1-idleIndex])
					time.Sleep(time.Second)
					endLeadership(t, g, leader)
					time.Sleep(3 * time.Second)
					require.Equal(t, followers[idleIndex].Name, g.WaitForLeader().Name)
				})
			}
		})
	}
}

func TestSlowLeaderStaysOnlyWhileItsFollowersHaveLongerQueues(t *testing.T) {
	var delays queueDelays
	runGroup(t, delays.newOptions(), func(t *testing.T, g *group, leader *node) {
		delays.setDelay(2*time.Second, g.ListOthers(leader)...)
		delayMessages(g, func(sender *node) bool { return sender == leader })
		time.Sleep(10 * time.Second)
		require.Zero(t, leader.Replica().Status().Counters.SlowTransfers)

		delays.setDelay(2*time.Second, leader)
		time.Sleep(3 * time.Second)
		require.NotEqual(t, leader.Name, g.WaitForLeader().Name)
	})
}

// A backlog would follow the leadership.
func TestLeaderDoesNotLeaveBecauseOfItsQueue(t *testing.T) {
	var delays queueDelays
	runGroup(t, delays.newOptions(), func(t *testing.T, g *group, leader *node) {
		delays.setDelay(2*time.Second, leader)
		time.Sleep(10 * time.Second)
		require.Equal(t, leader.Name, g.WaitForLeader().Name)
	})
}

// The balancer and drains name the successor. A shutdown names none.
func TestQueuesOfFollowersBlockNoRequestedTransfer(t *testing.T) {
	for _, namesSuccessor := range []bool{false, true} {
		var delays queueDelays
		runGroup(t, delays.newOptions(), func(t *testing.T, g *group, leader *node) {
			delays.setDelay(2*time.Second, g.ListOthers(leader)...)
			time.Sleep(time.Second)
			for _, member := range leader.Replica().Status().Members {
				require.False(t, member.Slow)
			}
			var successorID uint64
			if namesSuccessor {
				successorID = g.ListOthers(leader)[0].ReplicaID()
			}
			require.NoError(t, leader.Replica().TransferLeadership(newContext(t), successorID))
			require.NotEqual(t, leader.Name, g.WaitForLeader().Name)
		})
	}
}
