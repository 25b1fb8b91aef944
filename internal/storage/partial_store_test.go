package storage

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

func TestPartialStoreFetchesTablesOnlyForReads(t *testing.T) {
	source := openStore(t, faultfs.New(1))
	setKeys(t, source, 100, "stored")
	checkpoint, err := source.NewCheckpoint()
	require.NoError(t, err)
	defer checkpoint.Close()

	for _, tableError := range []error{nil, io.ErrUnexpectedEOF} {
		engine, names := newEngine(t, faultfs.New(2)), checkpoint.FileNames()
		partial, err := engine.OpenPartialStore(checkpointDirectory, []kv.Range{testKeys}, names, func(i int) error {
			if isTablePath(names[i]) && tableError != nil {
				return tableError
			}
			described, err := checkpoint.DescribeFile(names[i])
			require.NoError(t, err)
			file, err := checkpoint.OpenFile(names[i])
			require.NoError(t, err)
			defer file.Close()
			return engine.WriteCheckpointFile(checkpointDirectory, described, file)
		})
		require.NoError(t, err)
		var effects kv.Batch
		effects.DeleteRange(kv.Range{Start: makeKey(1), End: makeKey(201)})
		require.NoError(t, partial.IngestTable(encodeTable(t, source, 200, 202, "ingested")))
		require.NoError(t, partial.Apply(effects))

		var expected, actual kv.Batch
		expected.Set(makeKey(0), []byte("stored"))
		expected.Set(makeKey(201), []byte("ingested"))
		require.ErrorIs(t, kv.Scan(partial, testKeys, func(key, value []byte) error {
			actual.Set(key, value)
			return nil
		}), tableError)
		if tableError == nil {
			require.Equal(t, expected, actual)
		}
		require.NoError(t, partial.Close())
	}
}
