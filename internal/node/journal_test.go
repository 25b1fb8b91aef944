package node

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/replicadir"
)

const (
	testJournalPath = "/data/journal"
	testArchivePath = "/data/archive/cell-001.1"
)

// startUsingJournals writes the records after which the logs of a region without initialSettings use the journal.
func (r *testRegion) startUsingJournals() {
	for _, dataCell := range r.routingMap.DataCells() {
		r.waitUntil("the protocol version is raised", func() bool {
			return r.findLeader(dataCell.ID).Descriptor().SupportsProtocol(peerpb.CurrentProtocol)
		})
		for range 3 {
			time.Sleep(time.Millisecond)
			_, err := r.client.DeleteObject(r.t.Context(), &cellindexv1.DeleteObjectRequest{
				Account: testAccount, Bucket: r.findBucket(dataCell.ID), Key: "absent",
			})
			require.NoError(r.t, err)
		}
	}
}

// findFilesContaining returns the files in directory and its subdirectories that contain text.
func (m *testMachine) findFilesContaining(directory, text string) (paths []string) {
	for _, filePath := range m.listFiles(directory) {
		if bytes.Contains(m.readFile(filePath), []byte(text)) {
			paths = append(paths, filePath)
		}
	}
	return paths
}

// requireOnlyInJournal keeps a test from passing because the log's own files have key.
func (m *testMachine) requireOnlyInJournal(key string) {
	require.NotEmpty(m.region.t, m.findFilesContaining(testJournalPath, key))
	require.Empty(m.region.t, m.findFilesContaining("/data/replicas", key))
}

// completeLog makes the test cell's log on the disk of a stopped node independent of the journal.
func completeLog(t *testing.T, disk *testDisk) {
	journal := replicadir.ReadJournal(disk, "/data")
	replicadir.Directory{FS: disk, Path: testReplicaPath}.CompleteLog(journal, slog.Default())
	require.NoError(t, journal.Close())
}

func TestJournaledWritesSurviveThePowerLossOfAllNodes(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.putObject(testCell, "first-key"))
		require.NoError(t, r.putObject(testCell+1, "second-key"))
		r.restartOnly()
		r.b.requireOnlyInJournal("first-key")
		r.b.requireOnlyInJournal("second-key")
		r.startAll()
		r.waitUntilHealthy()
		r.requireKeys(testCell, "first-key")
		r.requireKeys(testCell+1, "second-key")
	})
}

func TestReplicaWithADamagedJournalDoesNotElectALaggingOne(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *testMachine){
		"missing": func(t *testing.T, m *testMachine) { require.NoError(t, m.disk.RemoveAll(testJournalPath)) },
		"corrupt": func(t *testing.T, m *testMachine) {
			for _, filePath := range m.findFilesContaining(testJournalPath, "first-key") {
				content := bytes.ReplaceAll(m.readFile(filePath), []byte("first-key"), []byte("wrong-key"))
				require.NoError(t, atomicfile.Write(m.disk, filePath, content))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 2, func(t *testing.T, r *testRegion) {
				reconnect := r.c.isolate()
				require.NoError(t, r.putObject(testCell, "first-key"))
				r.writeOnlyToAAndB("second-key") // After a power loss, a damaged last record counts as torn.
				reconnect()
				r.b.requireOnlyInJournal("first-key")
				damage(t, r.b)
				r.b.start()
				r.requireNoLeaderFor(20 * time.Second)
				require.Contains(t, r.b.findReplica(testCell).Detail, "which /data/journal lacks")

				r.a.start()
				r.waitForRebuild(r.b, testCell)
				r.waitForRebuild(r.b, testCell+1)
				r.requireKeys(testCell, "first-key", "second-key")
			})
		})
	}
}

func TestOldCopyOfOnlyTheJournalWaitsForASilentReplica(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		oldCopy := r.b.disk.copySyncedData()
		r.writeOnlyToAAndB("first-key")
		r.b.requireOnlyInJournal("first-key")
		require.NoError(t, r.b.disk.RemoveAll(testJournalPath))
		_, err := vfs.Clone(oldCopy, r.b.disk, testJournalPath, testJournalPath, vfs.CloneSync)
		require.NoError(t, err)
		r.b.disk.journalCopyCount++
		for range 2 { // A restart must not end the wait.
			r.restartOnly("b", "c", "w")
			r.requireNoLeaderFor(20 * time.Second)
		}

		r.a.start()
		r.waitUntilHealthy()
		r.requireKeys(testCell, "first-key")
		require.EqualValues(t, 2, r.b.findReplica(testCell).ReplicaId, "the copy catches up without a rebuild")
	})
}

func TestFailingJournalsFailNoReplicaAndNoCall(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		expectedTerm := r.a.findReplica(testCell).Status.Term
		for _, machine := range r.listMachines() {
			machine.disk.hasFailingJournal.Store(true)
		}
		for _, key := range []string{"first-key", "second-key"} {
			require.NoError(t, r.putObject(testCell, key))
			time.Sleep(10 * time.Millisecond)
			require.NotEmpty(t, r.b.findFilesContaining(testReplicaPath, key))
			time.Sleep(2 * time.Second)
		}
		require.Equal(t, expectedTerm, r.a.findReplica(testCell).Status.Term)

		r.b.disk.hasFailingJournal.Store(false)
		for range 2 {
			require.NoError(t, r.putObject(testCell, "second-key"))
			time.Sleep(2 * time.Second)
		}
		require.NoError(t, r.putObject(testCell, "third-key"))
		r.restartOnly()
		r.b.requireOnlyInJournal("third-key")
		r.startAll()
		r.waitUntilHealthy()
		r.requireKeys(testCell, "first-key", "second-key", "third-key")
	})
}

func requireKeyInArchive(t *testing.T, disk vfs.FS, key string) {
	require.NoError(t, replicadir.OpenArchive(disk, testArchivePath, func(archive replicadir.Archive) error {
		return archive.Read(nil, func(reader kv.Reader) error {
			const objectKeyspace = 0x11
			objects, err := kv.ReadKeyspaces(reader, []byte{objectKeyspace})
			require.Contains(t, string(objects), key)
			return err
		})
	}))
}

func TestArchiveOfAReplicaThatNeverReopenedNeedsNoJournal(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.writeOnlyToAAndB("first-key")
		r.b.requireOnlyInJournal("first-key")
		r.b.rewriteFiles("", "manifest", flipFirstByte)
		r.b.start()
		require.NoError(t, r.b.node.host.ArchiveSuspectReplicas(testCell))
		r.b.powerOff()
		require.NoError(t, r.b.disk.RemoveAll(testJournalPath))
		requireKeyInArchive(t, r.b.disk, "first-key")
	})
}

func TestReplicaThatAnOperatorArchivesAfterACrashIsReadWithTheJournal(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.writeOnlyToAAndB("first-key")
		r.b.requireOnlyInJournal("first-key")
		_, err := vfs.Clone(r.b.disk, r.b.disk, testReplicaPath, testArchivePath)
		require.NoError(t, err)
		requireKeyInArchive(t, r.b.disk, "first-key")
	})
}

func (m *testMachine) copyReplicaToArchive() {
	t := m.region.t
	_, err := vfs.Clone(m.disk, m.disk, testReplicaPath, testArchivePath, vfs.CloneSync)
	require.NoError(t, err)
	require.NoError(t, atomicfile.SyncDirectory(m.disk, "/data/archive"))
	require.NoError(t, atomicfile.SyncDirectory(m.disk, "/data"))
}

func TestReplicaThatAnOperatorArchivesAfterACrashSurvivesTheNextStart(t *testing.T) {
	for name, isMoved := range map[string]bool{"copied": false, "moved": true} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				r.writeOnlyToAAndB("first-key")
				r.b.requireOnlyInJournal("first-key")
				r.b.copyReplicaToArchive()
				if isMoved {
					require.NoError(t, r.b.disk.RemoveAll(testReplicaPath))
				}
				r.a.start()
				r.b.start()
				r.waitUntilHealthy()
				require.Equal(t, isMoved, r.b.findReplica(testCell).ReplicaId != 2, "only a moved replica is rebuilt")
				r.b.powerOff()
				require.NoError(t, r.b.disk.RemoveAll(testJournalPath))
				requireKeyInArchive(t, r.b.disk, "first-key")
			})
		})
	}
}

func TestArchiveWithAnyNameSurvivesTheNextStart(t *testing.T) {
	for _, path := range []string{testArchivePath + ".before-restart", "/data/archive/2027/01/cell-001.1"} {
		t.Run(path, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				r.writeOnlyToAAndB("first-key")
				r.b.requireOnlyInJournal("first-key")
				_, err := vfs.Clone(r.b.disk, r.b.disk, testReplicaPath, path)
				require.NoError(t, errors.Join(err, r.b.disk.RemoveAll(testReplicaPath)))
				r.a.start()
				r.b.start()
				r.waitUntilHealthy()
				require.NoError(t, r.b.node.Close())
				_, err = vfs.Clone(r.b.disk, r.b.disk, path, testArchivePath)
				require.NoError(t, errors.Join(err, r.b.disk.RemoveAll(testJournalPath)))
				requireKeyInArchive(t, r.b.disk, "first-key")
			})
		})
	}
}

func TestShutdownFailsIfAReplicaStillNeedsTheJournal(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.putObject(testCell, "first-key"))
		time.Sleep(time.Second)
		r.b.requireOnlyInJournal("first-key")
		r.b.disk.fault.Store(&writeFault{testReplicaPath, func() error { return syscall.ENOSPC }})
		require.ErrorContains(t, r.b.node.Shutdown(t.Context()), "[cell-001.1] are incomplete without journal/")
		r.b.requireOnlyInJournal("first-key")

		require.NoError(t, r.c.node.Shutdown(t.Context()))
		require.NotEmpty(t, r.c.findFilesContaining(testReplicaPath, "first-key"))
	})
}

func TestReplicaThatIsArchivedDuringReadErrorsStaysReadable(t *testing.T) {
	for name, test := range map[string]struct {
		unreadablePath                            string
		isCopiedByOperator, isReadOnly, failsCopy bool
	}{
		"node, journal":           {unreadablePath: testJournalPath},
		"node, log":               {unreadablePath: testReplicaPath + "/log/0"},
		"node, journal and copy":  {unreadablePath: testJournalPath, failsCopy: true},
		"node, log and copy":      {unreadablePath: testReplicaPath + "/log/0", failsCopy: true},
		"operator, journal":       {unreadablePath: testJournalPath, isCopiedByOperator: true},
		"operator, log":           {unreadablePath: testArchivePath + "/log/0", isCopiedByOperator: true},
		"operator, read-only log": {unreadablePath: testArchivePath, isCopiedByOperator: true, isReadOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				r.writeOnlyToAAndB("first-key")
				r.b.requireOnlyInJournal("first-key")
				if test.isCopiedByOperator {
					r.b.copyReplicaToArchive()
					require.NoError(t, r.b.disk.RemoveAll(testReplicaPath))
				} else {
					r.b.rewriteFiles("", "manifest", flipFirstByte)
				}
				r.a.start()
				for start := range 2 { // The second start must not replace what the first has saved.
					var isRepaired atomic.Bool
					r.b.disk.FS = errorfs.Wrap(r.b.disk.FS, errorfs.InjectorFunc(func(o errorfs.Op) error {
						isAffected := o.Kind == errorfs.OpFileReadAt || test.isReadOnly && o.Kind == errorfs.OpMkdirAll
						isAffected = isAffected && strings.HasPrefix(o.Path, test.unreadablePath) ||
							test.failsCopy && strings.HasSuffix(o.Path, "/log/incomplete")
						if isAffected && !isRepaired.Load() {
							return syscall.EIO
						}
						return nil
					}))
					r.b.start()
					if start == 0 {
						require.NoError(t, r.b.node.host.ArchiveSuspectReplicas(testCell))
					}
					isRepaired.Store(true)
					r.waitUntilHealthy()
					for range 3 { // A write repeats the rebuild of the journal.
						time.Sleep(2 * time.Second)
						require.NoError(t, r.putObject(testCell, "second-key"))
					}
					r.b.powerOff()
				}
				if !test.isReadOnly && !test.failsCopy {
					require.NoError(t, r.b.disk.RemoveAll(testJournalPath))
				}
				for range 2 { // The first read deletes the saved journal.
					requireKeyInArchive(t, r.b.disk, "first-key")
				}
			})
		})
	}
}

// Node a leads both cells, so no other commit ends the wait of its syncs.
func TestLeaderDefersItsSyncOnlyWhileItsFollowersCommitWithoutIt(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, r *testRegion) {
		isLastWriteSynced := func() bool {
			for _, id := range []routing.CellID{testCell, testCell + 1, testCell} {
				time.Sleep(4 * time.Millisecond)
				startTime := time.Now()
				require.NoError(t, r.putObject(id, "key"))
				require.Less(t, time.Since(startTime), time.Millisecond)
			}
			status := r.a.findReplica(testCell).Status
			return status.LastIndex >= status.CommitIndex
		}
		require.False(t, isLastWriteSynced())

		r.c.powerOff()
		time.Sleep(2 * time.Second)
		require.True(t, isLastWriteSynced())
	})
}
