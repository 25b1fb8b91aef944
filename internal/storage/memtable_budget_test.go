package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemtableSizeFollowsThePredictedStoreCount(t *testing.T) {
	for name, c := range map[string]struct {
		cacheSize, openCount         int64
		predictedCount, expectedSize int
	}{
		"few stores":                 {144 << 20, 1, 4, 4 << 20},
		"more stores than predicted": {144 << 20, 10, 4, 2 << 20},
		"no prediction":              {1200 << 20, 1, 0, 8 << 20},
		"over a third of the cache":  {128 << 20, 1, 25, smallMemtableSize},
		"half of the cache":          {96 << 20, 1, 30, 768 << 10},
		"large cache":                {1 << 30, 1, 1, maxMemtableSize},
	} {
		config := EngineConfig{CacheSize: c.cacheSize, PredictStoreCount: func() int { return c.predictedCount }}
		require.Equal(t, c.expectedSize, (&Engine{config: config}).chooseMemtableSize(c.openCount), name)
	}
}
