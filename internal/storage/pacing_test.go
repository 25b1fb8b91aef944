package storage

import (
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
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

// stalledFlushStore is a store whose flushes do not finish before the test ends.
type stalledFlushStore struct {
	*Store
	t          *testing.T
	categories chan vfs.DiskWriteCategory
}

func runWithStalledFlush(t *testing.T, test func(stalledFlushStore)) {
	resumed, categories := make(chan struct{}), make(chan vfs.DiskWriteCategory, 2)
	defer close(resumed)
	store := openStore(t, tableObserverFS{vfs.NewMem(), func(category vfs.DiskWriteCategory) {
		categories <- category
		<-resumed
	}})
	test(stalledFlushStore{store, t, categories})
}

func (s stalledFlushStore) applyValue(size int) {
	applyNext(s.t, s.Store, func(effects *kv.Batch) { effects.Set(makeKey(0), make([]byte, size)) })
}

func TestFlushUrgencyGrowsWithLaterWrites(t *testing.T) {
	runWithStalledFlush(t, func(store stalledFlushStore) {
		store.applyValue(40_000)
		store.runWithWriteLock(store.startFlush)

		category := <-store.categories
		for _, expected := range []float64{0, 0.5, 1} {
			require.InDelta(t, expected, store.getTableUrgency(category), 0.01)
			store.applyValue(10_000)
		}
	})
}

func TestEarlyFlushIsNotUrgentUntilTheNextMemtableFills(t *testing.T) {
	result := make(chan error)
	runWithStalledFlush(t, func(store stalledFlushStore) {
		store.applyValue(1000)
		quarterSize := store.sizeUntilFlush / 4
		go func() { result <- store.Flush() }()

		category := <-store.categories
		store.applyValue(quarterSize)
		require.InDelta(t, 0.5, store.getTableUrgency(category), 0.01)
	})
	require.NoError(t, <-result)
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

// Garbage chunks and pages of retry results have tens of kilobytes.
func TestPacedScanIsChargedForLargeValues(t *testing.T) {
	const valueCount, valueSize, valueDuration = 400, 32 << 10, 100 * time.Microsecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		budget := scheduling.NewBudget(scheduling.BudgetConfig{
			MeasureExcessDelay: func() time.Duration { return 90 * time.Millisecond },
		})
		t.Cleanup(budget.Close)
		store := openStore(t, vfs.NewMem())
		for i := range valueCount {
			applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(i), make([]byte, valueSize)) })
		}
		view := openView(t, store)
		view.pacer = budget.NewPacer(scheduling.MoveWork)
		// The work uses up the credit of the class.
		require.NoError(t, budget.WaitForWork(t.Context(), scheduling.MoveWork, time.Second))
		startTime := time.Now()
		require.NoError(t, kv.Scan(view, testKeys, func(_, _ []byte) error {
			time.Sleep(valueDuration)
			return nil
		}))
		require.Greater(t, time.Since(startTime), 5*valueCount*valueDuration)
	})
}
