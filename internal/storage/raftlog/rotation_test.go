package raftlog

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

func TestSyncWaitsForOneSyncOfTheDiskDuringRotationsAndTruncations(t *testing.T) {
	const syncDuration, recordCount = time.Second, 150
	for _, recordSize := range []int{5 << 10, 100 << 10, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
					time.Sleep(syncDuration)
				}
				return nil
			}))
			log, err := Create(fs, testDirectory)
			require.NoError(t, err)
			ctx, stopTruncating := context.WithCancel(t.Context())
			truncation := startBackgroundStep(func() (err error) {
				for err == nil && concurrent.Sleep(ctx, 10*syncDuration) {
					err = log.Truncate(log.LastIndex() - 1)
				}
				return err
			})
			data := make([]byte, recordSize)
			for index := uint64(1); index <= recordCount; index++ {
				log.Append(nil, []*raftpb.Entry{{Index: &index, Data: data}})
				startTime := time.Now()
				require.NoError(t, log.Sync())
				require.Equal(t, syncDuration, time.Since(startTime), "record %d of %d bytes", index, recordSize)
			}
			stopTruncating()
			require.NoError(t, truncation.wait())
			require.Greater(t, log.segments[0].sequence, uint64(2))
			require.NoError(t, log.Close())

			reopened := openLog(t, fs)
			require.EqualValues(t, recordCount, reopened.LastIndex())
			require.NoError(t, reopened.Close())
		})
	}
}

// crashedDisk is a disk after a power loss, at which the entries up to syncedIndex had been acknowledged.
type crashedDisk struct {
	*faultfs.FS
	syncedIndex uint64
}

// listCrashedDisks returns a disk for each file operation of a log. Random delays reorder the concurrent ones.
func listCrashedDisks(t *testing.T, seed uint64) (disks []crashedDisk) {
	fs, random := faultfs.New(seed), rand.New(rand.NewPCG(seed, 0))
	log, err := Create(fs, testDirectory)
	require.NoError(t, err)
	// Short spares make the segments hold only a few records.
	for range 20 {
		sparePath := log.newSparePath()
		require.NoError(t, createZeroedFile(fs, sparePath, random.Int64N(2*minSegmentCapacity), vfs.File.Sync))
		log.spares.addPath(sparePath)
	}
	var mutex sync.Mutex
	var syncedIndex atomic.Uint64
	fs.SetHook(func() error {
		mutex.Lock()
		delay := time.Millisecond << random.IntN(8)
		mutex.Unlock()
		time.Sleep(delay)
		mutex.Lock()
		defer mutex.Unlock()
		index := syncedIndex.Load()
		disks = append(disks, crashedDisk{fs.LosePower(), index})
		return nil
	})
	for index := uint64(1); index <= 30; index++ {
		log.Append(nil, []*raftpb.Entry{newEntry(index, 1)})
		require.NoError(t, log.Sync())
		syncedIndex.Store(index)
	}
	require.Greater(t, len(log.segments), 4)
	require.NoError(t, log.Close())
	return disks
}

func TestPowerLossDuringARotationLosesNoSyncedEntry(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			for _, disk := range listCrashedDisks(t, seed) {
				log := openLog(t, disk)
				require.GreaterOrEqual(t, log.LastIndex(), disk.syncedIndex, "seed %d", seed)
				expected := model{terms: append([]uint64{0}, slices.Repeat([]uint64{1}, int(log.LastIndex()))...)}
				require.True(t, expected.matchesLog(t, log), "seed %d", seed)
				require.NoError(t, log.Close())
			}
		})
	}
}

// After a power loss, damage to the last record alone cannot be told from a torn write either.
func TestLostSegmentWithTwoSyncedRecordsIsCorruption(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			for _, disk := range listCrashedDisks(t, seed) {
				names, err := disk.List(testDirectory)
				require.NoError(t, err)
				names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != segmentSuffix })
				require.NoError(t, disk.Remove(disk.PathJoin(testDirectory, slices.Max(names))))
				if log, err := Open(disk, testDirectory); err == nil {
					require.GreaterOrEqual(t, log.LastIndex()+1, disk.syncedIndex, "seed %d", seed)
					require.NoError(t, log.Close())
				} else if len(names) > 1 {
					require.ErrorIs(t, err, kv.ErrCorruption)
				}
			}
		})
	}
}
