package resources

import (
	"math"
	"runtime/debug"
	"testing"
	"testing/synctest"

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
