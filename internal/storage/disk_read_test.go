package storage

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

func TestReadsOfOneBlockOnASlowDiskDoNotDelayTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSlow atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() {
				time.Sleep(time.Second)
			}
			return nil
		}))
		loop := scheduling.NewLoop()
		engine := NewEngine(EngineConfig{FS: fs, Loop: loop})
		t.Cleanup(engine.Close)
		store := openStoreIn(t, engine, storeDirectory)
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), []byte("value")) })
		require.NoError(t, store.Flush())
		synctest.Wait()

		isSlow.Store(true)
		startTime, delay := time.Now(), make(chan time.Duration)
		first, second, third := openView(t, store), openView(t, store), openView(t, store)
		getValue := func(view *View) {
			_, found, err := view.Get(makeKey(1))
			assert.True(t, found, "error: %v", err)
		}
		loop.Post(func() { getValue(first) })
		loop.Post(func() { getValue(second) })
		loop.Post(func() { assert.NoError(t, kv.Scan(third, testKeys, func(_, _ []byte) error { return nil })) })
		loop.Post(func() { delay <- time.Since(startTime) })
		assert.Zero(t, <-delay)
		loop.Close()
		require.GreaterOrEqual(t, time.Since(startTime), time.Second)
	})
}
