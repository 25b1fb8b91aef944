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

	"github.com/vokara/cellindex/internal/base/atomicfile"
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

const firstPreviousFormatSeed, crashSeedCount = 4, 8

// crashedDisk is a disk after a power loss, at which the entries up to syncedIndex had been acknowledged.
type crashedDisk struct {
	*faultfs.FS
	syncedIndex uint64
}

// listCrashedDisks returns a disk for each file operation of a log. Random delays reorder the concurrent ones.
// The seeds from firstPreviousFormatSeed on write segments without parity.
func listCrashedDisks(t *testing.T, seed uint64) (disks []crashedDisk) {
	fs, random := faultfs.New(seed), rand.New(rand.NewPCG(seed, 0))
	needsPreviousFormat := func() bool { return seed >= firstPreviousFormatSeed }
	journal := &Journal{config: JournalConfig{NeedsPreviousFormat: needsPreviousFormat}}
	log, err := CreateWithOptions(fs, testDirectory, OpenOptions{Journal: journal})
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
	for seed := range uint64(crashSeedCount) {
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

// A second power loss interrupts the Open that follows an unfinished rotation, and uses its spare again.
func TestPowerLossDuringTheOpenAfterARotationLosesNoSyncedEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, disk := range listCrashedDisks(t, 0) {
			removeUnusedSpares(t, disk)
			var crashed []*faultfs.FS
			disk.SetHook(func() error {
				crashed = append(crashed, disk.LosePower())
				return nil
			})
			require.NoError(t, openLog(t, disk).Close())
			for _, next := range crashed {
				log := openLog(t, next)
				require.GreaterOrEqual(t, log.LastIndex(), disk.syncedIndex)
				require.NoError(t, log.Close())
			}
		}
	})
}

func removeUnusedSpares(t *testing.T, fs vfs.FS) {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		sparePath := fs.PathJoin(testDirectory, name)
		if _, err := readSegmentHeader(fs, sparePath); err != nil && path.Ext(name) == spareSuffix {
			require.NoError(t, fs.Remove(sparePath))
		}
	}
	require.NoError(t, atomicfile.SyncDirectory(fs, testDirectory))
}

func TestLostSegmentWithASyncedRecordIsCorruption(t *testing.T) {
	for seed := range uint64(crashSeedCount) {
		unnoticedCount := seed / firstPreviousFormatSeed // The previous format can lose a segment's first record.
		synctest.Test(t, func(t *testing.T) {
			for _, disk := range listCrashedDisks(t, seed) {
				names, err := disk.List(testDirectory)
				require.NoError(t, err)
				names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != segmentSuffix })
				require.NoError(t, disk.Remove(disk.PathJoin(testDirectory, slices.Max(names))))
				if log, err := Open(disk, testDirectory); err == nil {
					require.GreaterOrEqual(t, log.LastIndex()+unnoticedCount, disk.syncedIndex, "seed %d", seed)
					require.NoError(t, log.Close())
				} else if len(names) > 1 {
					require.ErrorIs(t, err, kv.ErrCorruption)
				}
			}
		})
	}
}
