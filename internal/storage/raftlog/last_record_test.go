package raftlog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
)

// blockDamages are the ways in which a test changes one block.
var blockDamages = map[string]func(damaged []byte, random *rand.Rand){
	"zeros":       func(damaged []byte, _ *rand.Rand) { clear(damaged) },
	"first bit":   func(damaged []byte, _ *rand.Rand) { damaged[0] ^= 1 },
	"random byte": func(damaged []byte, random *rand.Rand) { damaged[random.IntN(blockSize)] ^= 0xff },
	"noise": func(damaged []byte, random *rand.Rand) {
		for i := range damaged {
			damaged[i] = byte(random.Uint32())
		}
	},
}

// writtenBlocks locates the last write of a log.
type writtenBlocks struct {
	path        string
	offset, end int64
}

// findLastWrite takes the extent that the active segment had before that write.
func findLastWrite(log *Log, previous extent) writtenBlocks {
	active := log.active
	path := log.getSegmentPath(active.sequence)
	if len(active.tail) == 0 {
		return writtenBlocks{path, previous.getTailOffset(), active.size}
	}
	offset := active.header.getSlotOffset(active.lastSlot)
	return writtenBlocks{path, offset, offset + active.header.getSlotSize()}
}

func damageBlock(t *testing.T, fs vfs.FS, path string, offset int64, damage func([]byte)) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	content := make([]byte, blockSize)
	_, err = file.ReadAt(content, offset)
	require.NoError(t, err)
	damage(content)
	_, err = file.WriteAt(content, offset)
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
}

// createLogWithSizes returns a disk on which a CrashClone reverts the marker.
func createLogWithSizes(t *testing.T, sizes []int) (_ *vfs.MemFS, entries [][]byte, last writtenBlocks) {
	fs := vfs.NewCrashableMem()
	log, err := Create(fs, testDirectory)
	require.NoError(t, err)
	defer log.Close()
	for i, size := range sizes {
		entries = append(entries, bytes.Repeat([]byte{byte(i + 1), 0, 0xff}, size)[:size])
		previous := log.active.extent
		log.Append(nil, []*raftpb.Entry{{Index: new(uint64(i + 1)), Data: entries[i]}})
		require.False(t, log.isLastRecord(log.active), "a rotation would prove the record synced")
		require.NoError(t, log.Sync())
		last = findLastWrite(log, previous)
	}
	require.Len(t, log.segments, 1)
	return fs, entries, last
}

// requireEntries takes the data of the entries that follow previousIndex.
func requireEntries(t *testing.T, log *Log, expected [][]byte, previousIndex int, description string) {
	require.EqualValues(t, previousIndex+len(expected), log.LastIndex(), description)
	for i, data := range expected {
		index := uint64(previousIndex + i + 1)
		entries, err := log.Entries(index, index+1, 1)
		require.NoError(t, err, description)
		require.True(t, bytes.Equal(data, entries[0].Data), description)
	}
}

func TestLastRecordSurvivesAPowerLossAndDamageToAnyOneBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const exactSize = blockSize - recordHeaderSize - 6 // Its operation ends with the block.
	for _, sizes := range [][]int{
		{100}, {100, 100, 100, 100}, {exactSize}, {100, 100, 100, 3000},
		{100, 100, 100, 3 * blockSize}, {5000, 100, 5000}, {5000, 5000, 100},
	} {
		disk, entries, last := createLogWithSizes(t, sizes)
		for offset := last.offset; offset < last.end; offset += blockSize {
			for name, damage := range blockDamages {
				description := fmt.Sprintf("sizes %v, %s at offset %d", sizes, name, offset)
				fs := disk.CrashClone(vfs.CrashCloneCfg{})
				damageBlock(t, fs, last.path, offset, func(content []byte) { damage(content, random) })
				log := openLog(t, fs)
				requireEntries(t, log, entries[len(entries)-1:], len(entries)-1, description)
				require.NoError(t, log.Close())
			}
		}
	}
}

// A record that has lost its redundant block can be acknowledged after the restart, and remain the last.
func TestOpenRestoresTheRedundancyOfTheLastRecord(t *testing.T) {
	erase := func(content []byte) { clear(content) }
	for _, sizes := range [][]int{{100, 100, 100, 100}, {100, 100, 100, 3 * blockSize}} {
		disk, entries, last := createLogWithSizes(t, sizes)
		for offset := last.offset; offset < last.end; offset += blockSize {
			fs := copyAllData(disk)
			damageBlock(t, fs, last.path, offset, erase)
			log := openLog(t, fs)
			require.EqualValues(t, 2, log.active.sequence)
			require.NoError(t, log.Close())
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			for offset := last.offset; offset < last.end; offset += blockSize {
				damageBlock(t, fs, last.path, offset, erase)
			}
			requireEntries(t, openLog(t, fs), entries, 0, fmt.Sprintf("sizes %v, offset %d", sizes, offset))
		}
	}
}

func TestWriteThatLacksTwoBlocksIsDiscardedAsTorn(t *testing.T) {
	disk, entries, last := createLogWithSizes(t, []int{100, 100, 100, 3 * blockSize})
	for first := last.offset; first < last.end; first += blockSize {
		for second := first + blockSize; second < last.end; second += blockSize {
			fs := disk.CrashClone(vfs.CrashCloneCfg{})
			for _, offset := range []int64{first, second} {
				damageBlock(t, fs, last.path, offset, func(content []byte) { clear(content) })
			}
			requireEntries(t, openLog(t, fs), entries[:3], 0, fmt.Sprintf("offsets %d and %d", first, second))
		}
	}
}

func TestDamagedBlockBeforeTheLastRecordIsCorruption(t *testing.T) {
	for _, lastSize := range []int{100, blockSize} {
		fs, _, last := createLogWithSizes(t, []int{2 * blockSize, lastSize})
		offset := segmentHeader{Version: formatVersion}.getRecordsOffset() + blockSize
		damageBlock(t, fs, last.path, offset, func(content []byte) { content[0] ^= 1 })
		_, err := Open(fs.CrashClone(vfs.CrashCloneCfg{}), testDirectory)
		require.ErrorIs(t, err, kv.ErrCorruption)
	}
}

func TestJournal_LastCommitSurvivesAPowerLossAndDamageToAnyOneBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		node := createNode(t, disk, 1)
		defer node.close()
		for count := uint64(1); count <= 10; count++ {
			previous := node.journal.log.active.extent
			commitSmallEntries(t, node.logs[0], 1)
			synctest.Wait()
			last := findLastWrite(node.journal.log, previous)
			for offset := last.offset; offset < last.end; offset += blockSize {
				fs := disk.CrashClone(vfs.CrashCloneCfg{})
				damageBlock(t, fs, last.path, offset, func(content []byte) { clear(content) })
				requireEntriesAfterRestart(t, fs, 0, count)
			}
		}
	})
}

func TestLogWithoutAJournalKeepsThePreviousFormat(t *testing.T) {
	fs := vfs.NewMem()
	log, err := CreateWithOptions(fs, testDirectory, OpenOptions{})
	require.NoError(t, err)
	require.NoError(t, log.Close())
	log = openLog(t, fs)
	defer log.Close()
	commitSmallEntries(t, log, 5)
	for _, written := range log.segments {
		require.False(t, written.header.hasParity())
	}
}

func TestLogKeepsThePreviousFormatOnlyWhileThatIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUpgraded atomic.Bool
		fs := vfs.NewMem()
		node := startNode(t, fs, true)
		defer node.close()
		node.journal.config.NeedsPreviousFormat = func() bool { return !isUpgraded.Load() }
		log, err := CreateWithOptions(fs, getLogDirectory(0), OpenOptions{Journal: node.journal})
		require.NoError(t, err)
		require.NoError(t, log.Close())
		log = node.mustOpenLog(0)
		commitAndSync := func(count int) {
			for range count {
				commitSmallEntries(t, log, 1)
				log.Append(&raftpb.HardState{}, nil)
				require.NoError(t, log.Sync())
				synctest.Wait()
			}
		}
		commitAndSync(200)
		for _, written := range []*Log{log, node.journal.log} {
			require.Greater(t, len(written.segments), 1)
			require.False(t, written.active.header.hasParity())
		}

		isUpgraded.Store(true)
		commitAndSync(3)
		require.True(t, log.active.header.hasParity())
		require.True(t, node.journal.log.active.header.hasParity())
		requireSmallEntries(t, log, 203)
	})
}
