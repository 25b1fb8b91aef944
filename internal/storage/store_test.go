package storage

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/kv"
)

// Each entry sets all keys to its index, so a view must see one number, and no
// lower one than the applied index before its creation.
func TestViewsAreAtomicAndFreshDuringApply(t *testing.T) {
	const keyCount, entryCount = 8, 3000
	store := openStore(t, vfs.NewMem())
	checkView := func() error {
		minIndex, _ := store.Applied()
		snapshot := store.NewSnapshot()
		defer snapshot.Close()
		expected, _ := snapshot.Applied()
		checkValue := func(key, value []byte) error {
			if actual, _ := binary.Uvarint(value); actual != expected || actual < minIndex {
				return fmt.Errorf("key %s has value %d, expected %d and at least %d", key, actual, expected, minIndex)
			}
			return nil
		}
		for number := range keyCount {
			value, _, err := snapshot.Get(makeKey(number))
			if err := errors.Join(err, checkValue(makeKey(number), value)); err != nil {
				return err
			}
		}
		return kv.Scan(snapshot, testKeys, checkValue)
	}
	writing, finishWriting := context.WithCancel(t.Context())
	var readers errgroup.Group
	for range 2 {
		readers.Go(func() (err error) {
			for err == nil && writing.Err() == nil {
				err = checkView()
			}
			return err
		})
	}
	for index := range uint64(entryCount) {
		applyNext(t, store, func(effects *kv.Batch) {
			if index%16 == 0 {
				effects.DeleteRange(testKeys) // Makes the readers fill the cache again.
			}
			if index%25 == 0 {
				// Makes Apply flush.
				effects.Set([]byte{firstBulkKeyspace}, make([]byte, longTaskEffectsSize))
			}
			for number := range keyCount {
				effects.Set(makeKey(number), binary.AppendUvarint(nil, index+1))
			}
		})
	}
	finishWriting()
	require.NoError(t, readers.Wait())
}

func TestRepeatedReadsHitTheRowCache(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	for round := range byte(3) {
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), []byte{round}) })
		view := openView(t, store)
		_, isCached := view.state.caches.rows.Get(makeKey(1), view.state.applied.index)
		require.Equal(t, round > 0, isCached)
		actual, _, err := view.Get(makeKey(1))
		require.NoError(t, err)
		require.Equal(t, []byte{round}, actual)
	}
}

func TestUnflushedEffectsAreBoundedPerStoreAndNode(t *testing.T) {
	const entrySize, storeCount, hotThreshold = 256 << 10, 64, 76 << 20
	engine := newEngineWithCache(t, vfs.NewMem(), largeCacheSize)
	var stores []*Store
	for number := range storeCount {
		stores = append(stores, openStoreIn(t, engine, fmt.Sprint("/", number)))
	}
	hot, cold, idle := stores[0], stores[1], stores[2]
	applyValue := func(store *Store, size int) {
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(0), make([]byte, size)) })
	}
	applyValue(cold, maxOldUnflushedSize/storeCount)
	applyValue(idle, 0)
	maxActiveSize := int64(0)
	for number := range 3 * hotThreshold / entrySize {
		applyValue(hot, entrySize)
		require.LessOrEqual(t, (number+1-int(hot.FlushedIndex()))*entrySize, 2*hotThreshold)
		maxActiveSize = max(maxActiveSize, hot.memtables.appliedSize)
	}
	require.Greater(t, maxActiveSize, int64(hotThreshold/2), "the hot store got only its equal share")

	for store, expectedIndex := range map[*Store]uint64{cold: 1, idle: 0} {
		applyValue(store, 0)
		<-store.unflushed.getLastFlush().done
		require.Equal(t, expectedIndex, store.FlushedIndex())
	}
}

func TestScanAcrossTombstonesHasThemCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deletedCount = 2 * minTombstoneRunLength
		store := openStoreIn(t, newEngineWithCache(t, vfs.NewMem(), largeCacheSize), storeDirectory)
		applyNext(t, store, func(effects *kv.Batch) {
			for number := range deletedCount + 1 {
				effects.Set(makeKey(number), nil)
			}
		})
		require.NoError(t, store.Flush())
		for number := range deletedCount {
			applyNext(t, store, func(effects *kv.Batch) { effects.Delete(makeKey(number)) })
		}
		countSteps := func() int {
			synctest.Wait()
			iterator, err := openView(t, store).NewIterator(testKeys)
			require.NoError(t, err)
			defer func() { require.NoError(t, iterator.Close()) }()
			require.True(t, iterator.SeekGE(testKeys.Start))
			require.Equal(t, makeKey(deletedCount), iterator.Key())
			return iterator.(*scanIterator).countSteps()
		}
		require.Greater(t, countSteps(), minTombstoneRunLength)
		require.Zero(t, countSteps())
	})
}

func TestIdleStoreReclaimsDeletedRangesOnceTheyAreLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueCount, valueSize = 10, minReclaimedSize / 4
		store, value := openStore(t, vfs.NewMem()), make([]byte, valueSize)
		_, _ = rand.Read(value)
		makeStateKey := func(number byte) []byte { return []byte{firstBulkKeyspace - 1, number} }
		applyNext(t, store, func(effects *kv.Batch) {
			for number := range byte(valueCount) {
				effects.Set(makeStateKey(number), value)
				effects.Set(makeKey(int(number)), value)
			}
		})
		require.NoError(t, store.Flush())
		deleteState := func(first, end byte) (storedValueCount int) {
			applyNext(t, store, func(effects *kv.Batch) {
				effects.DeleteRange(kv.Range{Start: makeStateKey(first), End: makeStateKey(end)})
			})
			time.Sleep(maxReclaimDelay + minReclaimDelay)
			return int(store.DiskUsage() / valueSize)
		}
		require.Equal(t, 2*valueCount, deleteState(0, 2))
		require.EqualValues(t, 1, store.FlushedIndex())
		require.Equal(t, 2*valueCount-4, deleteState(2, 4))
		require.Less(t,
			store.db.Metrics().Total().TableBytesCompacted,
			uint64(valueCount*valueSize),
			"the bulk data was rewritten",
		)
	})
}

func TestCacheSizeBoundsTheBlocksAndMemtablesOfAllStores(t *testing.T) {
	t.Parallel()
	const cacheSize, keyCount = 64 << 20, 3000
	engine := newEngineWithCache(t, vfs.NewMem(), cacheSize)
	value, memtableSize := make([]byte, 1000), uint64(0)
	for storeIndex := range typicalStoreCount {
		store := openStoreIn(t, engine, fmt.Sprint("/", storeIndex))
		for number := range keyCount {
			applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(number), value) })
		}
		require.NoError(t, store.Flush())
		readAll(t, openView(t, store), testKeys)
		memtableSize += store.MeasureStats().MemtableBytes
	}
	// Each shard of the cache may exceed its share by one block.
	const expectedSize = cacheSize - cacheSize/rowCacheDivisor + 1<<20
	require.Less(t, uint64(engine.blocks.Size())+memtableSize, uint64(expectedSize))
	require.Greater(t, engine.blocks.Size(), int64(cacheSize/8), "memtables must leave room for blocks")
}
