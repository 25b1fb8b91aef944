package storage

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/descriptors"
	"github.com/vokara/cellindex/internal/base/kv"
)

const filteredKeyCount, filteredTableCount = 100_000, 4

// readCountingFS adds the bytes that ReadAt returns to size.
type readCountingFS struct {
	vfs.FS
	size *atomic.Int64
}

type readCountingFile struct {
	vfs.File
	size *atomic.Int64
}

func (fs readCountingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return readCountingFile{file, fs.size}, err
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.size.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

// openFilteredStore returns a reopened store, each of whose tables has a filter of about 4 blocks.
func openFilteredStore(t *testing.T, cacheSize int64) (_ *Store, readSize *atomic.Int64) {
	fs := vfs.NewMem()
	store, err := newEngineWithCache(t, fs, largeCacheSize).Open(storeDirectory)
	require.NoError(t, err)
	const keysPerTable = filteredKeyCount / filteredTableCount
	for first := 0; first < filteredKeyCount; first += keysPerTable {
		applyNext(t, store, func(effects *kv.Batch) {
			for number := range keysPerTable {
				effects.Set(makeKey(first+number), nil)
			}
		})
		store.compactRange(kv.Range{Start: makeKey(first), End: makeKey(first + keysPerTable - 1)})
	}
	require.NoError(t, store.Close())

	readSize = new(atomic.Int64)
	store = openStoreIn(t, newEngineWithCache(t, readCountingFS{fs, readSize}, cacheSize), storeDirectory)
	waitForTableStats(t, store)
	readSize.Store(0)
	return store, readSize
}

func waitForTableStats(t *testing.T, store *Store) {
	require.Eventually(t, func() bool {
		return store.db.Metrics().Table.InitialStatsCollectionComplete
	}, time.Minute, time.Millisecond)
}

func lookUpAbsentKeys(t *testing.T, store *Store, seed uint64, count int) {
	view, random := store.NewView(), rand.New(rand.NewPCG(seed, 0))
	defer view.Close()
	for range count {
		_, found, err := view.getUncached(kv.Successor(makeKey(random.IntN(filteredKeyCount))))
		require.NoError(t, err)
		require.False(t, found)
	}
}

func TestLookupsOfPresentKeysLoadNoFilter(t *testing.T) {
	t.Parallel()
	store, _ := openFilteredStore(t, largeCacheSize)
	view, filters := openView(t, store), &store.engine.metadata.queues[lowPriority]
	initialCount := filters.Len()
	for number := 0; number < filteredKeyCount; number += 1000 {
		_, found, err := view.Get(makeKey(number))
		require.NoError(t, err)
		require.True(t, found)
	}
	require.Equal(t, initialCount, filters.Len())
	lookUpAbsentKeys(t, store, 0, 100)
	require.Equal(t, initialCount+filteredTableCount, filters.Len())
}

func TestLookupsReloadNoFilterWhenOnlySomeFit(t *testing.T) {
	t.Parallel()
	const lookupCount = 1000
	store, readSize := openFilteredStore(t, filteredKeyCount*10/8*7/10*8/metadataCacheEighths)
	lookUpAbsentKeys(t, store, 1, lookupCount)
	readSize.Store(0)
	lookUpAbsentKeys(t, store, 2, lookupCount)
	require.Less(t, readSize.Load()/lookupCount, int64(blockSize))
	require.InDelta(t, filteredTableCount/2, store.engine.metadata.queues[lowPriority].Len(), 1)
}

func TestMetadataCacheReplacesOnlyWhatIsUnusedOrHasALowerPriority(t *testing.T) {
	const size = 100
	blocks := pebble.NewCache(1 << 20)
	defer blocks.Unref()
	cache := metadataCache{maxSize: size, blocks: blocks}
	tryLoad := func(metadata *tableMetadata, priority metadataPriority) (isLoaded bool) {
		cache.loadMetadata(metadata, priority)
		return metadata.useIfLoaded(func([]byte) {})
	}
	read := func(use func([]byte)) { use(make([]byte, size-1)) }
	first, second := &tableMetadata{estimatedSize: size, read: read}, &tableMetadata{estimatedSize: size, read: read}

	require.False(t, tryLoad(&tableMetadata{estimatedSize: size, read: func(func([]byte)) {}}, lowPriority))
	for range 3 {
		require.True(t, tryLoad(first, lowPriority))
		require.False(t, tryLoad(second, lowPriority), "the first is in use")
	}
	require.True(t, tryLoad(second, lowPriority), "the first is unused")
	require.True(t, tryLoad(first, highPriority))
	require.False(t, tryLoad(second, highPriority))

	cache.removeMetadata(first)
	cache.removeMetadata(second)
	require.Zero(t, cache.size)
}

func TestLookupsNeedNoLastingDescriptor(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	require.True(t, store.engine.lookupDescriptors.TryAcquire(int64(descriptors.GetTableFileLimit()/2)))
	applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), []byte("value")) })
	require.NoError(t, store.Flush())
	value, result := openView(t, store).state.sources.tables.lookUpKey(makeKey(1))
	require.Equal(t, keyPresent, result)
	require.Equal(t, "value", string(value))
}
