package node

import (
	"context"
	"crypto/rand"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestFailingReplicaIsQuarantinedAndRestarted(t *testing.T) {
	for name, inject := range map[string]func() error{
		"input/output error": func() error { return syscall.EIO },
		"injected panic":     func() error { panic("injected panic") },
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 2, func(t *testing.T, r *testRegion) {
				var once sync.Once
				r.a.disk.hasFailingJournal.Store(true)
				r.a.disk.fault.Store(&writeFault{testReplicaPath + "/log", func() (err error) {
					once.Do(func() { err = inject() })
					return err
				}})
				result := make(chan error)
				go func() { result <- r.putObject(testCell, "key") }()
				r.a.waitForState(testCell, peerpb.ReplicaReport_QUARANTINED)
				require.Contains(t, r.a.findReplica(testCell).Detail, name)
				require.True(t, r.a.findReplica(testCell+1).Status.Serving, "the other cell must keep its leader")

				require.NoError(t, <-result)
				r.waitUntilHealthy()
				require.EqualValues(t, 1, r.a.findReplica(testCell).ReplicaId)
			})
		})
	}
}

func TestReplicaThatKeepsFailingIsRebuiltUnlessItsDiskIsFull(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.b.disk.hasFailingJournal.Store(true)
		r.b.disk.fault.Store(&writeFault{testReplicaPath + "/log", func() error { return syscall.ENOSPC }})
		require.NoError(t, r.putObject(testCell, "key"))
		r.b.disk.usedBytes.Store(testDiskBytes)
		time.Sleep(15 * time.Second)
		require.NoError(t, r.putObject(testCell, "other-key"), "a stopped minority must not block writes")
		require.EqualValues(t, 2, r.b.findReplica(testCell).ReplicaId)

		r.b.disk.usedBytes.Store(0)
		r.b.disk.fault.Store(&writeFault{testReplicaPath + "/log", func() error { return syscall.EIO }})
		r.waitForRebuild(r.b, testCell)
	})
}

func TestFullMinorityFailsNoCallAndFullMajorityRefusesOnlyNewData(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.putObject(testCell, "deleted"))
		require.True(t, r.a.findReplica(testCell).Status.Serving)
		r.a.disk.usedBytes.Store(testDiskBytes - 1<<30)
		for round := range 200 {
			time.Sleep(100 * time.Millisecond)
			require.NoError(t, r.putObject(testCell, "kept"))
			require.False(t, round > 20 && r.a.findReplica(testCell).Status.Serving, "the full node must not lead")
		}
		require.Contains(t, r.listProblemCodes(), "disk_full")

		r.b.disk.usedBytes.Store(testDiskBytes - 1<<30)
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, r.putObject(testCell, "refused"), cellindexv1.Error_DISK_FULL)
		_, err := r.client.DeleteObject(t.Context(), &cellindexv1.DeleteObjectRequest{
			Account: testAccount,
			Bucket:  r.findBucket(testCell),
			Key:     "deleted",
		})
		require.NoError(t, err)
		r.requireKeys(testCell, "kept")

		r.b.disk.usedBytes.Store(0)
		r.waitUntil("writes resume", func() bool { return r.putObject(testCell, "resumed") == nil })
	})
}

func TestRebuildSparesAFailingReplicaThatRecoversAndIsNeeded(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.b.disk.hasFailingJournal.Store(true)
		r.b.disk.fault.Store(&writeFault{"/log", func() error { return syscall.EIO }})
		require.NoError(t, r.putObject(testCell, "key"))
		r.waitUntil("the rebuild has begun", func() bool {
			return r.a.findReplica(testCell).Status.Cell.Replacement != nil
		})

		r.c.powerOff()
		r.c.wipeDisk()
		r.b.disk.fault.Store(nil)
		r.c.start()
		r.waitUntilHealthy()
		r.requireKeys(testCell, "key")
	})
}

func TestFollowerWithABadSectorIsRebuilt(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.b.disk.corruptTablePrefix.Store(new(testReplicaPath + "/store/"))
		// A follower reads tables only in the background, after flushes.
		for range 2000 {
			require.NoError(t, r.putObject(testCell, rand.Text()+strings.Repeat("k", 900)))
		}
		r.waitForRebuild(r.b, testCell)
	})
}

func TestDiskProbeFailsOnlyWhileWritesDo(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		expected := r.b.listDirectory(path.Dir(testReplicaPath))
		r.b.disk.fault.Store(&writeFault{"probe", func() error { return syscall.EIO }})
		_, err := r.b.node.disk.ProbeDisk(t.Context(), &peerpb.ProbeDiskRequest{})
		require.ErrorIs(t, err, syscall.EIO)

		r.b.disk.fault.Store(nil)
		_, err = r.b.node.disk.ProbeDisk(t.Context(), &peerpb.ProbeDiskRequest{})
		require.NoError(t, err)
		require.ElementsMatch(t, expected, r.b.listDirectory(path.Dir(testReplicaPath)))
	})
}

func TestStatusReportsTheFailedDiskOfANodeWithoutReplicas(t *testing.T) {
	for expected, inject := range map[string]func(repaired context.Context) error{
		"input/output error": func(context.Context) error { return syscall.EIO },
		"stalled":            func(repaired context.Context) error { <-repaired.Done(); return nil },
	} {
		t.Run(expected, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				require.Empty(t, r.w.node.Report().Replicas)
				earlierCodes := r.listProblemCodes() // The region has no control cell.
				repaired, repairDisk := context.WithCancel(t.Context())
				defer repairDisk()
				r.w.disk.fault.Store(&writeFault{"/", func() error { return inject(repaired) }})
				time.Sleep(15 * time.Second)
				require.ElementsMatch(t, append([]string{"disk_failed"}, earlierCodes...), r.listProblemCodes())
				problem := r.getStatus().Problems[slices.Index(r.listProblemCodes(), "disk_failed")]
				require.Equal(t, r.w.name, problem.Subject)
				require.Contains(t, problem.Message, expected)

				r.w.disk.fault.Store(nil)
				repairDisk()
				time.Sleep(2 * time.Second)
				require.Equal(t, earlierCodes, r.listProblemCodes())
			})
		})
	}
}
