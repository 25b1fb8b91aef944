package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

// rotatingKeyCount is the number of keys of which the entry with index i sets number i, and deletes number i+1.
const rotatingKeyCount = 50

// checkRotatingKeys compares lookups and a scan, without the caches, with the applied index of a new view.
func checkRotatingKeys(store *Store) error {
	view := store.NewView()
	defer view.Close()
	index, expected := view.state.applied.index, kv.Batch{}
	for number := range uint64(rotatingKeyCount) {
		age := (index + rotatingKeyCount - number) % rotatingKeyCount
		key, isExpected := makeKey(int(number)), age < index && age != rotatingKeyCount-1
		value, found, err := view.getUncached(key)
		if actual, _ := binary.Uvarint(value); err != nil || found != isExpected || found && actual != index-age {
			return errors.Join(err, fmt.Errorf("key %s at index %d has the value %x", key, index, value))
		}
		if found {
			expected.Set(key, value)
		}
	}
	var actual kv.Batch
	err := kv.Scan(view, testKeys, func(key, value []byte) error {
		actual.Set(key, value)
		return nil
	})
	if err != nil || string(actual) != string(expected) {
		return errors.Join(err, fmt.Errorf("the scan at index %d returned %q, expected %q", index, actual, expected))
	}
	return nil
}

func TestViewsAreExactDuringFlushesAndCompactions(t *testing.T) {
	t.Parallel()
	const flushCount = 60
	store := openStore(t, vfs.NewMem())
	flushing, finishFlushing := context.WithCancel(t.Context())
	var workers errgroup.Group
	repeat := func(step func() error) {
		workers.Go(func() (err error) {
			for err == nil && flushing.Err() == nil {
				err = step()
			}
			return err
		})
	}
	repeat(func() error { return checkRotatingKeys(store) })
	repeat(func() error {
		time.Sleep(time.Millisecond)
		return store.Flush()
	})
	for index := uint64(1); index <= 7*flushCount; index++ {
		applyNext(t, store, func(effects *kv.Batch) {
			effects.Set(makeKey(int(index%rotatingKeyCount)), binary.AppendUvarint(nil, index))
			if deleted := makeKey(int((index + 1) % rotatingKeyCount)); index%5 == 0 {
				effects.DeleteRange(kv.PrefixRange(deleted))
			} else {
				effects.Delete(deleted)
			}
		})
		if index%7 == 0 {
			require.NoError(t, store.Flush())
			require.Equal(t, index, store.FlushedIndex())
		}
		require.NoError(t, checkRotatingKeys(store))
	}
	finishFlushing()
	require.NoError(t, workers.Wait())
}

func TestMemtableIsReadAndLogIsNeededUntilTheFlushEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		store := openStore(t, tableObserverFS{vfs.NewMem(), func(vfs.DiskWriteCategory) { <-resumed }})
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), []byte("frozen")) })
		var flush errgroup.Group
		flush.Go(store.Flush)
		synctest.Wait()
		applyNext(t, store, func(*kv.Batch) {})
		view, flushedIndex := store.NewView(), store.FlushedIndex()
		value, _, err := view.Get(makeKey(1))
		view.Close()
		close(resumed)

		require.NoError(t, errors.Join(err, flush.Wait()))
		require.Equal(t, "frozen", string(value))
		require.Zero(t, flushedIndex)
		require.EqualValues(t, 1, store.FlushedIndex())
	})
}

func TestIdleStoreFreesItsMemtableAndReplacedTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		store := openStore(t, fs)
		for range 2 {
			applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), nil) })
			require.NoError(t, store.Flush())
		}
		store.compactRange(kv.AllKeys())
		synctest.Wait()
		require.Zero(t, store.memtableSize.Load())
		require.Zero(t, store.db.Metrics().Table.ZombieCount)
	})
}

func TestIngestedKeysReplaceUnflushedDeletions(t *testing.T) {
	for _, deleteKeys := range []func(*kv.Batch){
		func(effects *kv.Batch) { effects.Delete(makeKey(3)) },
		func(effects *kv.Batch) { effects.DeleteRange(testKeys) },
	} {
		store := openStore(t, vfs.NewMem())
		applyNext(t, store, deleteKeys)
		table, err := store.Tables().Write(t.Context(), encodeTable(t, store, 0, 10, "ingested"))
		require.NoError(t, err)
		applyNext(t, store, func(effects *kv.Batch) { effects.IngestTable(table) })
		value, _, err := openView(t, store).Get(makeKey(3))
		require.NoError(t, err)
		require.Equal(t, "ingested", string(value))
	}
}

func TestScanCrossesNoTombstonesAfterItsLastKey(t *testing.T) {
	const deletedCount = 100
	store := openStore(t, vfs.NewMem())
	applyNext(t, store, func(effects *kv.Batch) {
		for number := range deletedCount {
			effects.Delete(makeKey(1 + number))
		}
	})
	require.NoError(t, store.Flush())
	applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(0), nil) })

	view := openView(t, store)
	view.SetScanLimit(deletedCount / 2)
	iterator, err := view.NewIterator(testKeys)
	require.NoError(t, err)
	require.True(t, iterator.SeekGE(testKeys.Start))
	require.NoError(t, iterator.Close())
}

func TestPanicDuringApplyFailsTheStore(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	store.reclaimer = nil
	require.Panics(t, func() { applyNext(t, store, func(effects *kv.Batch) { effects.DeleteRange(testKeys) }) })
	store.reclaimer = &reclaimer{store: store}
	require.ErrorIs(t, store.Flush(), errWriteAborted)
}

func TestReadsAfterTheirViewIsClosedTouchNoFreedMemtable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, vfs.NewMem())
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), nil) })
		view := store.NewView()
		paced := view.NewPacedReader(scheduling.MaintenanceWork)
		iterator, err := view.NewIterator(testKeys)
		require.NoError(t, err)
		view.Close()
		require.NoError(t, store.Flush())
		synctest.Wait()
		require.True(t, iterator.SeekGE(nil))
		require.NoError(t, iterator.Close())

		synctest.Wait()
		_, _, err = paced.Get(makeKey(1))
		require.ErrorIs(t, err, errViewClosed)
		_, err = paced.NewIterator(testKeys)
		require.ErrorIs(t, err, errViewClosed)
	})
}
