package node

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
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
