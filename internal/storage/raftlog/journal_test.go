package raftlog

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

const journalDirectory = "/journal"

// appendedWriter commits the operations that its log already has.
type appendedWriter struct {
	log      *Log
	isSynced chan bool
}

func (w appendedWriter) PrepareCommit() *Log        { return w.log }
func (w appendedWriter) FinishCommit(isSynced bool) { w.isSynced <- isSynced }

// commitOrSync syncs through the journal if log allows it.
func commitOrSync(log *Log) error {
	writer := appendedWriter{log, make(chan bool, 1)}
	if log.RequestCommit(writer, len(log.getUnsyncedOperations()), Urgent) && <-writer.isSynced {
		return nil
	}
	return log.Sync()
}

// testNode is a journal and its logs. Its methods other than openLog and close need a synctest bubble.
type testNode struct {
	t       *testing.T
	fs      vfs.FS
	journal *Journal
	logs    []*Log
}

func getLogDirectory(index int) string { return fmt.Sprint("/log-", index) }

func startNode(t *testing.T, fs vfs.FS, isEnabled bool) *testNode {
	return &testNode{t: t, fs: fs, journal: OpenJournal(JournalConfig{
		FS: fs, Directory: journalDirectory, Loop: scheduling.NewLoop(), IsEnabled: func() bool { return isEnabled },
		Logger: slog.New(slog.DiscardHandler),
		ListLogs: func() ([]string, error) {
			names, err := fs.List("/")
			var directories []string
			for _, name := range names {
				if "/"+name != journalDirectory {
					directories = append(directories, "/"+name)
				}
			}
			return directories, err
		},
	})}
}

// createNode returns logs that already use the journal.
func createNode(t *testing.T, fs vfs.FS, logCount int) *testNode {
	n := startNode(t, fs, true)
	for index := range logCount {
		log, err := Create(fs, getLogDirectory(index))
		require.NoError(t, err)
		require.NoError(t, log.Close())
		n.mustOpenLog(index)
	}
	synctest.Wait()
	for _, log := range n.logs {
		for !log.FitsJournal(0) {
			log.Append(&raftpb.HardState{}, nil)
			require.NoError(t, log.Sync())
		}
	}
	return n
}

func (n *testNode) openLog(index int) (*Log, error) {
	log, err := OpenWithOptions(n.fs, getLogDirectory(index), OpenOptions{Journal: n.journal})
	if err == nil {
		n.logs = append(n.logs, log)
	}
	return log, err
}

func (n *testNode) mustOpenLog(index int) *Log {
	log, err := n.openLog(index)
	require.NoError(n.t, err)
	return log
}

func (n *testNode) close() {
	for _, log := range n.logs {
		require.NoError(n.t, log.Close())
	}
	require.NoError(n.t, n.journal.Close())
}

func (n *testNode) listJournalFiles() (paths []string) {
	names, err := n.fs.List(n.journal.log.directory)
	require.NoError(n.t, err)
	slices.Sort(names)
	for _, name := range names {
		paths = append(paths, n.fs.PathJoin(n.journal.log.directory, name))
	}
	return paths
}

func newSmallEntry(index uint64) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: fmt.Appendf(nil, "%0500d", index)}
}

func commitSmallEntries(t *testing.T, log *Log, count int) {
	for range count {
		log.Append(nil, []*raftpb.Entry{newSmallEntry(log.LastIndex() + 1)})
		assert.NoError(t, commitOrSync(log))
	}
}

func requireSmallEntries(t *testing.T, log *Log, expectedCount uint64) {
	require.Equal(t, expectedCount, log.LastIndex())
	for index := uint64(1); index <= expectedCount; {
		entries, err := log.Entries(index, expectedCount+1, 3000)
		require.NoError(t, err)
		for _, actual := range entries {
			require.Equal(t, newSmallEntry(index).Data, actual.Data)
			index++
		}
	}
}

// restartAndOpenLog opens one log of fs with a new journal, and passes the result to check.
func restartAndOpenLog(t *testing.T, fs vfs.FS, index int, check func(*Log, error)) {
	restarted := startNode(t, fs, false)
	defer restarted.close()
	check(restarted.openLog(index))
}

func requireEntriesAfterRestart(t *testing.T, fs vfs.FS, index int, expectedCount uint64) {
	restartAndOpenLog(t, fs, index, func(log *Log, err error) {
		require.NoError(t, err)
		requireSmallEntries(t, log, expectedCount)
	})
}

func requireCorruptionAfterRestart(t *testing.T, fs vfs.FS) {
	for range 2 { // A failed Open must leave the evidence.
		restartAndOpenLog(t, fs, 0, func(_ *Log, err error) { require.ErrorIs(t, err, kv.ErrCorruption) })
	}
}

// injectFault runs inject before each operation on a path that starts with prefix.
func injectFault(fs vfs.FS, prefix string, inject func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, prefix) {
			return inject(operation)
		}
		return nil
	}))
}

// namesStream is NeedsJournal with all segments.
func namesStream(t *testing.T, fs vfs.FS, index int) bool {
	log, err := newLog(fs, getLogDirectory(index), "read", (*Log).load)
	require.NoError(t, err)
	defer log.Close()
	link, _, err := log.findLastLink()
	require.NoError(t, err)
	return link.streamID != 0
}

// Each round changes all logs at once, and may begin with a restart. Its crashes include those of the restart,
// and of the rebuilds, snapshots and truncations of the journal.
func TestJournal_PowerLossAtAnyFileOperationKeepsOldOrNewState(t *testing.T) {
	const logCount = 2
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			fs, random := faultfs.New(seed), rand.New(rand.NewPCG(seed, 0))
			node, recorder := createNode(t, fs, logCount), &crashRecorder{random: rand.New(rand.NewPCG(seed, 1))}
			for _, log := range node.logs {
				addSmallSpares(t, log, 12, random)
			}
			before := slices.Repeat([]model{{terms: []uint64{0}}}, logCount)
			recorder.recordCrashes(fs)
			for round := range 16 {
				if round%8 == 7 {
					fs.SetHook(nil)
					fs = fs.LosePower()
					node.close()
					recorder.recordCrashes(fs)
					node = startNode(t, fs, true)
					for index := range logCount {
						node.mustOpenLog(index)
					}
					time.Sleep(10 * time.Second)
				}
				if round%4 == 0 {
					time.Sleep(10 * time.Second)
					node.journal.commit.remainingSize = 0
				}
				after := make([]model, logCount)
				var writers sync.WaitGroup
				for index, log := range node.logs {
					own := rand.New(rand.NewPCG(random.Uint64(), 0))
					writers.Go(func() { after[index] = before[index].applyRandomOperation(t, log, own) })
				}
				writers.Wait()
				for _, disk := range append(recorder.takeDisks(), fs.LosePower()) {
					restarted := startNode(t, disk, false)
					for index := range logCount {
						needsJournal, err := NeedsJournal(disk, getLogDirectory(index))
						require.NoError(t, err)
						require.Equal(t, namesStream(t, disk, index), needsJournal)
						actual := restarted.mustOpenLog(index)
						require.True(t, after[index].matchesLog(t, actual) || before[index].matchesLog(t, actual),
							"seed %d, round %d, log %d", seed, round, index)
					}
					restarted.close()
				}
				restarted := startNode(t, fs.LosePower(), false)
				for index, log := range node.logs {
					require.True(t, after[index].matchesLog(t, log))
					require.True(t, after[index].matchesLog(t, restarted.mustOpenLog(index)))
				}
				restarted.close()
				before = after
			}
			node.close()
		})
	}
}

func TestJournal_SyncsDoNotGrowWithTheLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logCount, entryCount = 50, 10
		var syncCount atomic.Int64
		var syncDuration atomic.Int64
		disk := faultfs.New(1)
		node := createNode(t, injectFault(disk, "/", func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
				time.Sleep(time.Duration(syncDuration.Load()))
			}
			return nil
		}), logCount)
		defer node.close()
		syncCount.Store(0)
		syncDuration.Store(int64(time.Second))
		var writers sync.WaitGroup
		for _, log := range node.logs {
			writers.Go(func() { commitSmallEntries(t, log, entryCount) })
		}
		writers.Wait()
		require.Less(t, syncCount.Load(), int64(3*entryCount))
		crashed := disk.LosePower()
		for index := range logCount {
			requireEntriesAfterRestart(t, crashed, index, entryCount)
		}
	})
}

func TestJournal_StaysSmallBesideIdleStalledAndDeletedLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busy, idle, stalled, deleted = 0, 1, 2, 3
		var isStalled atomic.Bool
		disk := faultfs.New(1)
		node := createNode(t, injectFault(disk, getLogDirectory(stalled), func(errorfs.Op) error {
			for isStalled.Load() {
				time.Sleep(time.Second)
			}
			return nil
		}), 4)
		defer node.close()
		node.journal.minSnapshotInterval, node.journal.commit.remainingSize = 0, 0
		for _, log := range node.logs {
			commitSmallEntries(t, log, 5)
		}
		node.logs[deleted].isWriting = true
		require.NoError(t, node.logs[deleted].Close())
		node.logs = node.logs[:deleted]
		require.NoError(t, disk.RemoveAll(getLogDirectory(deleted)))
		isStalled.Store(true)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer isStalled.Store(false)
		writer.Go(func() { commitSmallEntries(t, node.logs[stalled], 200) })
		synctest.Wait()

		const busyCount = 1000
		for range busyCount / 10 {
			commitSmallEntries(t, node.logs[busy], 10)
			synctest.Wait()
		}
		require.Greater(t, node.journal.log.segments[0].sequence, uint64(2))
		require.LessOrEqual(t, len(node.journal.log.segments), 2)
		require.False(t, node.journal.HasStream(getLogDirectory(deleted)))
		crashed := disk.LosePower()
		requireEntriesAfterRestart(t, crashed, busy, 5+busyCount)
		requireEntriesAfterRestart(t, crashed, idle, 5)
		stalledCount := node.logs[stalled].LastIndex()
		require.Less(t, stalledCount, uint64(200))
		restartAndOpenLog(t, crashed, stalled, func(log *Log, err error) {
			require.NoError(t, err)
			require.GreaterOrEqual(t, log.LastIndex(), stalledCount)
		})
	})
}

func TestJournal_DamageNeverShortensALog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		node := createNode(t, disk, 2)
		defer node.close()
		for _, log := range node.logs {
			for range 80 {
				commitSmallEntries(t, log, 1)
				synctest.Wait()
			}
		}
		requireEntriesAfterRestart(t, copyAllData(disk), 0, 80)
		require.Len(t, node.journal.log.segments, 3)
		for _, damaged := range node.journal.log.segments {
			path := node.journal.log.getSegmentPath(damaged.sequence)
			for _, offset := range node.journal.log.listVulnerableOffsets(damaged) {
				fs := copyAllData(disk)
				file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				require.NoError(t, faultfs.FlipByte(file, offset))
				requireCorruptionAfterRestart(t, fs)
			}
		}
		for _, path := range append(node.listJournalFiles()[:3], journalDirectory, node.journal.log.directory) {
			fs := copyAllData(disk)
			require.NoError(t, fs.RemoveAll(path))
			requireCorruptionAfterRestart(t, fs)
		}
		_, err := Open(copyAllData(disk), getLogDirectory(0))
		require.ErrorIs(t, err, kv.ErrCorruption)
	})
}

// The power loss drops the marker, so a record with two damaged blocks passes for a torn one.
func TestJournal_LossOfTheLastRecordOfALogIsCorruption(t *testing.T) {
	for _, entryCount := range []int{1, 200} {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			node := createNode(t, disk, 1)
			defer node.close()
			log := node.logs[0]
			commitSmallEntries(t, log, entryCount)
			synctest.Wait()
			fs := disk.CrashClone(vfs.CrashCloneCfg{})
			end := log.active.size
			if len(log.active.tail) > 0 {
				end = log.active.header.getSlotOffset(log.active.lastSlot + 1)
			}
			path := log.getSegmentPath(log.active.sequence)
			for _, offset := range []int64{end - blockSize, end - 2*blockSize} {
				damageBlock(t, fs, path, offset, func(content []byte) { clear(content) })
			}
			requireCorruptionAfterRestart(t, fs)
		})
	}
}

func TestJournal_DoesNotCompleteAnOldCopyOfALog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.New(1)
		node := createNode(t, disk, 1)
		defer node.close()
		log, oldCopy := node.logs[0], disk.LosePower()
		for term := range uint64(2) {
			log.Append(&raftpb.HardState{Term: &term}, nil)
			require.NoError(t, log.Sync())
		}
		log.Append(&raftpb.HardState{Vote: new(uint64(1))}, nil)
		require.NoError(t, commitOrSync(log))
		fs := disk.LosePower()
		require.NoError(t, fs.RemoveAll(log.directory))
		_, err := vfs.Clone(oldCopy, fs, log.directory, log.directory)
		require.NoError(t, err)
		requireCorruptionAfterRestart(t, fs)
	})
}

func TestJournal_FailureStopsNoLog(t *testing.T) {
	for name, inject := range map[string]func() error{
		"error": func() error { return syscall.EIO },
		"panic": func() error { panic("injected panic") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isFailing atomic.Bool
				disk := faultfs.New(1)
				node := createNode(t, injectFault(disk, journalDirectory, func(operation errorfs.Op) error {
					if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
						return inject()
					}
					return nil
				}), 2)
				defer node.close()
				active := node.logs[0]
				commitSmallEntries(t, node.logs[1], 3)
				isFailing.Store(true)
				// The journal's file has entry 1, which must not replace the later ones.
				for range 3 {
					commitSmallEntries(t, active, 1)
					time.Sleep(rebuildInterval)
					require.Empty(t, active.journaled)
					for range 5 {
						requireEntriesAfterRestart(t, disk.LosePower(), 0, active.LastIndex())
						requireEntriesAfterRestart(t, disk.LosePower(), 1, 3)
					}
				}

				isFailing.Store(false)
				for range 3 {
					time.Sleep(rebuildInterval)
					commitSmallEntries(t, active, 1)
				}
				require.NotEmpty(t, active.journaled)
				requireEntriesAfterRestart(t, disk.LosePower(), 0, 6)
				requireEntriesAfterRestart(t, disk.LosePower(), 1, 3)
			})
		})
	}
}

func TestJournal_IsNamedByNoLogBeforeItIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.New(1)
		createNode(t, disk, 1).close()
		node := startNode(t, injectFault(disk, journalDirectory, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}), true)
		defer node.close()
		commitSmallEntries(t, node.mustOpenLog(0), 3)
		requireEntriesAfterRestart(t, disk.LosePower(), 0, 3)
	})
}

func TestJournal_IsKeptWhileItIsUnreadableAndNeeded(t *testing.T) {
	for _, isDependentDeleted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			disk := faultfs.New(1)
			node := createNode(t, disk, 2)
			defer node.close()
			commitSmallEntries(t, node.logs[0], 3)
			require.NoError(t, node.logs[1].Close())
			node.logs = node.logs[:1]

			var isRepaired atomic.Bool
			versionPath := node.journal.log.directory
			restarted := startNode(t, injectFault(disk.LosePower(), versionPath, func(o errorfs.Op) error {
				if !isRepaired.Load() && o.Kind == errorfs.OpFileReadAt {
					return syscall.EIO
				}
				return nil
			}), true)
			defer restarted.close()
			_, err := restarted.openLog(0)
			require.ErrorIs(t, err, syscall.EIO)
			require.NotErrorIs(t, err, kv.ErrCorruption)
			independent := restarted.mustOpenLog(1)
			usesJournal := func() bool {
				for range 5 {
					time.Sleep(rebuildInterval)
					commitSmallEntries(t, independent, 1)
				}
				return len(independent.journaled) > 0
			}
			require.False(t, usesJournal())

			if isDependentDeleted {
				require.NoError(t, restarted.fs.RemoveAll(getLogDirectory(0)))
			} else {
				isRepaired.Store(true)
				requireSmallEntries(t, restarted.mustOpenLog(0), 3)
			}
			require.True(t, usesJournal())
		})
	}
}

func TestJournal_SavedInALogSurvivesPowerLossAndServesOneOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.New(1)
		node := createNode(t, disk, 1)
		defer node.close()
		commitSmallEntries(t, node.logs[0], 3)

		disk = disk.LosePower()
		saving := startNode(t, disk, false)
		defer saving.close()
		require.NoError(t, saving.journal.SaveTo(getLogDirectory(0)))

		disk = disk.LosePower()
		require.NoError(t, disk.RemoveAll(journalDirectory))
		restored := startNode(t, disk, true)
		defer restored.close()
		log := restored.mustOpenLog(0)
		requireSmallEntries(t, log, 3)
		for range 5 {
			time.Sleep(rebuildInterval)
			commitSmallEntries(t, log, 1)
		}
		require.NotEmpty(t, log.journaled)

		restarted := startNode(t, disk.LosePower(), true)
		defer restarted.close()
		requireSmallEntries(t, restarted.mustOpenLog(0), 8)
	})
}

func TestJournal_DefersACommitOnlyWhileAnotherLogIsActive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := createNode(t, faultfs.New(1), 2)
		defer node.close()
		leader := appendedWriter{node.logs[0], make(chan bool, 1)}
		measureDeferral := func(meanwhile func()) time.Duration {
			startTime := time.Now()
			leader.log.Append(nil, []*raftpb.Entry{newSmallEntry(leader.log.LastIndex() + 1)})
			require.True(t, leader.log.RequestCommit(leader, 0, Deferrable))
			meanwhile()
			require.True(t, <-leader.isSynced)
			return time.Since(startTime)
		}
		require.Zero(t, measureDeferral(func() {}))
		require.Zero(t, measureDeferral(func() {}))

		commitSmallEntries(t, node.logs[1], 1)
		require.Equal(t, maxDeferral, measureDeferral(func() {}))
		require.Equal(t, maxDeferral/2, measureDeferral(func() {
			time.Sleep(maxDeferral / 2)
			commitSmallEntries(t, node.logs[1], 1)
		}))

		time.Sleep(activityWindow)
		require.Zero(t, measureDeferral(func() {}))
	})
}

func TestJournal_KeepsTheStreamOfALogThatIsNotOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.New(1)
		node := createNode(t, disk, 2)
		commitSmallEntries(t, node.logs[0], 3)
		for range 2 {
			disk = disk.LosePower()
			node.close()
			node = startNode(t, disk, true)
			node.mustOpenLog(1)
			synctest.Wait()
		}
		node.close()
		require.Contains(t, node.journal.log.directory, "000000000003-")
		requireEntriesAfterRestart(t, disk.LosePower(), 0, 3)
	})
}

func TestJournal_IsNotNeededAfterClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		node := createNode(t, disk, 1)
		commitSmallEntries(t, node.logs[0], 3)
		killed := copyAllData(disk)
		node.logs[0].Append(nil, []*raftpb.Entry{newSmallEntry(4)})
		node.close()
		restarted := startNode(t, killed, true)
		restarted.mustOpenLog(0)
		restarted.close()

		for _, closed := range []*vfs.MemFS{disk, killed} {
			fs := closed.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, fs.RemoveAll(journalDirectory))
			requireEntriesAfterRestart(t, fs, 0, 3)
		}
	})
}

// copyAllData returns what a kill of the process would leave.
func copyAllData(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// Odd rounds end the log with a record that its stream does not know yet.
func TestJournal_RestartContinuesAStreamWithoutAWriteOfItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		node := createNode(t, disk, 1)
		node.logs[0].Append(&raftpb.HardState{}, nil)
		require.NoError(t, node.logs[0].Sync())
		for round := range uint64(6) {
			commitSmallEntries(t, node.logs[0], 2) // The journal stays in its first segment.
			synctest.Wait()
			node.journal.commit.remainingSize = 0 // The next commit is followed by a snapshot.
			commitSmallEntries(t, node.logs[0], 1)
			synctest.Wait()
			if round%2 == 1 {
				node.logs[0].Append(&raftpb.HardState{}, nil)
				require.NoError(t, node.logs[0].Sync())
			}
			expectedCount, expectedLink := node.logs[0].LastIndex(), node.logs[0].link
			requireEntriesAfterRestart(t, disk.CrashClone(vfs.CrashCloneCfg{}), 0, 3*(round+1))
			disk = copyAllData(disk)
			node.close()
			node = startNode(t, disk, true)
			log := node.mustOpenLog(0)
			require.Equal(t, expectedLink, log.link)
			requireSmallEntries(t, log, expectedCount)
			synctest.Wait()
			requireEntriesAfterRestart(t, disk.CrashClone(vfs.CrashCloneCfg{}), 0, expectedCount)
		}
		node.close()
	})
}

// The commit of entry 6 fails after it has reached the page cache, and so does the log's own write.
func TestJournal_OpenAfterAFailedCommitPresentsADurableState(t *testing.T) {
	for _, isProcessRestarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var isJournalFailing, isLogFailing atomic.Bool
			disk := vfs.NewCrashableMem()
			fs := injectFault(disk, "/", func(operation errorfs.Op) error {
				isJournal := strings.HasPrefix(operation.Path, journalDirectory)
				if isJournal && isJournalFailing.Load() && operation.Kind == errorfs.OpFileSyncData ||
					!isJournal && isLogFailing.Load() {
					return syscall.EIO
				}
				return nil
			})
			node := createNode(t, fs, 1)
			log := node.logs[0]
			log.Append(&raftpb.HardState{}, nil)
			require.NoError(t, log.Sync())
			commitSmallEntries(t, log, 5)
			isJournalFailing.Store(true)
			isLogFailing.Store(true)
			log.Append(nil, []*raftpb.Entry{newSmallEntry(6)})
			require.Error(t, commitOrSync(log))
			isLogFailing.Store(false)
			require.NoError(t, log.Close())
			node.logs = nil
			if isProcessRestarted {
				node.close()
				node = startNode(t, fs, true)
			}
			defer node.close()

			expectedCount := node.mustOpenLog(0).LastIndex()
			synctest.Wait()
			requireEntriesAfterRestart(t, disk.CrashClone(vfs.CrashCloneCfg{}), 0, expectedCount)
			requireEntriesAfterRestart(t, copyAllData(disk), 0, expectedCount)
		})
	}
}

// The previous release takes a journalLink for corruption.
func TestJournal_LeavesNoTraceWhileItIsDisabled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.New(1)
		created, err := Create(disk, getLogDirectory(0))
		require.NoError(t, err)
		require.NoError(t, created.Close())
		node := startNode(t, disk, false)
		log := node.mustOpenLog(0)
		for range 5 {
			commitSmallEntries(t, log, 1)
			synctest.Wait()
		}
		node.close()
		entrySize := len(newEntryOperation(newSmallEntry(1)).appendTo(nil))
		require.EqualValues(t, recordsOffset+int64(5*(recordHeaderSize+entrySize)), log.active.size)
		names, err := disk.List("/")
		require.NoError(t, err)
		require.Len(t, names, 1)
	})
}

func TestJournal_ScrubRepairsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.New(1)
		node := createNode(t, disk, 1)
		defer node.close()
		commitSmallEntries(t, node.logs[0], 20)
		file := node.journal.log.active.file
		require.NoError(t, faultfs.FlipByte(file, recordsOffset))
		require.NoError(t, file.Sync())
		requireCorruptionAfterRestart(t, disk.LosePower())

		require.NoError(t, node.logs[0].VerifyFiles(t.Context(), nil))
		synctest.Wait()
		requireEntriesAfterRestart(t, disk.LosePower(), 0, 20)
	})
}

func FuzzDecodeJournalEntry(f *testing.F) {
	f.Add(journalEntry{journalLink{1, 2}, "name", []byte("operations")}.appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := decodeJournalEntry(data)
		if err != nil {
			require.ErrorIs(t, err, kv.ErrCorruption)
			return
		}
		actual, err := decodeJournalEntry(expected.appendTo(nil))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestJournal_LargeRecordOfSmallWritesPreparesASmallSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := createNode(t, faultfs.New(1), 1)
		defer node.close()
		log := node.logs[0]
		commitSmallEntries(t, log, 200)
		synctest.Wait()
		require.Len(t, log.spares.paths, 1)
		info, err := node.fs.Stat(log.spares.paths[0])
		require.NoError(t, err)
		require.EqualValues(t, 4*maxJournaledSize, info.Size())
	})
}
