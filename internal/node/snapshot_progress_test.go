package node

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/storage/shipping"
)

func TestSnapshotResumesAfterEachFailedWriteOfATable(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		var failureCount atomic.Int64
		r.requireRebuildDespite(func() {
			disk := r.b.disk
			disk.fault.Store(&writeFault{shipping.PartialSuffix, func() error {
				disk.fault.Store(nil)
				failureCount.Add(1)
				return syscall.ENOSPC
			}})
		})
		require.Greater(t, failureCount.Load(), int64(1))
	})
}

// A sender that times out deletes its checkpoint, and the next attempt creates one.
func TestSnapshotThatProgressesOutlastsTheIdleTimeout(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		startSlowRebuild(t, r)
		var checkpointWriteCount atomic.Int64
		r.findMachine(r.waitForSnapshotSource()).disk.fault.Store(&writeFault{"checkpoint", func() error {
			checkpointWriteCount.Add(1)
			return nil
		}})
		initialBytes := r.b.findReplica(testCell).Status.Counters.SnapshotBytesReceived
		time.Sleep(17 * time.Second) // The idle timeout is 15 s.
		require.Greater(t, r.b.findReplica(testCell).Status.Counters.SnapshotBytesReceived, initialBytes)
		require.Zero(t, r.b.findReplica(testCell).Status.AppliedIndex, "the snapshot must still be in progress")
		require.Zero(t, checkpointWriteCount.Load())
		r.waitForRebuild(r.b, testCell)
	})
}
