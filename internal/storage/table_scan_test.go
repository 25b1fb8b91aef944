package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
)

// largeValueSize gives a block four rows.
const largeValueSize = blockSize / 4

func makeLargeValue(random *rand.Rand) []byte {
	return bytes.Repeat([]byte{byte(random.Uint32())}, largeValueSize)
}

// usesPebbleIterator takes an iterator that is open.
func usesPebbleIterator(iterator kv.Iterator) bool {
	return iterator.(*scanIterator).tables.iterator != nil
}

// Each keyspace has its own tables, so a scan crosses blocks, tables and runs, with and without Pebble's iterator.
func TestScansOfManyTablesEqualTheModel(t *testing.T) {
	t.Parallel()
	const keysPerKeyspace, keyspaceCount = 200, 3
	makeSpreadKey := func(number int) []byte {
		return fmt.Appendf([]byte{byte(firstBulkKeyspace + number/keysPerKeyspace)}, "%08d", number)
	}
	scanCounts := map[bool]int{}
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawKey := func() []byte { return makeSpreadKey(random.IntN(keysPerKeyspace * keyspaceCount)) }
		store := openStoreIn(t, newEngineWithCache(t, vfs.NewMem(), largeCacheSize), storeDirectory)
		model := kvtest.NewStore()
		for round := range 8 {
			var effects kv.Batch
			for range 600 / (round + 1) {
				effects.Set(drawKey(), makeLargeValue(random))
			}
			for range 60 {
				effects.Delete(drawKey())
			}
			if first := random.IntN(keysPerKeyspace * keyspaceCount); round%3 == 2 {
				effects.DeleteRange(kv.Range{Start: makeSpreadKey(first), End: makeSpreadKey(first + 20)})
			}
			for write := range effects.AllValid() {
				write.ApplyTo(model)
			}
			applyNext(t, store, func(applied *kv.Batch) { *applied = effects })
			if random.IntN(4) > 0 {
				require.NoError(t, store.Flush())
			}
			view := openView(t, store)
			for range 20 {
				bounds := kv.Range{Start: drawKey(), End: drawKey()}
				if bounds.IsEmpty() {
					bounds.Start, bounds.End = bounds.End, bounds.Start
				}
				expected, expectedErr := model.NewIterator(bounds)
				actual, actualErr := view.NewIterator(bounds)
				require.NoError(t, errors.Join(expectedErr, actualErr))
				for _, key := range [][]byte{bounds.Start, drawKey()} {
					requireEqualSteps(t, expected, actual, key, random.IntN(300))
				}
				scanCounts[usesPebbleIterator(actual)]++
				require.NoError(t, errors.Join(expected.Close(), actual.Close()))
			}
		}
	}
	require.Greater(t, min(scanCounts[true], scanCounts[false]), 50, "scans by their use of Pebble: %v", scanCounts)
}

func requireEqualSteps(t *testing.T, expected, actual kv.Iterator, start []byte, stepCount int) {
	t.Helper()
	isValid := expected.SeekGE(start)
	require.Equal(t, isValid, actual.SeekGE(start), "seek to %q", start)
	for ; isValid && stepCount > 0; stepCount-- {
		if !bytes.Equal(expected.Key(), actual.Key()) || !bytes.Equal(expected.Value(), actual.Value()) {
			require.Failf(t, "rows differ", "from %q: key is %q, expected %q", start, actual.Key(), expected.Key())
		}
		isValid = expected.Next()
		require.True(t, isValid == actual.Next(), "step from %q", start)
	}
}

// The ingestion leaves two tables that share one file, of which each may show only its own part.
func TestScanMergesATableThatAnIngestionHasSplit(t *testing.T) {
	t.Parallel()
	store := openStoreIn(t, newEngineWithCache(t, vfs.NewMem(), largeCacheSize), storeDirectory)
	model := kvtest.NewStore()
	for number := range 30 {
		value := "ingested"
		if number/10 != 1 {
			value = "flushed"
			applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(number), []byte(value)) })
		}
		model.Set(makeKey(number), []byte(value))
	}
	store.compactRange(testKeys)
	table, err := store.Tables().Write(t.Context(), encodeTable(t, store, 10, 20, "ingested"))
	require.NoError(t, err)
	applyNext(t, store, func(effects *kv.Batch) { effects.IngestTable(table) })
	levels, err := store.db.SSTables()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return t.Virtual }))
	store.warmTables(makeKey(0))

	expected, expectedErr := model.NewIterator(testKeys)
	actual, actualErr := openView(t, store).NewIterator(testKeys)
	require.NoError(t, errors.Join(expectedErr, actualErr))
	requireEqualSteps(t, expected, actual, testKeys.Start, 30)
	require.False(t, usesPebbleIterator(actual))
	require.NoError(t, errors.Join(expected.Close(), actual.Close()))
}

func TestScanReportsAnUnreadableBlockAfterItsFirstRows(t *testing.T) {
	t.Parallel()
	const keyCount = 60
	var failsReads atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if failsReads.Load() && operation.Kind == errorfs.OpFileReadAt && isTablePath(operation.Path) {
			return syscall.EIO
		}
		return nil
	}))
	store := openStoreIn(t, newEngineWithCache(t, fs, largeCacheSize), storeDirectory)
	applyNext(t, store, func(effects *kv.Batch) {
		for number := range keyCount {
			effects.Set(makeKey(number), make([]byte, largeValueSize))
		}
	})
	require.NoError(t, store.Flush())
	view := openView(t, store)
	_, _, err := view.Get(makeKey(0)) // It loads the table's index.
	require.NoError(t, err)
	iterator, err := view.NewIterator(testKeys)
	require.NoError(t, err)
	require.True(t, iterator.SeekGE(makeKey(0)))
	require.False(t, usesPebbleIterator(iterator))

	failsReads.Store(true)
	rowCount := 1
	for iterator.Next() {
		rowCount++
	}

	require.Less(t, rowCount, keyCount)
	require.ErrorIs(t, iterator.Close(), syscall.EIO)
}

func TestCostlyScanMakesTheNextOneUseTheRangeCache(t *testing.T) {
	t.Parallel()
	const keyCount, deletedCount = 1000, 2 * maxUncachedStepCount
	makeGroupedKey := func(number int) []byte { return fmt.Appendf(nil, "k%030d", number) }
	bounds := kv.Range{Start: makeGroupedKey(0), End: makeGroupedKey(keyCount)}
	for name, test := range map[string]struct {
		deletedCount, seekCount int
		isCostly                bool
	}{
		"page":       {0, 1, false},
		"tombstones": {deletedCount, 1, true},
		"seeks":      {0, 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, vfs.NewMem())
			applyNext(t, store, func(effects *kv.Batch) {
				for number := range keyCount {
					effects.Set(makeGroupedKey(number), nil)
				}
				for number := range test.deletedCount {
					effects.Delete(makeGroupedKey(number))
				}
			})
			view := openView(t, store)
			iterator, err := view.NewCachedIterator(bounds)
			require.NoError(t, err)
			for number := range test.seekCount {
				require.True(t, iterator.SeekGE(makeGroupedKey(10*number)))
			}
			for range 100 {
				require.True(t, iterator.Next())
			}
			require.NoError(t, iterator.Close())

			iterator, err = view.NewCachedIterator(bounds)
			require.NoError(t, err)
			_, readsStore := iterator.(*scanIterator)
			require.Equal(t, test.isCostly, !readsStore)
			require.NoError(t, iterator.Close())
		})
	}
}
