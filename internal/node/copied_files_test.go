package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestCopyOfTheSameGenerationWaitsForASilentReplica(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		oldCopy := r.b.disk.copyFiles()
		r.writeOnlyToAAndB("key")
		r.b.disk = oldCopy
		for range 2 { // A restart must not end the wait.
			r.restartOnly("b", "c", "w")
			r.requireNoLeaderFor(30 * time.Second)
		}

		r.a.start()
		r.waitUntilHealthy()
		r.requireKeys(testCell, "key")
		require.EqualValues(t, 2, r.b.findReplica(testCell).ReplicaId, "the copy catches up without a rebuild")

		time.Sleep(time.Second)
		r.restartOnly("b", "c")
		r.requireKeys(testCell, "key")
	})
}

func TestCopyKeepsItsVoteFloorWhenTheReplicaWithTheWriteStopsAgain(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		oldCopy := r.b.disk.copyFiles()
		r.writeOnlyToAAndB("key")
		// As a copy that cannot reach c, a answers probes and sends no Raft message.
		r.a.disk, r.b.disk = r.a.disk.copyFiles(), oldCopy
		r.setBlocked("a", "c", true)
		r.a.start()
		r.b.start()
		time.Sleep(10 * time.Second)
		r.a.powerOff()
		r.requireNoLeaderFor(30 * time.Second)

		r.network.Heal()
		r.a.start()
		r.waitUntilHealthy()
		r.requireKeys(testCell, "key")
	})
}

// deleteStorageID stops the node and leaves the manifest that protocol version 3 writes.
func (m *testMachine) deleteStorageID() {
	m.powerOff()
	t, path, manifest := m.region.t, testReplicaPath+"/manifest", &peerpb.ReplicaManifest{}
	content, err := atomicfile.ReadChecksummed(m.disk, path)
	require.NoError(t, err)
	require.NoError(t, manifest.UnmarshalVT(content))
	manifest.StorageId = nil
	content, err = manifest.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, atomicfile.WriteChecksummed(m.disk, path, content))
}

func TestUpgradedReplicaRestartsWithoutOneRackAndRecordsItsStorageID(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.restartOnly()
		r.b.deleteStorageID()
		r.restartOnly("b", "c")
		require.NoError(t, r.putObject(testCell, "first-key"))

		r.restartOnly("a", "b", "c", "w")
		r.waitUntilHealthy()
		r.restartOnly()
		r.b.disk = r.b.disk.copyFiles()
		r.restartOnly("b", "c")
		r.requireNoLeaderFor(30 * time.Second)
	})
}

// Nodes b and c have exactly the state of a power loss before the write, after which they must serve.
func TestRollbackInPlaceWhileTheOtherReplicaWithTheWriteIsDown(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		snapshot := r.b.disk.copySyncedData()
		r.writeOnlyToAAndB("key")
		r.b.disk = snapshot
		r.restartOnly("b", "c")
		r.requireRollbackLosesKey()
	})
}

// requireRollbackLosesKey shows why docs/reference/guarantees.md assumes that reverted and unreachable voters
// together are a minority: the cell serves, and lacks the acknowledged "key".
func (r *testRegion) requireRollbackLosesKey() {
	require.NoError(r.t, r.putObject(testCell, "later-key"))
	request := &cellindexv1.GetObjectRequest{Account: testAccount, Bucket: r.findBucket(testCell), Key: "key"}
	_, err := r.client.GetObject(r.t.Context(), request)
	require.ErrorIs(r.t, err, cellindexv1.Error_NO_SUCH_KEY)
}
