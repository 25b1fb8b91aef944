package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

func makeEntryEffects(index uint64) (effects kv.Batch) {
	effects.Set(makeKey(int(index)), binary.BigEndian.AppendUint64(nil, index))
	effects.Delete(makeKey(int(index / 2)))
	return effects
}

// requireStateAtAppliedIndex checks a store whose entries come from makeEntryEffects.
func requireStateAtAppliedIndex(t *testing.T, store *Store, minIndex uint64) {
	appliedIndex, _ := store.Applied()
	require.GreaterOrEqual(t, appliedIndex, minIndex)
	expected := kvtest.NewStore()
	for index := range appliedIndex {
		require.NoError(t, makeEntryEffects(index+1).ApplyTo(expected))
	}
	require.Equal(t, readAll(t, expected, testKeys), readAll(t, openView(t, store), testKeys))
}

// lifecycle opens a store three times, and applies, flushes and installs a checkpoint until the first error.
type lifecycle struct {
	checkpoint   checkpointFiles
	durableIndex atomic.Uint64
}

const lifecycleCheckpointIndex = 20

func newLifecycle(t *testing.T) *lifecycle {
	source := openStore(t, vfs.NewMem())
	for index := range uint64(lifecycleCheckpointIndex) {
		require.NoError(t, source.Apply(index+1, 1, makeEntryEffects(index+1)))
	}
	return &lifecycle{checkpoint: readCheckpoint(t, source)}
}

func (l *lifecycle) run(engine *Engine) error {
	for _, step := range []func(*Store) error{l.applyEntries, l.installCheckpoint, l.applyEntries} {
		store, err := engine.Open(storeDirectory)
		if err != nil {
			return err
		}
		err = step(store)
		_ = store.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// applyEntries leaves its last entry unflushed.
func (l *lifecycle) applyEntries(store *Store) error {
	for range 3 {
		index, _ := store.Applied()
		if err := store.Flush(); err != nil {
			return err
		}
		l.durableIndex.Store(index)
		if err := store.Apply(index+1, 1, makeEntryEffects(index+1)); err != nil {
			return err
		}
	}
	return nil
}

func (l *lifecycle) installCheckpoint(store *Store) error {
	if err := l.applyEntries(store); err != nil {
		return err
	}
	if err := installCheckpoint(store, l.checkpoint); err != nil {
		return err
	}
	l.durableIndex.Store(lifecycleCheckpointIndex)
	return nil
}

func TestPowerLossBetweenEveryTwoOperations(t *testing.T) {
	t.Parallel()
	type crash struct {
		disk         *faultfs.FS
		durableIndex uint64
	}
	var mutex sync.Mutex
	var crashes []crash
	disk, steps := faultfs.New(1), newLifecycle(t)
	disk.SetHook(func() error {
		mutex.Lock()
		defer mutex.Unlock()
		durableIndex := steps.durableIndex.Load()
		crashes = append(crashes, crash{disk.LosePower(), durableIndex})
		return nil
	})
	engine := newEngine(t, disk)
	require.NoError(t, steps.run(engine))
	require.Greater(t, len(crashes), 50)
	for _, crashed := range crashes {
		t.Run("", func(t *testing.T) {
			requireStateAtAppliedIndex(t, openStore(t, crashed.disk), crashed.durableIndex)
		})
	}
}

// An error must neither hang the store nor end the process, and must not be
// followed by a false report of durability.
func TestErrorInEachOperation(t *testing.T) {
	t.Parallel()
	checkpoint := newLifecycle(t).checkpoint
	for _, errorCount := range []int64{1, 1 << 40} {
		for firstError, isReached := int64(1), true; isReached; firstError++ {
			synctest.Test(t, func(t *testing.T) {
				var operationCount atomic.Int64
				disk, steps := faultfs.New(uint64(firstError)), &lifecycle{checkpoint: checkpoint}
				disk.SetHook(func() error {
					if number := operationCount.Add(1); number >= firstError && number < firstError+errorCount {
						return syscall.EIO
					}
					return nil
				})
				err := steps.run(newEngine(t, disk))
				require.NotErrorIs(t, err, kv.ErrCorruption)
				isReached = operationCount.Load() >= firstError
				requireStateAtAppliedIndex(t, openStore(t, disk.LosePower()), steps.durableIndex.Load())
				disk.SetHook(nil)
				requireStateAtAppliedIndex(t, openStore(t, disk), steps.durableIndex.Load())
			})
		}
	}
}

func TestFlushOnFullDiskFailsAndIsRetriedWithoutSpinning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.New(1)
		store := openStore(t, disk)
		require.NoError(t, store.Apply(1, 1, makeEntryEffects(1)))
		disk.SetFull(true)
		require.ErrorIs(t, store.Flush(), syscall.ENOSPC)
		require.NoError(t, store.Apply(2, 1, makeEntryEffects(2)))
		time.Sleep(time.Minute) // The simulated clock stops while a goroutine spins.
		requireStateAtAppliedIndex(t, store, 2)
		require.Zero(t, store.FlushedIndex())

		disk.SetFull(false)
		time.Sleep(2 * backgroundRetryDelay)
		require.EqualValues(t, 1, store.FlushedIndex())
	})
}

// Pebble reads the range deletions of each table for its statistics, and repeats that after an error.
func TestDamagedBlockIsNotReadAgainWithoutAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, deleted := vfs.NewMem(), kv.PrefixRange([]byte("k"+rand.Text()))
		store, err := newEngine(t, disk).Open(storeDirectory)
		require.NoError(t, err)
		applyNext(t, store, func(effects *kv.Batch) {
			effects.Set([]byte("a"), nil)
			effects.Set([]byte("z"), nil)
		})
		require.NoError(t, store.Flush()) // A flush omits a deletion that overlaps no table.
		applyNext(t, store, func(effects *kv.Batch) { effects.DeleteRange(deleted) })
		require.NoError(t, errors.Join(store.Flush(), store.Close()))
		names, err := disk.List(storeDirectory)
		require.NoError(t, err)
		tableNames := slices.DeleteFunc(names, func(name string) bool { return !isTablePath(name) })
		path := disk.PathJoin(storeDirectory, slices.Max(tableNames))
		table, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(table)
		require.NoError(t, err)
		_, err = table.WriteAt([]byte("damage"), int64(bytes.Index(content, deleted.Start)))
		require.NoError(t, errors.Join(err, table.Close()))

		// Open would fail if the statistics found the damage before it returns.
		readTime := time.Now().Add(time.Second)
		store = openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == path {
				time.Sleep(time.Until(readTime))
			}
			return nil
		})))
		time.Sleep(time.Minute) // The simulated clock stops while a goroutine spins.
		require.ErrorIs(t, store.Apply(100, 1), kv.ErrCorruption)
	})
}

func TestDamagedFilesAreCorruption(t *testing.T) {
	overwrite := func(disk vfs.FS, path string) error {
		file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = file.WriteAt([]byte("damage"), 20)
		return err
	}
	for name, test := range map[string]struct {
		fileName string
		damage   func(disk vfs.FS, path string) error
	}{
		"overwritten table":    {".sst", overwrite},
		"missing table":        {".sst", vfs.FS.Remove},
		"overwritten manifest": {"MANIFEST", overwrite},
		"missing manifest":     {"MANIFEST", vfs.FS.Remove},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			require.NoError(t, newLifecycle(t).run(newEngine(t, disk)))
			fileNames, err := disk.List(storeDirectory)
			require.NoError(t, err)
			for _, fileName := range fileNames {
				if strings.Contains(fileName, test.fileName) && !strings.HasPrefix(fileName, "marker") {
					require.NoError(t, test.damage(disk, disk.PathJoin(storeDirectory, fileName)))
				}
			}
			store, err := newEngine(t, disk).Open(storeDirectory)
			if err == nil {
				t.Cleanup(func() { _ = store.Close() })
				err = kv.Scan(openView(t, store), kv.AllKeys(), func(_, _ []byte) error { return nil })
				require.ErrorIs(t, store.Apply(100, 1), kv.ErrCorruption)
			}
			require.ErrorIs(t, err, kv.ErrCorruption)
		})
	}
}

func TestSeekAfterAReadErrorDoesNotHideIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		})))
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(0), nil) })
		require.NoError(t, store.Flush())
		synctest.Wait()

		view := openView(t, store)
		iterator, err := view.NewIterator(testKeys)
		require.NoError(t, err)
		isFailing.Store(true)
		require.False(t, iterator.SeekGE(makeKey(0)))
		isFailing.Store(false)
		require.False(t, iterator.SeekGE(makeKey(1)))
		err = iterator.Close()

		require.NotEmpty(t, readAll(t, view, kv.PrefixRange(makeKey(0))))
		require.ErrorIs(t, err, syscall.EIO)
	})
}

// applyUntilError flushes after each entry, so that compactions are soon due.
func applyUntilError(store *Store) error {
	for index := range uint64(4 * maxSublevelCount) {
		store.sizeUntilFlush = 0
		if err := store.Apply(index+1, 1, makeEntryEffects(index+1)); err != nil {
			return err
		}
		synctest.Wait()
	}
	return nil
}

func TestFaultOnPebbleGoroutineFailsOnlyItsStore(t *testing.T) {
	for expected, inject := range map[string]func() error{
		"input/output error": func() error { return syscall.EIO },
		"injected panic":     func() error { panic("injected panic") },
	} {
		kinds := []errorfs.OpKind{errorfs.OpFileReadAt, errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData}
		for _, kind := range kinds {
			synctest.Test(t, func(t *testing.T) {
				engine := newEngine(t, errorfs.Wrap(
					vfs.NewMem(),
					errorfs.InjectorFunc(func(operation errorfs.Op) error {
						if operation.Kind == kind && isTablePath(operation.Path) &&
							strings.HasPrefix(operation.Path, "/bad") {
							return inject()
						}
						return nil
					}),
				))
				require.ErrorContains(t,
					applyUntilError(openStoreIn(t, engine, "/bad")),
					expected,
					"operation %v",
					kind,
				)
				require.NoError(t, applyUntilError(openStoreIn(t, engine, storeDirectory)))
			})
		}
	}
}

// noCompactionSpaceFS has space for the small tables of flushes only.
type noCompactionSpaceFS struct{ vfs.FS }

func (fs noCompactionSpaceFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isTablePath(path) && category != flushCategory {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(path, category)
}

func TestApplyDoesNotWaitForFailingCompactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.ErrorIs(t, applyUntilError(openStore(t, noCompactionSpaceFS{vfs.NewMem()})), syscall.ENOSPC)
	})
}
