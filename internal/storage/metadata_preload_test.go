package storage

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStore_PreloadMetadataLoadsAndEnablesTheFilters(t *testing.T) {
	store := openColdStore(t)
	store.PreloadMetadata(t.Context())
	require.Positive(t, store.db.Metrics().Filter.Misses, "the filter was not consulted")
	require.EqualValues(t, coldLookupCount, countFilterUses(t, store, 0))
}

func TestStore_InterruptedPreloadLeavesTheFiltersGradual(t *testing.T) {
	store := openColdStore(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	store.PreloadMetadata(ctx)
	require.Less(t, countFilterUses(t, store, 0), int64(coldLookupCount/2))
}
