package resources

import (
	"math"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEnvironmentDoesNotDisableTheHeapBudget(t *testing.T) {
	for _, test := range []struct {
		variable, value                 string
		initialLimit, expectedLimit     int64
		initialPercent, expectedPercent int
	}{
		{"GOGC", "off", math.MaxInt64, 768 << 20, -1, -1},
		{"GOMEMLIMIT", "64GiB", 64 << 30, 768 << 20, 100, maxGCPercent},
		{"GOMEMLIMIT", "512MiB", 512 << 20, 512 << 20, 100, maxGCPercent},
	} {
		synctest.Test(t, func(t *testing.T) {
			t.Setenv("GOGC", "")
			t.Setenv(test.variable, test.value)
			previousLimit := debug.SetMemoryLimit(test.initialLimit)
			previousPercent := debug.SetGCPercent(test.initialPercent)
			go MemoryBudget{HeapBytes: 1 << 30}.TuneGarbageCollector(t.Context())
			synctest.Wait()
			require.Equal(t, test.expectedLimit, debug.SetMemoryLimit(previousLimit), test)
			require.Equal(t, test.expectedPercent, debug.SetGCPercent(previousPercent), test)
		})
	}
}

func TestCachesShrinkBeforeTheHeapExceedsItsShare(t *testing.T) {
	const heapBytes, targetBytes = 64 << 20, 48 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	synctest.Test(t, func(t *testing.T) {
		var excessBytes atomic.Int64
		runtime.GC()
		go MemoryBudget{HeapBytes: heapBytes}.BalanceHeapAndCaches(t.Context(), func(size int64) {
			assert.LessOrEqual(t, debug.SetMemoryLimit(-1), targetBytes+excessBytes.Load())
			excessBytes.Store(size)
		})
		waitForTuning := func(duration time.Duration) {
			runtime.GC()
			time.Sleep(duration)
			synctest.Wait()
		}
		waitForTuning(tuningInterval)
		require.Zero(t, excessBytes.Load())

		entry := make([]byte, heapBytes)
		waitForTuning(tuningInterval)
		runtime.KeepAlive(entry)
		peakExcessBytes := excessBytes.Load()
		require.Greater(t, peakExcessBytes, int64(heapBytes-targetBytes))
		require.Equal(t, debug.SetMemoryLimit(-1), targetBytes+peakExcessBytes)

		waitForTuning(excessHoldDuration / 2)
		require.Equal(t, peakExcessBytes, excessBytes.Load())
		waitForTuning(excessHoldDuration)
		require.Zero(t, excessBytes.Load())
	})
}
