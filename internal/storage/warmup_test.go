package storage

import (
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/kv"
)

var coldStoreMiB = flag.Int("cold-store-mib", 3, "Size of each store in the tests of a cold start")

const coldKeysPerMiB = 256

func getColdKeyCount() int { return *coldStoreMiB * coldKeysPerMiB }

// writeColdStores returns a disk with closed stores, and their directories.
func writeColdStores(t *testing.T, storeCount int) (disk vfs.FS, directories []string) {
	disk = vfs.NewMem()
	engine, value := newEngine(t, disk), make([]byte, 1<<20/coldKeysPerMiB)
	for storeIndex := range storeCount {
		directories = append(directories, fmt.Sprint("/store-", storeIndex))
		store, err := engine.Open(directories[storeIndex])
		require.NoError(t, err)
		for first := 0; first < getColdKeyCount(); first += coldKeysPerMiB {
			applyNext(t, store, func(effects *kv.Batch) {
				for offset := range coldKeysPerMiB {
					_, _ = cryptorand.Read(value)
					effects.Set(makeKey(first+offset), value)
				}
			})
		}
		require.NoError(t, store.Flush())
		require.NoError(t, store.Close())
	}
	return disk, directories
}

func openColdStores(t *testing.T, disk vfs.FS, directories []string, cacheSize int64) (stores []*Store) {
	engine := NewEngine(EngineConfig{FS: disk, CacheSize: cacheSize, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(engine.Close)
	engine.WithholdCompactions()
	for _, directory := range directories {
		stores = append(stores, openStoreIn(t, engine, directory))
	}
	return stores
}

// readRandomKeys returns the number of reads that waited for the disk.
func readRandomKeys(store *Store, readCount int) (missCount int, err error) {
	view := store.NewView()
	defer view.Close()
	for i := 0; i < readCount && err == nil; i++ {
		startTime := time.Now()
		if _, _, err = view.Get(makeKey(rand.IntN(getColdKeyCount()))); time.Since(startTime) > 0 {
			missCount++
		}
	}
	return missCount, err
}

// readUntilWarm returns once at most 1% of the reads of each store wait for the disk.
func readUntilWarm(t *testing.T, stores []*Store) {
	const readCount = 1000
	var readers errgroup.Group
	for _, store := range stores {
		readers.Go(func() error {
			for {
				if missCount, err := readRandomKeys(store, readCount); err != nil || missCount <= readCount/100 {
					return err
				}
			}
		})
	}
	require.NoError(t, readers.Wait())
}

// The node leads three of its eight cells. With -v, the test logs simulated times.
func TestColdNodeReadsEachTableOnceInChunksAndLeadersFirst(t *testing.T) {
	const storeCount, leaderCount = 8, 3
	written, directories := writeColdStores(t, storeCount)
	dataSize := int64(storeCount * *coldStoreMiB << 20)
	for _, disk := range []*throttledFS{
		newThrottledFS(written, 50<<20, 500),
		newThrottledFS(written, 200<<20, 10_000),
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			stores := openColdStores(t, disk, directories, 2*dataSize)
			var warming sync.WaitGroup
			warming.Go(func() { stores[0].engine.WarmPageCache(t.Context()) })
			readUntilWarm(t, stores[:leaderCount])
			t.Logf(
				"%d MiB/s: leaders are warm after %v and %+v",
				disk.bytesPerSecond>>20,
				time.Since(startTime),
				disk.getUsage(),
			)
			require.Less(t, disk.getUsage().byteCount, dataSize*(storeCount-1)/storeCount)

			warming.Wait()
			warmedUsage := disk.getUsage()
			readUntilWarm(t, stores)
			t.Logf(
				"%d MiB/s: followers are warm after %v and %+v",
				disk.bytesPerSecond>>20,
				time.Since(startTime),
				disk.getUsage(),
			)
			require.Equal(t, warmedUsage, disk.getUsage())
			const operationsPerOpen = 20
			require.Less(t, warmedUsage.operationCount, dataSize/warmupChunkSize*5/4+storeCount*operationsPerOpen)
		})
	}
}

func TestStoreLargerThanTheCacheIsReadOneBlockAtATime(t *testing.T) {
	written, directories := writeColdStores(t, 1)
	synctest.Test(t, func(t *testing.T) {
		disk := newThrottledFS(written, 50<<20, 500)
		store := openColdStores(t, disk, directories, int64(*coldStoreMiB<<20)/2)[0]
		store.engine.WarmPageCache(t.Context())
		// Within one view, random keys of a small table can ascend like a scan, which reads ahead.
		for range 50 {
			_, err := readRandomKeys(store, 1)
			require.NoError(t, err)
		}
		usage := disk.getUsage()
		require.LessOrEqual(t, usage.byteCount/usage.operationCount, int64(4*pageSize))
	})
}
