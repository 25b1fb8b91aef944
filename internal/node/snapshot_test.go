package node

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestStalledSnapshotsAreLimitedAndTimeOut(t *testing.T) {
	runInRegion(t, 4, func(t *testing.T, r *testRegion) {
		// With two senders, only the receiver's limit applies.
		require.NoError(t, r.findLeader(1).TransferLeadership(t.Context(), 3))
		require.NoError(t, r.findLeader(2).TransferLeadership(t.Context(), 3))
		r.b.powerOff()
		r.b.wipeDisk()
		var stalledCount atomic.Int64
		r.b.disk.fault.Store(&writeFault{".log.unverified", func() error {
			stalledCount.Add(1)
			<-t.Context().Done()
			return t.Context().Err()
		}})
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
