package raftlog

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const fullSegmentCount = keptSegmentCount + 4

// createFullLog returns a log with one entry in each of fullSegmentCount segments.
func createFullLog(t *testing.T) *Log {
	log, err := Create(vfs.Default, t.TempDir())
	require.NoError(t, err)
	data := make([]byte, maxSegmentCapacity)
	for index := uint64(1); index <= fullSegmentCount; index++ {
		log.Append(nil, []*raftpb.Entry{{Index: &index, Data: data}})
		syncAndSettle(t, log)
	}
	return log
}

func TestTrimKeepsUnflushedEntriesAndRecentSegments(t *testing.T) {
	log := createFullLog(t)
	require.InEpsilon(t, 3*maxSegmentCapacity, log.SizeBetween(10, 13), 0.01)
	require.Zero(t, log.SizeBetween(13, 13))
	require.NoError(t, log.Close())
	for _, trimmedCount := range []uint64{0, 2} {
		require.NoError(t, Trim(log.fs, log.directory, keptSegmentCount+trimmedCount))
		reopened, err := Open(log.fs, log.directory)
		require.NoError(t, err)
		require.Equal(t, trimmedCount+1, reopened.FirstIndex())
		require.EqualValues(t, fullSegmentCount, reopened.LastIndex())
		require.NoError(t, reopened.Close())
	}
}

func TestBusyLogKeepsSparesUntilItIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := createFullLog(t)
		defer log.Close()
		truncateRepeatedly := func() {
			for range fullSegmentCount {
				require.NoError(t, log.Truncate(fullSegmentCount))
			}
		}
		truncateRepeatedly()
		require.Len(t, log.segments, 1)
		require.Greater(t, len(log.spares.paths), maxSpareCount)
		time.Sleep(busyDuration)
		truncateRepeatedly()
		require.Len(t, log.spares.paths, maxSpareCount)
	})
}

func TestLogOutlivesAnEarlierFailureToCreateASpare(t *testing.T) {
	var failureCount atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSpare := operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, spareSuffix)
		if isSpare && failureCount.Add(-1) >= 0 {
			return syscall.EMFILE
		}
		return nil
	}))
	log, err := Create(fs, testDirectory)
	require.NoError(t, err)
	defer log.Close()
	failureCount.Store(1)
	for index := uint64(1); len(log.segments) < 3; index++ {
		log.Append(nil, []*raftpb.Entry{newEntry(index, 1)})
		require.NoError(t, log.Sync())
		log.awaitBackgroundSteps()
	}
	require.Negative(t, failureCount.Load())
}
