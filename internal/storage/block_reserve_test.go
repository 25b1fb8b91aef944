package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockReserveIsOnlyWhatTheCacheCanStillUse(t *testing.T) {
	for name, c := range map[string]struct{ capacityMiB, diskMiB, populatedMiB, expectedMiB int64 }{
		"large stores":      {4096, 10_000, 0, 2048},
		"small stores":      {4096, 50, 0, 50},
		"grown stores":      {4096, 90, 50, 90},
		"small shortfall":   {4096, 60, 50, 0},
		"already populated": {4096, 10_000, 2048, 0},
	} {
		actual := chooseBlockReserveSize(c.capacityMiB<<20, c.diskMiB<<20, c.populatedMiB<<20)
		require.Equal(t, c.expectedMiB<<20, actual, name)
	}
}
