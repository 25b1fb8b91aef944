package node

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestLearnerIDIsCreatedInOnlyOneDataDirectory(t *testing.T) {
	for name, restartsLeader := range map[string]bool{"same leader": false, "new term": true} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				r.b.powerOff()
				r.b.wipeDisk()
				r.b.disk.fault.Store(&writeFault{"received", func() error { return syscall.ENOSPC }})
				r.b.start()
				r.waitUntil("b has a learner", func() bool { return r.b.findReplica(testCell) != nil })
				firstID := r.b.findReplica(testCell).ReplicaId
				r.b.powerOff()
				if restartsLeader {
					r.restartOnly("a", "c", "w")
				}

				r.b.wipeDisk()
				r.b.start()
				r.waitForRebuild(r.b, testCell)
				require.Greater(t, r.b.findReplica(testCell).ReplicaId, firstID)
			})
		})
	}
}

func TestDirectoryOfAnInterruptedInitWaitsForASilentReplica(t *testing.T) {
	runOnEmptyNodes(t, func(t *testing.T, r *testRegion) {
		r.c.disk.fault.Store(&writeFault{"cell-001", func() error {
			time.Sleep(time.Second) // Node b creates its voter meanwhile.
			return syscall.EIO
		}})
		require.ErrorContains(t, r.callInitialize(1), "create cell-001")
		r.restartOnly()
		firstDisk := r.b.disk
		r.b.wipeDisk()
		r.startAll()
		require.NoError(t, r.callInitialize(1))
		r.adoptStoredMap()
		request := &cellindexv1.CreateBucketRequest{Account: testAccount, Bucket: r.findBucket(testCell)}
		_, err := r.client.CreateBucket(t.Context(), request)
		require.NoError(t, err)

		r.writeOnlyToAAndB("key")
		r.b.disk = firstDisk
		for range 2 { // At the second start, b has the routing map.
			r.restartOnly("b", "c", "w", "x", "y")
			r.requireNoLeaderFor(20 * time.Second)
		}
		r.a.start()
		r.waitUntilHealthy()
		r.requireKeys(testCell, "key")
	})
}
