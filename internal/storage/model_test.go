package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/storage/rangecache"
)

var (
	keyGenerator = rapid.Map(rapid.SliceOfN(rapid.ByteRange(1, 3), 1, 2), func(short []byte) []byte {
		return append(bytes.Repeat(short[:1], rangecache.GroupPrefixSize), short[1:]...)
	})
	rangeGenerator = rapid.Custom(func(t *rapid.T) kv.Range {
		return kv.Range{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
	})
	writeGenerator = rapid.Custom(func(t *rapid.T) kv.Operation {
		kind := rapid.SampledFrom([]kv.OperationKind{
			kv.OperationSet,
			kv.OperationDelete,
			kv.OperationDeleteRange,
		}).Draw(t, "kind")
		bounds, value := rangeGenerator.Draw(t, "bounds"), rapid.SliceOfN(rapid.Byte(), 0, 3).Draw(t, "value")
		return kv.Operation{Kind: kind, Key: bounds.Start, Value: value, End: bounds.End}
	})
)

type uncachedReader struct{ *View }

func (r uncachedReader) Get(key []byte) ([]byte, bool, error) { return r.getUncached(key) }

func requireEqualReads(t *rapid.T, expected, actual kv.Reader) {
	bounds := rangeGenerator.Draw(t, "bounds")
	require.Equal(t, readAll(t, expected, bounds), readAll(t, actual, bounds))
	for range 2 { // The second miss is cached.
		require.Equal(t, readAll(t, expected, bounds), readAll(t, cachedReader{actual}, bounds))
	}
	requireEqualValue(t, expected, actual, bounds.Start)
	requireEqualValue(t, expected, actual, bounds.End)
	if view, isView := actual.(*View); isView {
		requireEqualValue(t, expected, uncachedReader{view}, bounds.Start)
		requireEqualValue(t, expected, uncachedReader{view}, bounds.End)
	}
}

// Old and new views read, and so fill, the same caches.
func TestEachViewEqualsTheModelAtItsCreation(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		store, model := openStore(t, vfs.NewMem()), kvtest.NewStore()
		require.NoError(t, store.Apply(1, 1))
		var views, expected []kv.Reader
		t.Repeat(map[string]func(*rapid.T){
			"apply": func(t *rapid.T) {
				var effects kv.Batch
				for _, write := range rapid.SliceOfN(writeGenerator, 0, 6).Draw(t, "writes") {
					write.ApplyTo(model)
					write.ApplyTo(&effects)
				}
				index, _ := store.Applied()
				require.NoError(t, store.Apply(
					index+rapid.SampledFrom([]uint64{1, 2, 3, 0}).Draw(t, "entry count"),
					1,
					effects,
				))
			},
			"flush": func(t *rapid.T) { require.NoError(t, store.Flush()) },
			"freeze": func(t *rapid.T) {
				store.runWithWriteLock(func() {
					require.NoError(t, store.waitForLastFlush())
					store.startFlush()
					store.republishState()
				})
			},
			"compact": func(t *rapid.T) {
				if bounds := rangeGenerator.Draw(t, "bounds"); !bounds.IsEmpty() {
					store.compactRange(bounds)
				}
			},
			"": func(t *rapid.T) {
				views, expected = append(views, openView(t, store)), append(expected, model.Clone())
				for i := max(0, len(views)-4); i < len(views); i++ {
					// A view's first read may follow later writes.
					if rapid.Bool().Draw(t, "is read") {
						requireEqualReads(t, expected[i], views[i])
					}
				}
			},
		})
	})
}

func TestOverlayEqualsModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, model := openStore(t, vfs.NewMem()), kvtest.NewStore()
		overlay := store.NewOverlay()
		transaction := overlay.Begin()
		defer func() { transaction.Discard() }()
		var unapplied []kv.Batch
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				write := writeGenerator.Draw(t, "write")
				write.ApplyTo(model)
				write.ApplyTo(transaction)
			},
			"commit": func(t *rapid.T) {
				if effects := transaction.Commit(); len(effects) > 0 {
					unapplied = append(unapplied, effects)
				}
				for ; len(unapplied) > 0 && rapid.Bool().Draw(t, "apply"); unapplied = unapplied[1:] {
					applyNext(t, store, func(effects *kv.Batch) { *effects = unapplied[0] })
					overlay.ReleaseOldest()
				}
				transaction = overlay.Begin()
			},
			"": func(t *rapid.T) { requireEqualReads(t, model, transaction) },
		})
	})
}

func TestTransactionIteratorDoesNotSeeLaterWrites(t *testing.T) {
	transaction := openStore(t, vfs.NewMem()).NewOverlay().Begin()
	defer transaction.Discard()
	key := []byte{2}
	transaction.Set(key, []byte("earlier"))
	iterator, err := transaction.NewIterator(kv.AllKeys())
	require.NoError(t, err)

	transaction.DeleteRange(kv.PrefixRange(key))
	transaction.Set(key, []byte("later"))
	readAll(t, transaction, kv.AllKeys()) // This sorts the later writes.

	require.True(t, iterator.SeekGE(key))
	require.Equal(t, "earlier", string(iterator.Value()))
	require.NoError(t, iterator.Close())
}
