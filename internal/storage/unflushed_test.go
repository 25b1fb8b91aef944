package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestUnflushedSizeCountsEffectsSinceTheLastFlush(t *testing.T) {
	const valueSize = 10_000
	store := openStore(t, vfs.NewMem())
	for range 2 {
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), make([]byte, valueSize)) })
		require.InEpsilon(t, valueSize, store.UnflushedSize(), 0.01)
		require.NoError(t, store.Flush())
		require.Zero(t, store.UnflushedSize())
	}
}
