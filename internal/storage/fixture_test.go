package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/shipping"
)

const (
	storeDirectory = "/store"
	// largeCacheSize allows memtables of maxMemtableSize.
	largeCacheSize = 8 << 30
)

// testKeys holds every result of makeKey.
var testKeys = kv.PrefixRange([]byte("k"))

func makeKey(number int) []byte { return fmt.Appendf(nil, "k%08d", number) }

type testingT interface {
	require.TestingT
	Cleanup(func())
}

func newEngine(t testingT, fs vfs.FS) *Engine { return newEngineWithCache(t, fs, 4<<20) }

func newEngineWithCache(t testingT, fs vfs.FS, cacheSize int64) *Engine {
	engine := NewEngine(EngineConfig{FS: fs, CacheSize: cacheSize, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(engine.Close)
	return engine
}

func openStore(t testingT, fs vfs.FS) *Store { return openStoreIn(t, newEngine(t, fs), storeDirectory) }

func openStoreIn(t testingT, engine *Engine, directory string) *Store {
	store, err := engine.Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func openView(t testingT, store *Store) *View {
	view := store.NewView()
	t.Cleanup(view.Close)
	return view
}

// applyNext applies what write adds to a batch, as the next entry.
func applyNext(t testingT, store *Store, write func(*kv.Batch)) {
	var effects kv.Batch
	write(&effects)
	index, _ := store.Applied()
	require.NoError(t, store.Apply(index+1, 1, effects))
}

// cachedReader scans as a listing does after a costly one.
type cachedReader struct{ kv.Reader }

func (r cachedReader) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	if view, isView := r.Reader.(*View); isView {
		view.state.caches.ranges.RecordCostlyScan(bounds, bounds.Start)
	}
	return kv.NewCachedIterator(r.Reader, bounds)
}

func readAll(t testingT, reader kv.Reader, bounds kv.Range) (contents kv.Batch) {
	require.NoError(t, kv.Scan(reader, bounds, func(key, value []byte) error {
		contents.Set(key, value)
		return nil
	}))
	return contents
}

func requireEqualValue(t testingT, expected, actual kv.Reader, key []byte) {
	expectedValue, expectedFound, err := expected.Get(key)
	require.NoError(t, err)
	actualValue, actualFound, err := actual.Get(key)
	require.NoError(t, err)
	require.Equal(t, expectedFound, actualFound, "key %q", key)
	require.Equal(t, string(expectedValue), string(actualValue), "key %q", key)
}

// checkpointFiles holds the content of a checkpoint's files by name.
type checkpointFiles map[string][]byte

func readCheckpoint(t testingT, store *Store) checkpointFiles {
	checkpoint, err := store.NewCheckpoint()
	require.NoError(t, err)
	defer checkpoint.Close()
	files := checkpointFiles{}
	for _, name := range checkpoint.FileNames() {
		file, err := checkpoint.OpenFile(name)
		require.NoError(t, err)
		files[name], err = io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return files
}

// installCheckpoint makes files the content of store from its next Open.
func installCheckpoint(store *Store, files checkpointFiles) error {
	names := slices.Sorted(maps.Keys(files))
	incoming, err := store.ReceiveCheckpoint(1, "", names)
	if err != nil {
		return err
	}
	for _, name := range names {
		err := incoming.AddFile(name, func(path string) error {
			return shipping.WriteFile(context.Background(), store.engine.config.FS, path, bytes.Clone(files[name]))
		})
		if err != nil {
			return err
		}
	}
	if err := incoming.Install(); !errors.Is(err, ErrReplaced) {
		return err
	}
	return nil
}
