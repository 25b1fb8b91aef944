package storage

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

// newPartialStoreConfig copies a checkpoint of source, which gets 100 keys, to engine.
func newPartialStoreConfig(t *testing.T, source *Store, engine *Engine, tableError error) PartialStoreConfig {
	setKeys(t, source, 100, "stored")
	checkpoint, err := source.NewCheckpoint()
	require.NoError(t, err)
	t.Cleanup(checkpoint.Close)
	names := checkpoint.FileNames()
	fetchFile := func(i int) error {
		if isTablePath(names[i]) && tableError != nil {
			return tableError
		}
		described, err := checkpoint.DescribeFile(names[i])
		require.NoError(t, err)
		file, err := checkpoint.OpenFile(names[i])
		require.NoError(t, err)
		defer file.Close()
		return engine.WriteCheckpointFile(checkpointDirectory, described, file)
	}
	return PartialStoreConfig{
		Directory: checkpointDirectory, Ranges: []kv.Range{testKeys}, FileNames: names, FetchFile: fetchFile,
		CheckFreeSpace: func(int64) error { return nil },
	}
}

func TestPartialStoreFetchesTablesOnlyForReads(t *testing.T) {
	for _, tableError := range []error{nil, io.ErrUnexpectedEOF} {
		source, engine := openStore(t, faultfs.New(1)), newEngine(t, faultfs.New(2))
		partial, err := engine.OpenPartialStore(newPartialStoreConfig(t, source, engine, tableError))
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

// replayWithFlush makes partial flush, because a table overlaps its memtable. It returns the number of keys.
func replayWithFlush(partial *PartialStore, table []byte) (keyCount int, err error) {
	var effects kv.Batch
	effects.Set(makeKey(150), []byte("written"))
	effects.Delete(makeKey(200))
	if err := errors.Join(partial.Apply(effects), partial.IngestTable(table)); err != nil {
		return 0, err
	}
	err = kv.Scan(partial, testKeys, func(_, _ []byte) error {
		keyCount++
		return nil
	})
	return keyCount, err
}

func TestPartialStoreIsCompleteOrFailsWhereverItsDiskBecomesFull(t *testing.T) {
	source := openStore(t, faultfs.New(1))
	for successCount, isComplete := int64(0), false; !isComplete; successCount++ {
		fs := faultfs.New(2)
		engine := newEngine(t, fs)
		partial, err := engine.OpenPartialStore(newPartialStoreConfig(t, source, engine, nil))
		require.NoError(t, err)
		var operationCount atomic.Int64
		fs.SetHook(func() error {
			if operationCount.Add(1) > successCount {
				return syscall.ENOSPC
			}
			return nil
		})
		keyCount, err := replayWithFlush(partial, encodeTable(t, source, 200, 202, "ingested"))
		isComplete = err == nil
		if isComplete {
			require.Equal(t, 103, keyCount)
		} else {
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
		fs.SetHook(nil)
		require.NoError(t, partial.Close())
	}
}

func TestPartialStoreFlushesNothingWithoutFreeSpace(t *testing.T) {
	engine := newEngine(t, faultfs.New(2))
	config := newPartialStoreConfig(t, openStore(t, faultfs.New(1)), engine, nil)
	config.CheckFreeSpace = func(int64) error { return syscall.EDQUOT }
	partial, err := engine.OpenPartialStore(config)
	require.NoError(t, err)
	var effects kv.Batch
	effects.Set(makeKey(1), make([]byte, 1<<20))
	for size := 0; err == nil && size < 4*partialMemtableSize; size += len(effects) {
		err = partial.Apply(effects)
	}
	require.ErrorIs(t, err, syscall.EDQUOT)
	require.NoError(t, partial.Close())
}
