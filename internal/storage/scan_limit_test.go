package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestScanLimitCountsDeletedKeys(t *testing.T) {
	const deletedCount = 100
	store := openStore(t, vfs.NewMem())
	applyNext(t, store, func(effects *kv.Batch) {
		for number := range deletedCount {
			effects.Delete(makeKey(number))
		}
		effects.Set(makeKey(deletedCount), nil)
	})
	view := openView(t, store)
	visitedCount := 0
	scan := func() error {
		return kv.Scan(view, kv.PrefixRange([]byte("k")), func(_, _ []byte) error {
			visitedCount++
			return nil
		})
	}
	for range 3 { // A stopped scan must not be cached as an empty range.
		require.ErrorIs(t, kv.LimitScans(view, deletedCount, scan), kv.ErrScanLimit)
	}
	require.NoError(t, kv.LimitScans(view, deletedCount+1, scan))
	require.Equal(t, 1, visitedCount)
}
