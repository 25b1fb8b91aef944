package storage

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

// tableObserverFS calls observe before it creates a table.
type tableObserverFS struct {
	vfs.FS
	observe func(vfs.DiskWriteCategory)
}

func (fs tableObserverFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, ".sst") {
		fs.observe(category)
	}
	return fs.FS.Create(path, category)
}

func TestFlushUrgencyGrowsWithLaterWrites(t *testing.T) {
	resumed, categories := make(chan struct{}), make(chan vfs.DiskWriteCategory, 2)
	defer close(resumed)
	store := openStore(t, tableObserverFS{vfs.NewMem(), func(category vfs.DiskWriteCategory) {
		categories <- category
		<-resumed
	}})
	applyValue := func(size int) {
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(0), make([]byte, size)) })
	}
	applyValue(40_000)
	store.runWithWriteLock(store.startFlush)

	category := <-categories
	for _, expected := range []float64{0, 0.5, 1} {
		require.InDelta(t, expected, store.getTableUrgency(category), 0.01)
		applyValue(10_000)
	}
}

func getCompactionUrgency(store *Store) float64 {
	synctest.Wait()
	return store.getTableUrgency(vfs.WriteCategoryUnspecified)
}

func TestCompactionUrgencyFollowsTheDeepestWaitingStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := newEngine(t, vfs.NewMem())
		deep, other := openStoreIn(t, engine, "/deep"), openStoreIn(t, engine, "/other")
		release := engine.WithholdCompactions()
		addSublevels(t, deep, compactedSublevelCount)
		require.Zero(t, getCompactionUrgency(deep))

		addSublevels(t, deep, compactedSublevelCount/2)
		require.InDelta(t, 0.5, getCompactionUrgency(deep), 0.01)
		require.InDelta(t, 0.5, getCompactionUrgency(other), 0.01)

		release()
		require.Zero(t, getCompactionUrgency(deep))
	})
}

func TestWaitingManualCompactionIsNotABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, vfs.NewMem())
		release := store.engine.WithholdCompactions()
		addSublevels(t, store, 2)
		go store.compactRange(kv.AllKeys())

		require.Zero(t, getCompactionUrgency(store))
		require.Zero(t, countCompactions(store))
		release()
		require.NotZero(t, countCompactions(store))
	})
}
