package resources

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDivideMemory(t *testing.T) {
	for name, test := range map[string]struct {
		totalBytes, cacheBytes int64
		expected               MemoryBudget
		expectedError          string
	}{
		"default":          {expected: MemoryBudget{1264 << 20, 768 << 20}},
		"total":            {totalBytes: 1 << 30, expected: MemoryBudget{608 << 20, 384 << 20}},
		"small total":      {totalBytes: 256 << 20, expected: MemoryBudget{116 << 20, 96 << 20}},
		"cache":            {cacheBytes: 64 << 20, expected: MemoryBudget{64 << 20, 768 << 20}},
		"both":             {totalBytes: 3 << 30, cacheBytes: 1 << 30, expected: MemoryBudget{1 << 30, 2 << 30}},
		"tiny total":       {totalBytes: 2 << 20, expectedError: "is 2.0 MiB, expected more than 48 MiB"},
		"cache over total": {totalBytes: 1 << 30, cacheBytes: 2 << 30, expectedError: "expected more than 2.0 GiB"},
		"huge total":       {totalBytes: 2 << 40, expectedError: "expected at most the 4.0 GiB of memory"},
		"huge cache":       {cacheBytes: 1 << 40, expectedError: "expected at most the 4.0 GiB of memory"},
	} {
		actual, err := divideMemory(4<<30, test.totalBytes, test.cacheBytes)
		require.Equal(t, test.expected, actual, name)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}

func TestMemoryLimitStaysAboveTheLiveHeap(t *testing.T) {
	for liveBytes, expected := range map[int64]int64{0: 256 << 20, 120 << 20: 256 << 20, 180 << 20: 400 << 20} {
		require.Equal(t, expected, chooseMemoryLimit(liveBytes, liveBytes, 256<<20), "liveBytes=%d", liveBytes)
	}
}

func TestMemoryLimitAllowsLessHeadroomForBuffers(t *testing.T) {
	require.EqualValues(t, 320<<20, chooseMemoryLimit(180<<20, 20<<20, 256<<20))
}
