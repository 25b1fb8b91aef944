package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/kv"
	"github.com/vokara/cellindex/internal/kv/kvtest"
)

type testingT interface {
	require.TestingT
	Cleanup(func())
}

func openStore(t testingT, fs vfs.FS) *Store {
	engine := NewEngine(EngineConfig{FS: fs})
	t.Cleanup(engine.Close)
	store, err := engine.Open("/store")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func readAll(t testingT, reader kv.Reader, bounds kv.Range) (contents kv.Batch) {
	require.NoError(t, kv.Scan(reader, bounds, func(key, value []byte) error {
		contents.Set(key, value)
		return nil
	}))
	return contents
}

func TestOverlayEqualsModel(t *testing.T) {
	keys := rapid.SliceOfN(rapid.ByteRange(1, 4), 1, 2)
	ranges := rapid.Custom(func(t *rapid.T) kv.Range { return kv.Range{Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")} })
	rapid.Check(t, func(t *rapid.T) {
		store, model := openStore(t, vfs.NewMem()), kvtest.NewStore()
		overlay := store.NewOverlay()
		transaction := overlay.Begin()
		defer func() { transaction.Discard() }()
		var unapplied []kv.Batch
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				bounds := ranges.Draw(t, "bounds")
				write := kv.Operation{Kind: kv.OperationKind(rapid.ByteRange(1, 3).Draw(t, "kind")), Key: bounds.Start, Value: bounds.End, End: bounds.End}
				write.ApplyTo(model)
				write.ApplyTo(transaction)
			},
			"commit": func(t *rapid.T) {
				if effects := transaction.Commit(); len(effects) > 0 {
					unapplied = append(unapplied, effects)
				}
				for ; len(unapplied) > 0 && rapid.Bool().Draw(t, "apply"); unapplied = unapplied[1:] {
					require.NoError(t, store.Apply(1, 1, unapplied[0]))
					overlay.ReleaseOldest()
				}
				transaction = overlay.Begin()
			},
			"": func(t *rapid.T) {
				bounds := ranges.Draw(t, "bounds")
				require.Equal(t, readAll(t, model, bounds), readAll(t, transaction, bounds))
				expected, _, _ := model.Get(bounds.Start)
				actual, _, err := transaction.Get(bounds.Start)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			},
		})
	})
}

func TestIngestedSnapshotReplacesTheStoreAndSurvivesACrash(t *testing.T) {
	var expected, obsolete kv.Batch
	expected.Set([]byte("a"), make([]byte, 2*targetChunkSize))
	expected.Set([]byte("b"), []byte("value"))
	obsolete.Set([]byte("c"), nil)
	fs := vfs.NewCrashableMem()
	source, destination := openStore(t, vfs.NewMem()), openStore(t, fs)
	require.NoError(t, source.Apply(7, 2, expected))
	require.NoError(t, destination.Apply(3, 1, obsolete))
	require.Zero(t, destination.FlushedIndex())

	var exported bytes.Buffer
	snapshot := source.NewSnapshot()
	defer snapshot.Close()
	require.NoError(t, snapshot.Export(&exported))
	_, err := destination.ReceiveSnapshot(bytes.NewReader(exported.Bytes()[:exported.Len()-chunkHeaderSize]))
	require.Error(t, err)
	received, err := destination.ReceiveSnapshot(&exported)
	require.NoError(t, err)
	defer received.Close()
	require.NoError(t, received.Ingest())

	restarted := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.EqualValues(t, 7, restarted.FlushedIndex())
	view := restarted.NewView()
	defer view.Close()
	require.Equal(t, expected, readAll(t, view, kv.Range{Start: []byte("a"), End: []byte("z")}))
}
