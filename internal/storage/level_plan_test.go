package storage

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestLevelPlanDependsOnTheSizesOfFlushesAndStore(t *testing.T) {
	const memtableSize, baseLevelSize = 17 << 20, 40 << 20
	engine := newEngine(t, vfs.NewMem())
	require.Equal(t, levelPlan{4, minBaseLevelSize}, engine.planLevels(minMemtableSize, 0))
	require.Equal(t, levelPlan{4, baseLevelSize}, engine.planLevels(memtableSize, 1<<30))
	require.Equal(t, levelPlan{8, baseLevelSize}, engine.planLevels(memtableSize, 2<<30))
}

// The deeper L0 is no backlog, also after a restart, which would otherwise compete with compactions.
func TestLargeStoreCompactsADeeperL0(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeSublevelCount = 2 * compactedSublevelCount
		engine := newEngineWithCache(t, vfs.NewMem(), 8<<20)
		engine.largeStoreFactor = 1
		store, err := engine.Open(storeDirectory)
		require.NoError(t, err)
		value := make([]byte, minBaseLevelSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		applyNext(t, store, func(effects *kv.Batch) { effects.Set([]byte("large"), value) })
		require.NoError(t, store.Flush())
		countSublevels := func() int {
			time.Sleep(time.Minute)
			return int(store.db.Metrics().Levels[0].Sublevels)
		}
		addSublevels(t, store, largeSublevelCount-2) // Each flush overlaps the first in the applied position.
		require.Equal(t, largeSublevelCount-1, countSublevels())
		require.Zero(t, getCompactionUrgency(store))

		require.NoError(t, store.Close())
		store = openStoreIn(t, engine, storeDirectory)
		require.Equal(t, largeSublevelCount-1, countSublevels())
		require.Zero(t, getCompactionUrgency(store))
		addSublevels(t, store, 1)
		require.Less(t, countSublevels(), compactedSublevelCount)
	})
}
