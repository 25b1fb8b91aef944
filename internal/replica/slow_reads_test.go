package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// diskMeters holds the meter of each replica ID.
type diskMeters [4]scheduling.DiskMeter

func (m *diskMeters) newOptions() replicatest.Options {
	return replicatest.Options{GetDiskMeter: func(n *node) *scheduling.DiskMeter { return &m[n.ReplicaID()] }}
}

// saturateWhileLeading keeps the disk of each of nodes busy with readerCount reads while that node leads.
func (m *diskMeters) saturateWhileLeading(t *testing.T, readsPerSecond, readerCount int, nodes ...*node) {
	latency := time.Second * time.Duration(readerCount) / time.Duration(readsPerSecond)
	for _, n := range nodes {
		running, meter := n.Replica(), &m[n.ReplicaID()]
		for i := range readerCount {
			go func() {
				delay := time.Second * time.Duration(i) / time.Duration(readsPerSecond)
				for concurrent.Sleep(t.Context(), delay) {
					for running.TermState().Serving && t.Context().Err() == nil {
						meter.BeginRead()
						concurrent.Sleep(t.Context(), latency)
						meter.EndRead()
					}
					delay = latency
				}
			}()
		}
	}
}

func countSlowTransfers(nodes ...*node) (count uint64) {
	for _, n := range nodes {
		count += n.Replica().Status().Counters.SlowTransfers
	}
	return count
}

func TestLeaderWhoseDiskReadsSlowlyLeavesAndStaysAway(t *testing.T) {
	var meters diskMeters
	runGroup(t, meters.newOptions(), func(t *testing.T, g *group, slow *node) {
		meters.saturateWhileLeading(t, 50, 16, slow)
		time.Sleep(2 * time.Second)
		require.False(t, slow.Replica().TermState().Serving)

		successor := g.WaitForLeader(slow).Replica()
		time.Sleep(scheduling.SlowDiskLifetime / 2)
		require.ErrorIs(t, successor.TransferLeadership(newContext(t), slow.ReplicaID()), replica.ErrRefused)
		time.Sleep(scheduling.SlowDiskLifetime / 2)
		require.NoError(t, successor.TransferLeadership(newContext(t), slow.ReplicaID()))
	})
}

// The reads wait as long as on a slow disk, but their queue would follow the leadership.
func TestLeaderStaysOnAWorkingDiskThatItsLoadSaturates(t *testing.T) {
	var meters diskMeters
	runGroup(t, meters.newOptions(), func(t *testing.T, _ *group, leader *node) {
		meters.saturateWhileLeading(t, 120, 40, leader)
		time.Sleep(10 * time.Second)
		require.Zero(t, countSlowTransfers(leader))
	})
}

func TestLeadershipTriesEachOfEquallySlowDisksOnce(t *testing.T) {
	var meters diskMeters
	runGroup(t, meters.newOptions(), func(t *testing.T, g *group, leader *node) {
		nodes := append(g.ListOthers(leader), leader)
		meters.saturateWhileLeading(t, 50, 16, nodes...)
		time.Sleep(scheduling.SlowDiskLifetime - 10*time.Second)
		require.EqualValues(t, len(nodes)-1, countSlowTransfers(nodes...))
	})
}

// The calls of other cells have saturated every disk.
func TestLeaderAwaitsItsVotersReportsBeforeItLeavesASlowDisk(t *testing.T) {
	var meters diskMeters
	runGroup(t, meters.newOptions(), func(t *testing.T, g *group, leader *node) {
		for i := range meters {
			meters[i].BeginRead()
		}
		for range 4 {
			time.Sleep(3100 * time.Millisecond)
			require.NoError(t, g.WaitForLeader().Replica().TransferLeadership(newContext(t), 0))
		}
		require.Zero(t, countSlowTransfers(append(g.ListOthers(leader), leader)...))
	})
}

func TestLeaderThatIsAboutToStopTakesASuccessorThatDeclines(t *testing.T) {
	var meters diskMeters
	runGroup(t, meters.newOptions(), func(t *testing.T, g *group, declining *node) {
		meters.saturateWhileLeading(t, 50, 16, declining)
		time.Sleep(3 * time.Second)
		leader, successorID := g.WaitForLeader(declining), declining.ReplicaID()
		require.ErrorIs(t, leader.Replica().TransferLeadership(newContext(t), successorID), replica.ErrRefused)
		require.NoError(t, grantPermit(t, leader, "maintenance", leader.Name))
		require.NoError(t, leader.Replica().TransferLeadership(newContext(t), successorID))
	})
}
