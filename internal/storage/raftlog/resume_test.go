package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/storage/directio"
)

func TestOpenSyncsNothingIfTheMarkerCoversTheLastRecord(t *testing.T) {
	log, fs := createLogWithEntries(t, settledRecordCount)
	require.NoError(t, log.Close())
	reopened := openLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		require.False(t, isSync, operation.Path)
		return nil
	})))
	require.EqualValues(t, settledRecordCount, reopened.LastIndex())
}

func TestOpenContinuesTheLastSegmentOnlyIfTheDiskHasItsLastRecord(t *testing.T) {
	for _, recordSize := range []int{100, 3 * blockSize} {
		for _, isOnDisk := range []bool{true, false} {
			log, err := Create(vfs.Default, t.TempDir())
			require.NoError(t, err)
			for i, size := range [settledRecordCount]int{100, 100, recordSize} {
				log.Append(nil, []*raftpb.Entry{{Index: new(uint64(i + 1)), Data: make([]byte, size)}})
				syncAndSettle(t, log)
			}
			require.Nil(t, log.rotation)
			require.Equal(t, recordSize < blockSize, len(log.active.tail) > 0, "only a small record is in a slot")
			if log.active.direct.Load() == nil {
				t.Skip("the file system lacks direct I/O")
			}
			// As after a power loss, the marker lacks the latest size.
			require.NoError(t, log.marker.recordSize(&segment{sequence: 1, header: log.active.header}))
			require.NoError(t, log.Close())

			limitRead := func(read func() error) error {
				require.NoError(t, read())
				if !isOnDisk {
					eraseLastWrite(t, log)
				}
				return nil
			}
			reopened, err := OpenWithOptions(vfs.Default, log.directory, OpenOptions{LimitRead: limitRead})
			require.NoError(t, err)
			require.Equal(t, isOnDisk, reopened.active.sequence == 1, "records of %d bytes", recordSize)
			entries, err := reopened.Entries(settledRecordCount, settledRecordCount+1, 1)
			require.NoError(t, err)
			require.Len(t, entries[0].Data, recordSize)
			require.NoError(t, reopened.Close())
		}
	}
}

// eraseLastWrite gives the disk another content than the page cache had when the closed log was read.
func eraseLastWrite(t *testing.T, closed *Log) {
	offset := closed.active.size - blockSize
	if len(closed.active.tail) > 0 {
		offset = closed.active.header.getSlotOffset(closed.active.lastSlot)
	}
	file, err := directio.Open(vfs.Default, closed.getSegmentPath(closed.active.sequence))
	require.NoError(t, err)
	require.NoError(t, file.WriteBlocks(offset, []byte("other")))
	require.NoError(t, file.Close())
}
