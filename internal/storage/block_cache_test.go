package storage

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestShrunkBlockCacheEvictsBlocksUntilItsCapacityIsRestored(t *testing.T) {
	synctest.Test(t, testShrunkBlockCache)
}

func testShrunkBlockCache(t *testing.T) {
	const cacheSize, shrunkSize, tolerance = 8 << 20, 1 << 20, 256 << 10
	engine := newEngineWithCache(t, vfs.NewMem(), cacheSize)
	store := openStoreIn(t, engine, storeDirectory)
	applyNext(t, store, func(effects *kv.Batch) {
		for i := range cacheSize >> 13 {
			effects.Set(makeKey(i), make([]byte, 1<<13))
		}
	})
	require.NoError(t, store.Flush())
	synctest.Wait() // Another goroutine returns the memory of the memtable.
	fillCache := func() int64 {
		view := store.NewView()
		defer view.Close()
		require.NoError(t, kv.Scan(view, testKeys, func(_, _ []byte) error { return nil }))
		return engine.blocks.Size()
	}
	fullSize := fillCache()

	engine.ShrinkBlockCache(shrunkSize)
	require.InDelta(t, fullSize-shrunkSize, engine.blocks.Size(), tolerance)
	require.InDelta(t, fullSize-shrunkSize, fillCache(), tolerance)
	engine.ShrinkBlockCache(cacheSize)
	require.InDelta(t, fullSize-cacheSize/maxShrinkDivisor, fillCache(), tolerance)
	engine.ShrinkBlockCache(0)
	require.InDelta(t, fullSize, fillCache(), tolerance)
}
