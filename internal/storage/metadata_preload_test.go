package storage

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStore_PreloadMetadataLoadsTheFilters(t *testing.T) {
	store, readSize := openFilteredStore(t, largeCacheSize)
	store.PreloadMetadata(t.Context())
	readSize.Store(0)
	lookUpAbsentKeys(t, store, 0, 10)
	require.Less(t, readSize.Load(), int64(3*blockSize), "only a false positive reads blocks")
}

func TestStore_InterruptedPreloadReadsNothing(t *testing.T) {
	store, readSize := openFilteredStore(t, largeCacheSize)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	store.PreloadMetadata(ctx)
	require.Zero(t, readSize.Load())
}
