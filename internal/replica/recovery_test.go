package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// truncationDelay lets every replica truncate its log.
const truncationDelay = 11 * time.Second

func restartAllNodes(g *group) {
	for _, n := range g.Nodes() {
		n.Crash()
	}
	for _, n := range g.Nodes() {
		n.Restart()
	}
}

func TestAcknowledgedWritesSurvivePowerLoss(t *testing.T) {
	var effects kv.Batch
	effects.Set([]byte("initial"), []byte("value"))
	runGroup(t, replicatest.Options{InitialEffects: effects}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "flushed", 5)
		require.NoError(t, leader.Store().Flush())
		time.Sleep(truncationDelay)
		putValues(t, leader, "logged", 5)
		restartAllNodes(g)
		for _, key := range []string{"initial", "flushed4", "logged4"} {
			require.Equal(t, "value", readLocalValue(t, g.WaitForLeader(), key), key)
		}
		g.RequireEqualDigests()
	})
}

func TestLeaderRestartsWithStoreAheadOfItsLog(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		// Only the next operation, which is a log write, is delayed.
		disk := leader.Disk()
		disk.SetHook(func() error {
			disk.SetHook(nil)
			time.Sleep(500 * time.Millisecond)
			return nil
		})
		putValues(t, leader, "key", 5)
		require.NoError(t, leader.Store().Flush())
		status := leader.Replica().Status()
		require.Equal(t, status.LastIndex+5, status.AppliedIndex)

		restartAllNodes(g)
		require.Equal(t, "value", readLocalValue(t, g.WaitForLeader(), "key4"))
		g.RequireEqualDigests()
	})
}

func TestWriteWaitsForMajorityOfDisks(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		t.Cleanup(leader.Disk().Stall())
		resume := g.Nodes()[1].Disk().Stall()
		command := proposeIncrement(leader.Replica(), "counter")
		time.Sleep(300 * time.Millisecond)
		require.Empty(t, command.result)
		resume()
		require.NoError(t, <-command.result)
	})
}

func TestLogIsRetainedForLaggingFollower(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		lagging := g.Nodes()[2]
		lagging.Crash()
		for range 5 {
			require.NoError(t, putValue(newContext(t), leader, "large", strings.Repeat("x", 600<<10)))
			putValues(t, leader, "key", 40)
		}
		for _, n := range g.ListOthers(lagging) {
			require.NoError(t, n.Store().Flush())
		}
		time.Sleep(truncationDelay)
		require.NoError(t, leader.Replica().TransferLeadership(newContext(t), 0))

		lagging.Restart()
		g.RequireEqualDigests()
		require.Zero(t, lagging.InstalledSnapshotCount())
	})
}

func TestSnapshotIsRetriedAndCatchesUpWithConcurrentWrites(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		attemptCount := 0
		g.SetFilter(func(_, _ *node, message *peerpb.RaftMessage) deliveryRule {
			if message != nil {
				return deliveryRule{}
			}
			attemptCount++
			return deliveryRule{Drop: attemptCount == 1, Delay: truncationDelay}
		})
		target := g.AddNode()
		startReplacement(t, leader, 3, target)
		for range 8 {
			putValues(t, leader, "key", 30)
			require.NoError(t, leader.Store().Flush())
			time.Sleep(truncationDelay / 5)
		}
		waitForMembers(g, 1, 2, 4)
		g.SetFilter(nil)
		require.Equal(t, 2, attemptCount)
		restartAllNodes(g)
		g.RequireEqualDigests()
	})
}

func TestRecoverStartsNewIncarnationFromUncommittedTail(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "key", 3)
		survivor := g.Nodes()[1]
		time.Sleep(5 * time.Millisecond)
		status := survivor.Replica().Status()
		require.Less(t, status.CommitIndex, status.LastIndex)

		descriptor := status.Cell.CloneVT()
		descriptor.Incarnation++
		descriptor.Members = descriptor.Members[1:2]
		survivor.Recover(descriptor)

		// The old incarnation's replicas keep running, and must not interfere.
		oldNodes := g.ListOthers(survivor)
		require.Equal(t, survivor, g.WaitForLeader(oldNodes...))
		putValues(t, leader, "old", 1)
		for range 2 {
			startReplacement(t, survivor, 0, g.AddNode())
		}
		for _, n := range oldNodes {
			n.Crash()
		}
		waitForMembers(g, 2, 4, 5)
		g.RequireEqualDigests()
		require.Equal(t, "value", readLocalValue(t, survivor, "key2"))
		require.Empty(t, readLocalValue(t, survivor, "old0"))
	})
}

func TestDigestsRevealDivergence(t *testing.T) {
	runGroup(t, replicatest.Options{VoterCount: 5}, func(t *testing.T, g *group, leader *node) {
		g.RequireEqualDigests()
		var effects kv.Batch
		effects.Set([]byte("unreplicated"), nil)
		store := g.Nodes()[2].Store()
		index, term := store.Applied()
		require.NoError(t, store.Apply(index, term, effects))
		g.Nodes()[3].Crash()

		report, err := leader.Replica().CompareDigests(newContext(t))
		require.NoError(t, err)
		require.Equal(t, report.Digests[0].Digest, report.Digests[1].Digest)
		require.NotEmpty(t, report.Digests[2].Digest)
		require.NotEqual(t, report.Digests[0].Digest, report.Digests[2].Digest)
		require.Empty(t, report.Digests[3].Digest)
	})
}

func TestScrubDoesNotWaitForAStalledDisk(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		defer g.Nodes()[1].Disk().Stall()()
		report, err := leader.Replica().CompareDigests(newContext(t))
		require.NoError(t, err)
		require.Empty(t, report.Digests[1].Digest)
		require.Equal(t, report.Digests[0].Digest, report.Digests[2].Digest)
	})
}
