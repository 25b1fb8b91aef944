package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReplayInAScratchCopyLeavesTheStoreUnchanged(t *testing.T) {
	for name, newLog := range map[string]func(*testing.T, *Store) *tableLog{
		"table files":  newIngestionLog,
		"table chunks": func(t *testing.T, _ *Store) *tableLog { return newTableLog(t) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			store := openStore(t, fs)
			log := newLog(t, store)
			for index := range log.entries {
				require.NoError(t, log.applyEntries(store, index, 100))
				expected := readAll(t, openView(t, store), testKeys)
				require.NoError(t, store.WithScratchCopy(func(scratch *Store) error {
					require.NoError(t, log.applyEntries(scratch, len(log.entries), 1))
					view := scratch.NewView()
					defer view.Close()
					require.Equal(t, readAll(t, log.expected, testKeys), readAll(t, view, testKeys))
					return nil
				}))
				require.Equal(t, expected, readAll(t, openView(t, store), testKeys))
				require.EqualValues(t, index, store.FlushedIndex())
				require.NotContains(t, listDirectory(t, fs), "scratch")
			}
			log.requireReplay(t, store)
		})
	}
}

func TestOpenDeletesAnAbandonedScratchCopy(t *testing.T) {
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll(fs.PathJoin(storeDirectory, "scratch", "store"), 0o700))
	openStore(t, fs)
	require.NotContains(t, listDirectory(t, fs), "scratch")
}

func listDirectory(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(storeDirectory)
	require.NoError(t, err)
	return names
}
