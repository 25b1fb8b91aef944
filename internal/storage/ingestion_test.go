package storage

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/faultfs"
	"github.com/vokara/cellindex/internal/storage/rangecache"
)

// newIngestionLog returns a log that ingests one table twice, and adds its tables to store.
func newIngestionLog(t *testing.T, store *Store) *tableLog {
	log := &tableLog{expected: kvtest.NewStore()}
	addEntry := func(end int, value string, write func(kv.Writer)) {
		table, err := store.Tables().Write(t.Context(), encodeTable(t, store, end-10, end, value))
		require.NoError(t, err)
		var effects kv.Batch
		effects.IngestTable(table)
		for number := end - 10; number < end; number++ {
			log.expected.Set(makeKey(number), []byte(value))
		}
		write(&effects)
		write(log.expected)
		log.entries = append(log.entries, effects)
	}
	addEntry(10, "first", func(writer kv.Writer) { writer.DeleteRange(testKeys) })
	addEntry(10, "first", func(writer kv.Writer) { writer.Delete(makeKey(1)) })
	addEntry(20, "second", func(writer kv.Writer) { writer.Set(makeKey(2), []byte("overwritten")) })
	addEntry(30, "third", func(kv.Writer) {})
	return log
}

func TestIngestionsSurvivePowerLossBetweenEveryTwoOperations(t *testing.T) {
	t.Parallel()
	requireReplayAfterEachPowerLoss(t, func(store *Store) *tableLog { return newIngestionLog(t, store) })
}

func TestMissingTableFileIsCorruption(t *testing.T) {
	log := newIngestionLog(t, openStore(t, vfs.NewMem()))
	require.ErrorIs(t, log.applyEntries(openStore(t, vfs.NewMem()), 1, 100), kv.ErrCorruption)
}

func TestOnlyAnIngestionChangesTheEpochOfViews(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	log, firstEpoch := newIngestionLog(t, store), kv.GetIngestionEpoch(openView(t, store))
	require.NoError(t, log.applyEntries(store, 1, 100))
	secondEpoch := kv.GetIngestionEpoch(openView(t, store))
	require.NotEqual(t, firstEpoch, secondEpoch)
	applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), nil) })
	require.Equal(t, secondEpoch, kv.GetIngestionEpoch(openView(t, store)))
}

func TestIngestionIntoACachedRangeIsVisibleOnlyToLaterViews(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	bounds := kv.PrefixRange(bytes.Repeat([]byte("k"), 2*rangecache.GroupPrefixSize))
	for range 3 {
		require.Empty(t, readAll(t, cachedReader{openView(t, store)}, bounds))
	}
	var expected, ingestion kv.Batch
	expected.Set(bounds.Start, []byte("ingested"))
	encoder := store.NewTableEncoder(scheduling.MoveWork)
	require.NoError(t, errors.Join(encoder.AddKeys(expected), encoder.Close()))
	table, err := store.Tables().Write(t.Context(), encoder.TakeOutput())
	require.NoError(t, err)
	ingestion.IngestTable(table)

	earlier := openView(t, store)
	require.NoError(t, store.Apply(1, 1, ingestion))
	require.Empty(t, readAll(t, cachedReader{earlier}, bounds))
	require.Equal(t, expected, readAll(t, cachedReader{openView(t, store)}, bounds))
}

func TestCachedRowOfAnIngestedKeyIsVisibleOnlyToLaterViews(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	table, err := store.Tables().Write(t.Context(), encodeTable(t, store, 0, 10, "ingested"))
	require.NoError(t, err)
	earlier := openView(t, store)
	applyNext(t, store, func(effects *kv.Batch) { effects.IngestTable(table) })
	for _, view := range []*View{openView(t, store), earlier, openView(t, store)} {
		_, found, err := view.Get(makeKey(3))
		require.NoError(t, err)
		require.Equal(t, view != earlier, found)
	}
}

func TestIngestionThatWaitsForAFlushFailsOnAFullDisk(t *testing.T) {
	for name, overlapTable := range map[string]func(*kv.Batch){
		"key":             func(effects *kv.Batch) { effects.Set(append(makeKey(5), 0), nil) },
		"point tombstone": func(effects *kv.Batch) { effects.Delete(makeKey(5)) },
		"range tombstone": func(effects *kv.Batch) { effects.DeleteRange(testKeys) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := faultfs.New(1)
			store := openStore(t, fs)
			table, err := store.Tables().Write(t.Context(), encodeTable(t, store, 0, 10, "ingested"))
			require.NoError(t, err)
			var ingestion kv.Batch
			ingestion.IngestTable(table)
			applyNext(t, store, overlapTable)
			fs.SetFull(true)
			err = store.Apply(2, 1, ingestion)
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.NotErrorIs(t, err, kv.ErrCorruption)

			restarted := openStore(t, fs.LosePower())
			applyNext(t, restarted, overlapTable)
			require.NoError(t, restarted.Apply(2, 1, ingestion))
			actual, _, err := openView(t, restarted).Get(makeKey(5))
			require.NoError(t, err)
			require.Equal(t, "ingested", string(actual))
		})
	}
}

func TestPinnedTableIsKeptUntilItsLastUnpin(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	files, encoded := store.Tables(), encodeTable(t, store, 0, 10, "value")
	var table kv.Table
	for range 2 {
		var err error
		table, err = files.WritePinned(t.Context(), encoded)
		require.NoError(t, err)
	}
	for _, expectedSize := range []int64{table.Size, 0} {
		files.Unpin(table)
		files.Release(0)
		files.removals.Wait()
		require.Equal(t, expectedSize, files.MeasureSize())
	}
}
