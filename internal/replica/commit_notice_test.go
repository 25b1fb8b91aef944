package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// sleepPastNextTick returns once the messages of the next tick are delivered. The result is the time of
// the tick after that.
func sleepPastNextTick() time.Time {
	tickTime := time.Now().Truncate(replica.TickInterval).Add(replica.TickInterval)
	time.Sleep(time.Until(tickTime) + replica.TickInterval/10)
	return tickTime.Add(replica.TickInterval)
}

func TestFollowersApplyASystemEntryBeforeTheNextTick(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		nextTickTime := sleepPastNextTick()
		require.NoError(t, leader.Replica().FenceControlEpoch(newContext(t), 7))
		for _, n := range g.ListOthers(leader) {
			g.WaitUntil("the epoch is applied", func() bool { return n.Replica().Descriptor().ControlEpoch == 7 })
		}
		require.Less(t, time.Now(), nextTickTime)
	})
}

func TestBlockedReadCommitsItsEntryBeforeTheNextTick(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		nextTickTime := sleepPastNextTick()
		putValues(t, leader, "key", 1)
		follower := g.ListOthers(leader)[0]
		require.Less(t, follower.Replica().Status().CommitIndex, leader.Replica().Status().CommitIndex)

		requireValue(t, follower, "key0", "value")
		require.Less(t, time.Now(), nextTickTime)
	})
}

func TestHeartbeatDescribesTheCommittedAndTheReplicatedEntry(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(time.Second) // A new leader retains the log like its predecessor.
		sleepPastNextTick()
		current, lagging := g.Nodes()[1], g.Nodes()[2]
		replicatedIndex := lagging.Replica().Status().LastIndex
		lagging.Crash()
		putValues(t, leader, "key", 3)

		isolated := isolateReplica(g, leader)
		var heartbeat *message
		g.WaitUntil("the leader has sent a heartbeat", func() bool {
			for _, sent := range isolated.takeSent(peerpb.RaftMessage_HEARTBEAT) {
				if sent.To == current.ReplicaID() {
					heartbeat = sent
				}
			}
			return heartbeat != nil
		})
		require.Equal(t, replicatedIndex, heartbeat.Index)
		require.Equal(t, replicatedIndex+3, heartbeat.Commit)
		require.Equal(t, getTerm(leader), heartbeat.LogTerm)
		require.NotZero(t, heartbeat.CommitChecksum)
	})
}
