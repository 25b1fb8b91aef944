package raftlog

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

func TestVerifyFilesFindsDamageInAnOpenLog(t *testing.T) {
	log, fs := createLogWithEntries(t, 13)
	for _, damaged := range log.segments {
		for _, offset := range log.listVulnerableOffsets(damaged) {
			require.NoError(t, faultfs.FlipByte(damaged.file, offset))
			require.ErrorIs(
				t,
				log.VerifyFiles(t.Context(), nil),
				kv.ErrCorruption,
				"segment %d, offset %d",
				damaged.sequence,
				offset,
			)
			require.NoError(t, faultfs.FlipByte(damaged.file, offset))
		}
	}
	require.NoError(t, log.VerifyFiles(t.Context(), nil))
	require.NoError(t, atomicfile.Write(fs, log.getSegmentPath(1), log.segments[0].header.encode()))
	require.ErrorIs(t, log.VerifyFiles(t.Context(), nil), kv.ErrCorruption)
	require.NoError(t, fs.Remove(log.getSegmentPath(1)))
	require.ErrorIs(t, log.VerifyFiles(t.Context(), nil), kv.ErrCorruption)
}

func TestVerifyFilesToleratesAppendsAndRecycling(t *testing.T) {
	log, err := Create(vfs.Default, t.TempDir())
	require.NoError(t, err)
	var isDone atomic.Bool
	var scrubs errgroup.Group
	scrubs.Go(func() (err error) {
		for err == nil && !isDone.Load() {
			err = log.VerifyFiles(t.Context(), nil)
		}
		return err
	})
	for index := uint64(1); index <= 200; index++ {
		log.Append(nil, []*raftpb.Entry{{Index: &index, Data: make([]byte, 100<<10)}})
		require.NoError(t, log.Sync())
		require.NoError(t, log.Truncate(index-1))
	}
	isDone.Store(true)
	require.NoError(t, scrubs.Wait())
	require.NoError(t, log.Close())
}

// A power loss during its preparation leaves a short spare. The next Open puts a record in one of its slots.
func TestVerifyFilesAcceptsATailBeyondTheEndOfTheFile(t *testing.T) {
	log, fs := createLogWithEntries(t, 0)
	log.Append(nil, []*raftpb.Entry{{Index: new(uint64(1)), Data: []byte("data")}})
	require.NoError(t, log.Sync())
	require.NoError(t, log.Close())
	require.NoError(t, atomicfile.Write(fs, log.newSparePath(), nil))

	log, err := Open(fs, testDirectory)
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, log.VerifyFiles(t.Context(), nil))
}
