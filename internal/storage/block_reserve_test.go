package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockReserveIsOnlyWhatTheCacheCanStillUse(t *testing.T) {
	for name, c := range map[string]struct{ cachedMiB, capacityMiB, diskMiB, expectedMiB int64 }{
		"large stores": {10, 4096, 10_000, 128},
		"small stores": {10, 4096, 50, 40},
		"small cache":  {10, 256, 10_000, 32},
		"filled cache": {2048, 4096, 10_000, 0},
	} {
		actual := chooseBlockReserveSize(c.cachedMiB<<20, c.capacityMiB<<20, c.diskMiB<<20)
		require.Equal(t, c.expectedMiB<<20, actual, name)
	}
}
