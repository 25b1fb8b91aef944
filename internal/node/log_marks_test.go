package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// restoreReplica replaces the test cell's directory by the one on source. That is
// complete, because the node's journal could otherwise add the writes that the test needs it to lack.
func (m *testMachine) restoreReplica(source *testDisk) {
	completeLog(m.region.t, source)
	require.NoError(m.region.t, m.disk.RemoveAll(testReplicaPath))
	_, err := vfs.Clone(source, m.disk, testReplicaPath, testReplicaPath)
	require.NoError(m.region.t, err)
}

func TestOldCopyOfOneReplicaIsSuspectAfterAnInterveningStart(t *testing.T) {
	for name, damage := range map[string]func(machine *testMachine, oldCopy *testDisk){
		"with a corrupt log":      func(m *testMachine, _ *testDisk) { m.rewriteFiles("log", ".log", flipFirstByte) },
		"with a corrupt manifest": func(m *testMachine, _ *testDisk) { m.rewriteFiles("", "manifest", flipFirstByte) },
		"on an empty disk":        func(m *testMachine, _ *testDisk) { m.wipeDisk() },
		"on the old disk":         func(m *testMachine, oldCopy *testDisk) { m.disk = oldCopy.copySyncedData() },
		"without the replica": func(m *testMachine, _ *testDisk) {
			require.NoError(m.region.t, m.disk.RemoveAll(testReplicaPath))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				r.c.isolate()
				oldCopy := r.b.disk.copySyncedData()
				require.NoError(t, r.putObject(testCell, "key"))
				time.Sleep(3 * time.Second)
				r.writeOnlyToAAndB("later-key")
				damage(r.b, oldCopy)
				r.b.start()
				time.Sleep(5 * time.Second)
				r.b.powerOff()
				r.b.restoreReplica(oldCopy)
				r.b.start()
				r.requireNoLeaderFor(20 * time.Second)
				require.Equal(t, peerpb.ReplicaReport_SUSPECT, r.b.findReplica(testCell).State)

				r.a.start()
				r.waitForRebuild(r.b, testCell)
				r.requireKeys(testCell, "key", "later-key")
			})
		})
	}
}
