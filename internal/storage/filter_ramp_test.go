package storage

import (
	"crypto/rand"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

const coldLookupCount = 16

// openColdStore returns a reopened store whose keys are in the last level.
func openColdStore(t *testing.T) *Store {
	engine := newEngineWithCache(t, vfs.NewMem(), largeCacheSize)
	store, err := engine.Open(storeDirectory)
	require.NoError(t, err)
	applyNext(t, store, func(effects *kv.Batch) {
		value := make([]byte, bytesPerColdLookup/2)
		_, _ = rand.Read(value)
		for number := range 2 * coldLookupCount {
			effects.Set(makeKey(number), value)
		}
	})
	store.compactRange(testKeys)
	require.NoError(t, errors.Join(store.Flush(), store.Close()))
	return openStoreIn(t, engine, storeDirectory)
}

// countFilterUses looks up coldLookupCount keys.
func countFilterUses(t *testing.T, store *Store, firstNumber int) int64 {
	before := store.db.Metrics().Filter.Misses
	for offset := range coldLookupCount {
		_, found, err := openView(t, store).Get(makeKey(firstNumber + offset))
		require.NoError(t, err)
		require.True(t, found)
	}
	return store.db.Metrics().Filter.Misses - before
}

func TestReopenedStoreUsesTheFiltersOfItsLastLevelGradually(t *testing.T) {
	store := openColdStore(t)
	require.Less(t, countFilterUses(t, store, 0), int64(coldLookupCount/2))
	require.EqualValues(t, coldLookupCount, countFilterUses(t, store, coldLookupCount))
}
