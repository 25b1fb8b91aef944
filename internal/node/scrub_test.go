package node

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
)

// divergeStore restarts the machine with one extra key in the test cell's store,
// under valid checksums.
func (m *testMachine) divergeStore() {
	t := m.region.t
	m.powerOff()
	defer m.start()
	engine := storage.NewEngine(storage.EngineConfig{FS: m.disk})
	defer engine.Close()
	store, err := engine.Open(testReplicaPath + "/store")
	require.NoError(t, err)
	var effects kv.Batch
	effects.Set([]byte("\x1fextra"), []byte(m.name))
	index, term := store.Applied()
	require.NoError(t, store.Apply(index, term, effects))
	require.NoError(t, store.Flush())
	require.NoError(t, store.Close())
}

func TestScheduledScrubRebuildsADivergentReplica(t *testing.T) {
	for role, leaderID := range map[string]uint64{"leader": 2, "follower": 1} {
		t.Run(role, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				for _, machine := range []*testMachine{r.a, r.b} {
					machine.powerOff()
					machine.config.ScrubInterval = 20 * time.Second
					machine.start()
				}
				r.b.divergeStore()
				r.waitUntilHealthy()
				require.NoError(t, r.findLeader(testCell).TransferLeadership(t.Context(), leaderID))

				r.waitForRebuild(r.b, testCell)
			})
		})
	}
}

func TestScrubWithoutAnAgreeingMajorityDiscardsNothing(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.b.divergeStore()
		r.c.divergeStore()
		r.waitUntilHealthy()

		require.False(t, r.scrubCell(testCell).Consistent)
		time.Sleep(5 * time.Second)
		for i, machine := range []*testMachine{r.a, r.b, r.c} {
			require.EqualValues(t, i+1, machine.findReplica(testCell).Status.GetReplicaId())
		}
		require.Contains(t, r.listProblemCodes(), "cell_diverged")
	})
}

// The running replica has these files open or cached, so only a restart would read
// the damage, possibly while another replica is down.
func TestScrubLeavesNoDamageForARestartToFind(t *testing.T) {
	for name, file := range map[string]struct{ subdirectory, suffix string }{
		"log":      {"log", ".log"},
		"manifest": {"", "manifest"},
		"table":    {"store", ".sst"},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				require.NoError(t, r.putObject(testCell, "before"))
				r.b.rewriteFiles(file.subdirectory, file.suffix, flipFirstByte)
				if !r.scrubCell(testCell).Consistent {
					r.waitForRebuild(r.b, testCell)
				}

				r.c.powerOff()
				r.b.powerOff()
				r.b.start()
				r.waitUntil("the cell accepts a write", func() bool { return r.putObject(testCell, "after") == nil })
				r.requireKeys(testCell, "after", "before")
			})
		})
	}
}

// One read fails, as in a large store, where a restart would not reach the sector again.
func TestScrubRebuildsAReplicaWithAnUnreadableSector(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG} {
		t.Run(errno.Error(), func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				r.b.disk.readErrno.Store(uintptr(errno))
				r.b.disk.unreadablePrefix.Store(new(testReplicaPath + "/store/OPTIONS"))
				require.False(t, r.scrubCell(testCell).Consistent)
				r.waitForRebuild(r.b, testCell)
			})
		})
	}
}

func TestScrubExemptsOnlyAJoiningReplica(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		// The scrub waits for c, so the replacement starts while it runs.
		reconnect := r.c.isolate()
		replacementResult := make(chan error, 1)
		time.AfterFunc(200*time.Millisecond, func() {
			replacementResult <- r.a.replaceMember(1, 2, r.w)
			reconnect()
		})

		response := r.scrubCell(testCell)
		require.NoError(t, <-replacementResult)
		require.True(t, response.Consistent, "%v", response)
		require.Len(t, response.Replicas, 4)
		for _, replica := range response.Replicas {
			require.Equal(t, replica.Node == r.w.name, replica.Joining, "%v", response)
		}

		r.waitUntilHealthy()
		r.c.powerOff()
		require.False(t, r.scrubCell(testCell).Consistent)
	})
}

func TestScrubRebuildsTwoDamagedReplicasInTurn(t *testing.T) {
	for name, damage := range map[string]struct {
		subdirectory, suffix string
		leaderID             uint64
	}{
		"logs of the followers":               {"log", ".log", 1},
		"tables of the followers":             {"store", ".sst", 1},
		"tables of the leader and a follower": {"store", ".sst", 2},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				require.NoError(t, r.findLeader(testCell).TransferLeadership(t.Context(), damage.leaderID))
				require.NoError(t, r.putObject(testCell, "before"))
				r.b.rewriteFiles(damage.subdirectory, damage.suffix, flipFirstByte)
				r.c.rewriteFiles(damage.subdirectory, damage.suffix, flipFirstByte)
				require.False(t, r.scrubCell(testCell).Consistent)
				for range 20 {
					require.NoError(t, r.putObject(testCell, "after"))
					time.Sleep(500 * time.Millisecond)
				}
				r.waitForRebuild(r.b, testCell)
				r.waitForRebuild(r.c, testCell)
				require.True(t, r.scrubCell(testCell).Consistent)
				r.requireKeys(testCell, "after", "before")
			})
		})
	}
}

func TestDamagedReplicaRunsWhileTheMajorityNeedsIt(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.c.powerOff()
		r.b.rewriteFiles("store", ".sst", flipFirstByte)
		require.False(t, r.scrubCell(testCell).Consistent)
		time.Sleep(5 * time.Second)
		require.NoError(t, r.putObject(testCell, "key"))
		require.Contains(t, r.listProblemCodes(), "cell_damaged")

		r.c.start()
		r.waitForRebuild(r.b, testCell)
	})
}

// The control cell would move the leadership off the reserved voter again.
func TestDamagedLeaderTransfersToNoReservedVoter(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.findLeader(testCell).TransferLeadership(t.Context(), 2))
		r.waitUntilHealthy()
		permit := &peerpb.Permit{OperationId: "maintenance", Nodes: []string{r.a.name}}
		require.NoError(t, r.findLeader(testCell).GrantPermit(t.Context(), 1, permit))
		r.b.rewriteFiles("store", ".sst", flipFirstByte)
		require.False(t, r.scrubCell(testCell).Consistent)
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 3, r.findLeader(testCell).Status().ReplicaId)
		require.Contains(t, fmt.Sprint(r.getStatus().Problems), "which waits for "+r.a.name+" (reserved)")

		require.NoError(t, r.findLeader(testCell).ReleasePermit(t.Context(), 1, permit.OperationId))
		r.waitForRebuild(r.b, testCell)
	})
}
