package raftlog

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

// tearNextSync stops node during a write of its log's own files. The result returns a disk on which only the
// pieces of that write are new whose bit is set in writtenPieces.
func tearNextSync(node *testNode, disk *vfs.MemFS, pieceSize int) func(writtenPieces int) *vfs.MemFS {
	t, log := node.t, node.logs[0]
	synctest.Wait()
	before, previous := copyAllData(disk), log.active.extent
	log.Append(&raftpb.HardState{}, nil)
	require.NoError(t, log.Sync())
	last := findLastWrite(log, previous)
	written := readFile(t, disk, last.path)
	node.close()
	return func(writtenPieces int) *vfs.MemFS {
		torn := copyAllData(before)
		content := readFile(t, torn, last.path)
		for i := range int(last.end-last.offset) / pieceSize {
			if offset := int(last.offset) + i*pieceSize; writtenPieces>>i&1 != 0 {
				copy(content[offset:], written[offset:][:pieceSize])
			}
		}
		require.NoError(t, atomicfile.Write(torn, last.path, content))
		return torn
	}
}

// Both writes begin with the same journaled operations, so the second can supply what the first lacks.
func TestJournal_SecondTornWriteDoesNotCompleteADiscardedOne(t *testing.T) {
	for _, test := range []struct{ entryCount, pieceSize, firstPieces, secondPieces int }{
		{entryCount: 17, pieceSize: blockSize, firstPieces: 16, secondPieces: 4},
		{entryCount: 3, pieceSize: blockSize / 8, firstPieces: 16, secondPieces: 4}, // The writes go to a slot.
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			node := createNode(t, disk, 1)
			node.logs[0].Append(&raftpb.HardState{}, nil)
			require.NoError(t, node.logs[0].Sync())
			commitSmallEntries(t, node.logs[0], test.entryCount)
			tearFirst := tearNextSync(node, disk, test.pieceSize)
			for first := range test.firstPieces {
				disk := tearFirst(first)
				node := startNode(t, disk, true)
				log := node.mustOpenLog(0)
				synctest.Wait()
				if !log.FitsJournal(0) { // It has left its stream and its segment.
					node.close()
					continue
				}
				log.Append(nil, []*raftpb.Entry{{Index: new(uint64(test.entryCount + 1))}})
				require.NoError(t, commitOrSync(log))
				tearSecond := tearNextSync(node, disk, test.pieceSize)
				for second := range test.secondPieces {
					restartAndOpenLog(t, tearSecond(second), 0, func(log *Log, err error) {
						require.NoError(t, err)
						require.EqualValues(t, test.entryCount+1, log.LastIndex(),
							fmt.Sprintf("%+v: pieces %b, then %b", test, first, second))
					})
				}
			}
		})
	}
}

func TestLastRecordSurvivesTheTruncationOfItsLastBlock(t *testing.T) {
	disk, entries, last := createLogWithSizes(t, []int{100, 100, 100, 3 * blockSize})
	fs := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, atomicfile.Write(fs, last.path, readFile(t, fs, last.path)[:last.end-blockSize]))
	requireEntries(t, openLog(t, fs), entries, 0, "")
}
