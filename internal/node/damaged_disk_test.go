package node

import (
	"bytes"
	"io"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const testReplicaPath = "/data/replicas/cell-001.1"

func TestWipedLeaderIsRebuiltInPlace(t *testing.T) {
	runInRegion(t, 3, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.putObject(testCell, "key"))
		r.a.powerOff()
		r.a.wipeDisk()
		r.a.start()

		for _, cell := range r.routingMap.DataCells() {
			r.waitForRebuild(r.a, cell.ID)
		}
		r.requireKeys(testCell, "key")
		require.NotNil(t, r.a.node.maps.Current())
	})
}

// writeOnlyToAAndB has a and b acknowledge a write that c lacks, and powers both off.
func (r *testRegion) writeOnlyToAAndB(key string) {
	reconnect := r.c.isolate()
	require.NoError(r.t, r.putObject(testCell, key))
	r.a.powerOff()
	r.b.powerOff()
	reconnect()
}

func (r *testRegion) requireNoLeaderFor(duration time.Duration) {
	r.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		require.Empty(r.t, r.getStatus().Cells[0].Leader)
	}
}

func TestWipedReplicaDoesNotElectALaggingOne(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.writeOnlyToAAndB("key")
		r.b.wipeDisk()
		r.b.start()
		r.requireNoLeaderFor(20 * time.Second)

		r.a.start()
		r.waitForRebuild(r.b, testCell)
		r.requireKeys(testCell, "key")
	})
}

func TestOldCopyDoesNotElectALaggingReplicaWhileAWitnessIsReachable(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.c.isolate()
		oldCopy := r.b.disk.copySyncedData()
		time.Sleep(3 * time.Second)
		r.writeOnlyToAAndB("key")
		r.b.disk = oldCopy
		r.b.start()
		r.requireNoLeaderFor(20 * time.Second)
		require.Contains(t, r.b.findReplica(testCell).Detail, "but w has witnessed")

		r.w.powerOff()
		r.b.powerOff()
		r.b.start()
		require.Equal(t,
			peerpb.ReplicaReport_SUSPECT,
			r.b.findReplica(testCell).State,
			"suspicion must outlast the witness",
		)

		r.w.start()
		r.a.start()
		r.waitForRebuild(r.b, testCell)
		r.requireKeys(testCell, "key")
	})
}

func TestCopyOfTheSameGenerationDoesNotOutvoteAReachableReplica(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		oldCopy := r.b.disk.copySyncedData()
		r.writeOnlyToAAndB("key")
		r.b.disk = oldCopy
		// While a opens its log slowly, b and c have the time and the votes for an election.
		r.a.disk.fault.Store(&writeFault{testReplicaPath, func() error {
			r.a.disk.fault.Store(nil)
			time.Sleep(2 * time.Second)
			return nil
		}})
		r.a.start()
		r.b.start()

		r.waitUntilHealthy()
		r.requireKeys(testCell, "key")
		require.EqualValues(t, 2, r.b.findReplica(testCell).ReplicaId, "no witness can detect this copy")
	})
}

func (m *testMachine) readFile(filePath string) []byte {
	file, err := m.disk.Open(filePath)
	require.NoError(m.region.t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(m.region.t, err)
	return content
}

// rewriteFiles changes each file with suffix in a subdirectory of the test cell's replica.
func (m *testMachine) rewriteFiles(subdirectory, suffix string, change func([]byte) []byte) {
	for _, name := range m.listDirectory(path.Join(testReplicaPath, subdirectory)) {
		if strings.HasSuffix(name, suffix) {
			filePath := path.Join(testReplicaPath, subdirectory, name)
			require.NoError(m.region.t, atomicfile.Write(m.disk, filePath, change(m.readFile(filePath))))
		}
	}
}

func flipFirstByte(content []byte) []byte {
	content[0] ^= 0xff
	return content
}

func TestDamagedReplicaIsRebuiltAndItsNeighborIsNot(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *testRegion){
		"corrupt manifest": func(_ *testing.T, r *testRegion) { r.b.rewriteFiles("", "manifest", flipFirstByte) },
		"corrupt table":    func(_ *testing.T, r *testRegion) { r.b.rewriteFiles("store", ".sst", flipFirstByte) },
		"corrupt log entry": func(t *testing.T, r *testRegion) {
			completeLog(t, r.b.disk)
			r.b.rewriteFiles("log", "", func(content []byte) []byte {
				return bytes.ReplaceAll(content, []byte("first-key"), []byte("wrong-key"))
			})
		},
		"missing log": func(t *testing.T, r *testRegion) {
			require.NoError(t, r.b.disk.RemoveAll(testReplicaPath+"/log"))
		},
		"missing store": func(t *testing.T, r *testRegion) {
			require.NoError(t, r.b.disk.RemoveAll(testReplicaPath+"/store"))
		},
		"files of another node": func(t *testing.T, r *testRegion) {
			require.NoError(t, r.b.disk.RemoveAll(testReplicaPath))
			_, err := vfs.Clone(r.c.disk.copySyncedData(), r.b.disk, testReplicaPath, testReplicaPath)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 2, func(t *testing.T, r *testRegion) {
				keys := []string{"first-key", "second-key", "third-key"}
				for _, key := range keys {
					require.NoError(t, r.putObject(testCell, key))
					time.Sleep(100 * time.Millisecond)
				}
				r.b.powerOff()
				damage(t, r)
				r.b.start()

				r.waitForRebuild(r.b, testCell)
				r.requireKeys(testCell, keys...)
				require.EqualValues(t, 2, r.b.findReplica(testCell+1).ReplicaId)
			})
		})
	}
}
