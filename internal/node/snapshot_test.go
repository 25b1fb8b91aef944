package node

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
)

// stallSnapshots blocks each snapshot that the machine receives until the test ends.
func (m *testMachine) stallSnapshots(stalledCount *atomic.Int64) {
	ctx := m.region.t.Context()
	m.disk.fault.Store(&writeFault{".log.unverified", func() error {
		stalledCount.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}})
}

// Four recipients would accept eight snapshots, which the control cell does not limit by sender.
func TestEachVoterSendsAtMostTwoSnapshots(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const recipientCount, voterCount = 4, 3
		r := newTestRegion(t)
		var stalledCount atomic.Int64
		for i := range recipientCount {
			r.spares = append(r.spares, r.newMachine(fmt.Sprint("b", i)))
		}
		r.startAll()
		r.initialize(2 * recipientCount)
		for i, cell := range r.routingMap.DataCells() {
			recipient := r.spares[i/2]
			recipient.stallSnapshots(&stalledCount)
			target := &peerpb.Member{Node: recipient.name, Rack: recipient.describe().Rack, Address: recipient.address}
			_, err := r.findLeader(cell.ID).ReplaceMember(t.Context(), replica.NoControlEpoch, 2, target)
			require.NoError(t, err)
		}
		time.Sleep(12 * time.Second)
		require.EqualValues(t, 2*voterCount, stalledCount.Load())
	})
}

func TestStalledSnapshotsAreLimitedAndTimeOut(t *testing.T) {
	runInRegion(t, 4, func(t *testing.T, r *testRegion) {
		// With two senders, only the receiver's limit applies.
		require.NoError(t, r.findLeader(1).TransferLeadership(t.Context(), 3))
		require.NoError(t, r.findLeader(2).TransferLeadership(t.Context(), 3))
		r.b.powerOff()
		r.b.wipeDisk()
		var stalledCount atomic.Int64
		r.b.stallSnapshots(&stalledCount)
		r.b.start()

		r.waitUntil("every cell has a learner on b", func() bool { return len(r.b.node.Report().Replicas) == 4 })
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 2, stalledCount.Load())
		require.NoError(t, r.putObject(testCell, "key"))

		// The first two transfers stay stalled.
		r.b.disk.fault.Store(nil)
		for _, cell := range r.routingMap.DataCells() {
			r.waitForRebuild(r.b, cell.ID)
		}
	})
}

const slowRebuildSize = 1_000_000

// startSlowRebuild gives b an empty disk, to which slowRebuildSize bytes take about 20 s.
func startSlowRebuild(t *testing.T, r *testRegion) {
	const keySize = 1000
	for range slowRebuildSize / keySize {
		random := make([]byte, base64.RawURLEncoding.DecodedLen(keySize))
		_, _ = rand.Read(random)
		require.NoError(t, r.putObject(testCell, base64.RawURLEncoding.EncodeToString(random)))
	}
	r.b.powerOff()
	r.b.wipeDisk()
	r.b.config.SnapshotBytesPerSecond = 40 << 10
	r.b.start()
}

// requireRebuildDespite calls interrupt too often for a snapshot that starts again from zero.
func (r *testRegion) requireRebuildDespite(interrupt func()) {
	startSlowRebuild(r.t, r)
	interruptionCount := 0
	for ; r.b.findReplica(testCell).GetStatus().GetAppliedIndex() == 0; interruptionCount++ {
		require.Less(r.t, interruptionCount, 20)
		time.Sleep(8 * time.Second)
		interrupt()
	}
	require.Greater(r.t, interruptionCount, 2)
	r.waitForRebuild(r.b, testCell)
}

func TestSnapshotResumesAfterEachInterruption(t *testing.T) {
	runInRegion(t, 1, func(_ *testing.T, r *testRegion) {
		r.requireRebuildDespite(func() { r.network.ResetConnections("b", []string{"a", "c"}) })
	})
}

// requireDamagedSenderIsSuspect damages the large table of sender before b has received it.
func (r *testRegion) requireDamagedSenderIsSuspect(sender *testMachine) {
	sender.rewriteFiles("store", ".sst", func(content []byte) []byte {
		if len(content) > 100<<10 {
			content[len(content)/2]++
		}
		return content
	})
	r.waitUntil("the sender is suspect", func() bool {
		require.Zero(r.t, r.b.findReplica(testCell).GetStatus().GetAppliedIndex())
		return sender.findReplica(testCell).State == peerpb.ReplicaReport_SUSPECT
	})
}

func TestSnapshotDoesNotSpreadADamagedTable(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		startSlowRebuild(t, r)
		r.setBlocked("c", "b", true)
		r.requireDamagedSenderIsSuspect(r.a)
	})
}

// waitForSnapshotSource returns the node from which b receives files.
func (r *testRegion) waitForSnapshotSource() string {
	var sourceID uint64
	target := &peerpb.HostTarget{RegionId: r.routingMap.RegionID(), Node: "b", CellId: uint32(testCell)}
	r.waitUntil("b receives files", func() bool {
		response, _ := r.b.node.host.ProbeReplica(r.t.Context(), target)
		sourceID = response.GetSnapshotSourceId()
		return sourceID != 0
	})
	return r.findLeader(testCell).Descriptor().FindMember(sourceID).Node
}

func TestFollowerSendsTheSnapshot(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		startSlowRebuild(t, r)
		require.Equal(t, "c", r.waitForSnapshotSource())
		require.NoError(t, r.putObject(testCell, "concurrent"))
		r.waitForRebuild(r.b, testCell)
		require.EqualValues(t, 1, r.b.findReplica(testCell).Status.Counters.SnapshotsInstalled)
	})
}

func TestLeaderDoesNotFlushForASnapshotOfItsFollower(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		startSlowRebuild(t, r)
		require.Equal(t, "c", r.waitForSnapshotSource())
		require.Less(t, r.c.findReplica(testCell).UnflushedBytes, r.a.findReplica(testCell).UnflushedBytes)
	})
}

func TestDelegatedSnapshotDoesNotSpreadADamagedTable(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		startSlowRebuild(t, r)
		r.requireDamagedSenderIsSuspect(r.c)
		require.Equal(t, peerpb.ReplicaReport_RUNNING, r.a.findReplica(testCell).State)
	})
}

func TestLeaderSendsTheSnapshotIfItsFollowerCannot(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		startSlowRebuild(t, r)
		r.setBlocked("c", "b", true)
		require.Equal(t, "a", r.waitForSnapshotSource())
		r.setBlocked("c", "b", false)
		r.waitForRebuild(r.b, testCell)
	})
}

func TestSnapshotResumesAfterEachLeaderChange(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.requireRebuildDespite(func() {
			require.NoError(t, r.findLeader(testCell).TransferLeadership(t.Context(), 0))
		})
	})
}

func TestSlowSnapshotConvergesUnderWrites(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		startSlowRebuild(t, r)
		for i := range 10 {
			time.Sleep(time.Second)
			require.NoError(t, r.putObject(testCell, fmt.Sprint("concurrent-", i)))
		}
		require.Zero(t,
			r.b.findReplica(testCell).Status.AppliedIndex,
			"the rate limit must still hold the snapshot back",
		)
		r.waitForRebuild(r.b, testCell)
		require.EqualValues(t, 1, r.b.findReplica(testCell).Status.Counters.SnapshotsInstalled)
	})
}
