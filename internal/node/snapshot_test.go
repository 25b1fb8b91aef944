package node

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledSnapshotsAreLimitedAndTimeOut(t *testing.T) {
	runInRegion(t, 4, func(t *testing.T, r *testRegion) {
		// With two senders, only the receiver's limit applies.
		require.NoError(t, r.findLeader(1).TransferLeadership(t.Context(), 3))
		require.NoError(t, r.findLeader(2).TransferLeadership(t.Context(), 3))
		r.b.powerOff()
		r.b.wipeDisk()
		var stalledCount atomic.Int64
		r.b.disk.fault.Store(&writeFault{"/store/incoming/", func() error {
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

func TestSlowSnapshotConvergesUnderWrites(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		const keyCount, keySize, bytesPerSecond = 300, 1000, 16 << 10
		for i := range keyCount {
			require.NoError(t, r.putObject(testCell, fmt.Sprint(i, strings.Repeat("k", keySize))))
		}
		r.b.powerOff()
		r.b.wipeDisk()
		r.b.config.SnapshotBytesPerSecond = bytesPerSecond
		r.b.start()

		for i := range 10 {
			time.Sleep(time.Second)
			require.NoError(t, r.putObject(testCell, fmt.Sprint("concurrent-", i)))
		}
		require.Zero(t, r.b.findReplica(testCell).Status.AppliedIndex, "the rate limit must still hold the snapshot back")
		r.waitForRebuild(r.b, testCell)
		require.EqualValues(t, 1, r.b.findReplica(testCell).Status.Counters.SnapshotsInstalled)
	})
}
