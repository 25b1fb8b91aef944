package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

// encodeTable returns a table of the keys [first, end) with one value.
func encodeTable(t *testing.T, store *Store, first, end int, value string) []byte {
	encoder := store.NewTableEncoder(scheduling.MoveWork)
	var sets kv.Batch
	for number := first; number < end; number++ {
		sets.Set(makeKey(number), []byte(value))
	}
	require.NoError(t, encoder.AddKeys(sets))
	require.NoError(t, encoder.Close())
	return encoder.TakeOutput()
}

// splitTable returns three chunks.
func splitTable(id byte, table []byte) (chunks []kv.TableChunk) {
	offset := 0
	for data := range slices.Chunk(table, len(table)/3+1) {
		chunks = append(chunks, kv.TableChunk{
			Key:    []byte{PartialTableKeyspace, id},
			Offset: int64(offset),
			Data:   data,
			IsLast: offset+len(data) == len(table),
		})
		offset += len(data)
	}
	return chunks
}

// writeTableChunk logs chunk as a leader of protocol version 1 does.
func writeTableChunk(t *testing.T, transaction *Transaction, chunk kv.TableChunk) {
	transaction.effects.WriteTableChunk(chunk)
	if chunk.IsLast {
		transaction.Delete(chunk.Key)
		return
	}
	var table fileChecksum
	require.NoError(t, scanPartialTables(transaction, func(key []byte, stored fileChecksum) error {
		if bytes.Equal(key, chunk.Key) {
			table = stored
		}
		return nil
	}))
	value, err := binary.Append(nil, binary.BigEndian, table.addData(chunk.Data))
	require.NoError(t, err)
	transaction.Set(chunk.Key, value)
}

// tableLog is a log that completes three tables and abandons one, between writes to the same keys.
type tableLog struct {
	entries  []kv.Batch
	expected *kvtest.Store
}

func newTableLog(t *testing.T) *tableLog {
	log, leader := &tableLog{expected: kvtest.NewStore()}, openStore(t, vfs.NewMem())
	overlay := leader.NewOverlay()
	addWrites := func(write func(kv.Writer)) {
		transaction := overlay.Begin()
		write(transaction)
		write(log.expected)
		log.entries = append(log.entries, transaction.Commit())
	}
	addChunks := func(chunks []kv.TableChunk) {
		for _, chunk := range chunks {
			transaction := overlay.Begin()
			writeTableChunk(t, transaction, chunk)
			log.entries = append(log.entries, transaction.Commit())
		}
	}
	addTable := func(id byte, first, end int, value string) {
		addChunks(splitTable(id, encodeTable(t, leader, first, end, value)))
		for number := first; number < end; number++ {
			log.expected.Set(makeKey(number), []byte(value))
		}
	}
	addTable(1, 0, 20, "discarded")
	addWrites(func(writer kv.Writer) { writer.DeleteRange(testKeys) })
	addChunks(splitTable(2, encodeTable(t, leader, 0, 50, "abandoned"))[:2])
	addWrites(func(writer kv.Writer) { writer.Delete([]byte{PartialTableKeyspace, 2}) })
	addTable(3, 5, 15, "first")
	addWrites(func(writer kv.Writer) {
		writer.Set(makeKey(6), []byte("overwritten"))
		writer.Delete(makeKey(7))
	})
	addTable(4, 15, 30, "second")
	return log
}

// applyEntries applies the entries that store lacks, through endIndex. Apply
// begins a flush before each index that is a multiple of flushInterval.
func (l *tableLog) applyEntries(store *Store, endIndex, flushInterval int) error {
	appliedIndex, _ := store.Applied()
	for index := int(appliedIndex) + 1; index <= endIndex; index++ {
		if index%flushInterval == 0 {
			store.sizeUntilFlush = 0
		}
		if err := store.Apply(uint64(index), 1, l.entries[index-1]); err != nil {
			return err
		}
	}
	return nil
}

func (l *tableLog) requireReplay(t *testing.T, store *Store) {
	require.NoError(t, l.applyEntries(store, len(l.entries), 100))
	require.Equal(t, readAll(t, l.expected, testKeys), readAll(t, openView(t, store), testKeys))
}

func TestTablesSurvivePowerLossBetweenEveryTwoOperations(t *testing.T) {
	t.Parallel()
	requireReplayAfterEachPowerLoss(t, func(*Store) *tableLog { return newTableLog(t) })
}

func requireReplayAfterEachPowerLoss(t *testing.T, newLog func(*Store) *tableLog) {
	for _, flushInterval := range []int{3, 100} {
		var mutex sync.Mutex
		var crashedDisks []*faultfs.FS
		disk := faultfs.New(uint64(flushInterval))
		store, err := newEngine(t, disk).Open(storeDirectory)
		require.NoError(t, err)
		log := newLog(store)
		disk.SetHook(func() error {
			mutex.Lock()
			defer mutex.Unlock()
			crashedDisks = append(crashedDisks, disk.LosePower())
			return nil
		})
		require.NoError(t, log.applyEntries(store, len(log.entries), flushInterval))
		require.NoError(t, store.Close())
		for _, crashed := range crashedDisks {
			t.Run("", func(t *testing.T) { log.requireReplay(t, openStore(t, crashed)) })
		}
	}
}

func TestTablesSurviveErrorInEachOperation(t *testing.T) {
	t.Parallel()
	log := newTableLog(t)
	for firstError, isReached := int64(1), true; isReached; firstError++ {
		synctest.Test(t, func(t *testing.T) {
			disk := faultfs.New(1)
			store, err := newEngine(t, disk).Open(storeDirectory)
			require.NoError(t, err)
			var operationCount atomic.Int64
			disk.SetHook(func() error {
				operationNumber := operationCount.Add(1)
				if operationNumber == firstError {
					return syscall.EIO
				}
				return nil
			})
			_ = log.applyEntries(store, len(log.entries), 3)
			_ = store.Close()
			isReached = operationCount.Load() >= firstError
			log.requireReplay(t, openStore(t, disk.LosePower()))
		})
	}
}

func TestCheckpointAtEachEntryCarriesIncompleteTables(t *testing.T) {
	log, source := newTableLog(t), openStore(t, vfs.NewMem())
	for index := range log.entries {
		require.NoError(t, log.applyEntries(source, index+1, 100))
		disk := faultfs.New(uint64(index))
		require.NoError(t, installCheckpoint(openStore(t, disk), readCheckpoint(t, source)))
		log.requireReplay(t, openStore(t, disk.LosePower()))
	}
}

func TestStagedFilesAreRemovedAfterTwoFlushes(t *testing.T) {
	log, store := newTableLog(t), openStore(t, vfs.NewMem())
	log.entries = append(log.entries, nil, nil)
	require.NoError(t, log.applyEntries(store, len(log.entries), 1))
	keys, err := store.listStagedKeys()
	require.NoError(t, err)
	require.Empty(t, keys)
}

func TestTableReplacesRowsThatAreCachedAsAbsent(t *testing.T) {
	log, store := newTableLog(t), openStore(t, vfs.NewMem())
	require.NoError(t, log.applyEntries(store, len(log.entries)-1, 100))
	earlier := openView(t, store)
	requireEqualValue(t, kvtest.NewStore(), earlier, makeKey(20))
	log.requireReplay(t, store)
	requireEqualValue(t, kvtest.NewStore(), earlier, makeKey(21))
	for _, number := range []int{20, 21} {
		requireEqualValue(t, log.expected, openView(t, store), makeKey(number))
	}
}

func TestIngestionBarrierIsFlushedBeforeTheNextTable(t *testing.T) {
	log, store := newTableLog(t), openStore(t, vfs.NewMem())
	require.NoError(t, log.applyEntries(store, 1, 100))
	store.SetIngestionBarrier()
	require.NoError(t, log.applyEntries(store, 3, 100))
	require.Positive(t, store.FlushedIndex())
}

func TestDamagedStagedFileIsCorruption(t *testing.T) {
	log, disk := newTableLog(t), vfs.NewMem()
	store, key := openStore(t, disk), []byte{PartialTableKeyspace, 1}
	require.NoError(t, log.applyEntries(store, 1, 100))
	require.NoError(t, store.writeStagedFile(kv.TableChunk{Key: key, Data: []byte("damage")}))
	_, err := store.NewCheckpoint()
	require.ErrorIs(t, err, kv.ErrCorruption)

	require.NoError(t, disk.Remove(store.getStagedPath(key)))
	require.ErrorIs(t, log.applyEntries(store, 2, 100), kv.ErrCorruption)
}

func TestCheckTable(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	table := encodeTable(t, store, 3, 3000, "value")
	bounds, err := store.CheckTable(table)
	require.NoError(t, err)
	require.Equal(t, kv.Range{Start: makeKey(3), End: kv.Successor(makeKey(2999))}, bounds)

	damaged := slices.Clone(table)
	damaged[len(table)/3]++
	for _, invalid := range [][]byte{damaged, table[1:], table[:len(table)-1], encodeTable(t, store, 0, 0, "")} {
		_, err := store.CheckTable(invalid)
		require.Error(t, err)
	}
}

func TestIngestionLoadsTheFilterOfItsTable(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	overlay := store.NewOverlay()
	for _, chunk := range splitTable(1, encodeTable(t, store, 0, 20, "value")) {
		transaction := overlay.Begin()
		writeTableChunk(t, transaction, chunk)
		applyNext(t, store, func(effects *kv.Batch) { *effects = transaction.Commit() })
	}
	table := openView(t, store).state.sources.tables.runs[0].findTable(makeKey(10)).reader.opened.Load()
	require.NotNil(t, table)
	require.True(t, table.filter.content != nil && table.index.content != nil)
}
