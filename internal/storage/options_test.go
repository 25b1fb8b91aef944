package storage

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestTablesEndWithEachBulkKeyspace(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	applyNext(t, store, func(effects *kv.Batch) {
		for _, keyspace := range []byte{0x04, 0x0f, 0x10, 0x11, 0x16, 0xff} {
			effects.Set([]byte{keyspace, 1}, nil)
		}
	})
	require.NoError(t, store.Flush())
	levels, err := store.db.SSTables()
	require.NoError(t, err)
	var firstKeyspaces []byte
	for _, table := range slices.Concat(levels...) {
		firstKeyspaces = append(firstKeyspaces, table.Smallest.UserKey[0])
	}
	require.ElementsMatch(t, []byte{0x00, 0x10, 0x11, 0x16, 0xff}, firstKeyspaces)
}
