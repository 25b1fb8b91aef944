package storage

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

// backlogSublevelCount is the depth at which a small store has a backlog.
const backlogSublevelCount = 2 * compactedSublevelCount

func addSublevels(t *testing.T, store *Store, count int) {
	for range count {
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(0), nil) })
		require.NoError(t, store.Flush())
	}
}

func countCompactions(store *Store) int64 {
	synctest.Wait()
	return store.db.Metrics().Compact.Count
}

func TestCompactionsWaitUntilReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, vfs.NewMem())
		release := store.engine.WithholdCompactions()
		addSublevels(t, store, backlogSublevelCount-1)
		require.Zero(t, countCompactions(store))
		release()
		synctest.Wait()
		require.Zero(t, store.db.Metrics().Levels[0].TablesCount)
	})
}

func TestBacklogIsCompactedWhileCompactionsAreWithheld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, vfs.NewMem())
		defer store.engine.WithholdCompactions()()
		addSublevels(t, store, backlogSublevelCount+1)
		require.NotZero(t, countCompactions(store))
	})
}

func TestStoreStalledInAManifestWriteDoesNotBlockOtherCompactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalling atomic.Bool
		resumed := make(chan struct{})
		defer close(resumed)
		engine := newEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isStalling.Load() && strings.HasPrefix(operation.Path, "/stalled/MANIFEST") {
				<-resumed
			}
			return nil
		})))
		engine.compactions.freeSlotCount = 1
		stalled, healthy := openStoreIn(t, engine, "/stalled"), openStoreIn(t, engine, "/healthy")

		release := engine.WithholdCompactions()
		addSublevels(t, stalled, backlogSublevelCount-1)
		isStalling.Store(true)
		release()
		synctest.Wait()

		addSublevels(t, healthy, backlogSublevelCount-1)
		require.Zero(t, countCompactions(healthy))
		time.Sleep(3 * compactionStallTimeout)
		require.NotZero(t, countCompactions(healthy))
	})
}
