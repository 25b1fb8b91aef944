package storage

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

func flipByte(t *testing.T, store *Store, path string, offset int64) {
	require.NoError(t, store.updateFile(path, func(file vfs.File) error { return faultfs.FlipByte(file, offset) }))
}

// flushKeys writes one table with keyCount even keys.
func flushKeys(t *testing.T, store *Store, keyCount int) {
	applyNext(t, store, func(effects *kv.Batch) {
		for number := range keyCount {
			effects.Set(makeKey(2*number), []byte(rand.Text()))
		}
	})
	require.NoError(t, store.Flush())
}

// findLargestFile considers the files of the store's directory whose names contain namePart.
func findLargestFile(t *testing.T, store *Store, namePart string) (path string, size int64) {
	disk := store.engine.config.FS
	names, err := disk.List(store.directory)
	require.NoError(t, err)
	for _, name := range names {
		info, err := disk.Stat(disk.PathJoin(store.directory, name))
		if err == nil && strings.Contains(name, namePart) && info.Size() > size {
			path, size = disk.PathJoin(store.directory, name), info.Size()
		}
	}
	require.NotEmpty(t, path)
	return path, size
}

func TestVerifyFilesFindsDamageUnderARangeDeletion(t *testing.T) {
	engine := newEngine(t, vfs.Default)
	t.Cleanup(engine.WithholdCompactions())
	store := openStoreIn(t, engine, t.TempDir())
	flushKeys(t, store, 20_000)
	applyNext(t, store, func(effects *kv.Batch) { effects.DeleteRange(testKeys) })
	require.NoError(t, store.VerifyFiles(t.Context(), nil))

	path, size := findLargestFile(t, store, ".sst")
	flipByte(t, store, path, size*3/4)
	require.Empty(t, readAll(t, openView(t, store), testKeys))
	require.ErrorIs(t, store.VerifyFiles(t.Context(), nil), kv.ErrCorruption)
}

func TestVerifyFilesCoversEveryPartOfEveryFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, disk)
		t.Cleanup(store.engine.WithholdCompactions())
		chunk := splitTable(1, encodeTable(t, store, 100, 110, "value"))[0]
		transaction := store.NewOverlay().Begin()
		writeTableChunk(t, transaction, chunk)
		transaction.DeleteRange(testKeys)
		require.NoError(t, store.Apply(1, 1, transaction.Commit()))
		flushKeys(t, store, 3)
		synctest.Wait()

		sizes := map[string]int64{store.getStagedPath(chunk.Key): int64(len(chunk.Data))}
		for _, namePart := range []string{".sst", "MANIFEST", "OPTIONS"} {
			path, size := findLargestFile(t, store, namePart)
			sizes[path] = size
		}
		for path, size := range sizes {
			// No block with its trailer is shorter than the step.
			for offset := size - 1; offset >= 0; offset -= 16 {
				flipByte(t, store, path, offset)
				require.ErrorIs(t,
					store.VerifyFiles(t.Context(), nil),
					kv.ErrCorruption,
					"offset %d of %s",
					offset,
					path,
				)
				flipByte(t, store, path, offset)
			}
			require.NoError(t, disk.Rename(path, "/missing"))
			require.ErrorIs(t, store.VerifyFiles(t.Context(), nil), kv.ErrCorruption, "without %s", path)
			require.NoError(t, disk.Rename("/missing", path))
			require.NoError(t, store.VerifyFiles(t.Context(), nil))
		}
	})
}

func TestVerifyFilesReadsTheFileOfVirtualTables(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	flushKeys(t, store, 2000)
	require.NoError(t, store.db.Excise(t.Context(), pebble.KeyRange{Start: makeKey(100), End: makeKey(200)}))
	levels, err := store.db.SSTables()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		return table.Virtual
	}))
	require.NoError(t, store.VerifyFiles(t.Context(), nil))

	path, size := findLargestFile(t, store, ".sst")
	flipByte(t, store, path, size/2)
	require.ErrorIs(t, store.VerifyFiles(t.Context(), nil), kv.ErrCorruption)
}

func TestVerifyFilesIsRateLimitedAndToleratesCompactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 1 << 10
		disk := vfs.NewMem()
		store := openStore(t, disk)
		flushKeys(t, store, 500)
		flushKeys(t, store, 1000)
		path, _ := findLargestFile(t, store, ".sst")
		limiter := rate.NewLimiter(bytesPerSecond, 1<<20)
		limiter.AllowN(time.Now(), limiter.Burst())

		result := make(chan error)
		go func() { result <- store.VerifyFiles(t.Context(), limiter) }()
		synctest.Wait()
		store.compactRange(kv.AllKeys())
		synctest.Wait()
		_, err := disk.Stat(path)
		require.Error(t, err, "expected the compaction to delete %s", path)
		require.NoError(t, <-result)

		_, size := findLargestFile(t, store, ".sst")
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Duration(size/bytesPerSecond)*time.Second, cancel)
		err = store.VerifyFiles(ctx, limiter)
		require.ErrorIs(t, err, context.Canceled)
		require.NotErrorIs(t, err, kv.ErrCorruption)
	})
}

func TestVerifyFilesDoesNotReportAReadErrorAsCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var remainingCount atomic.Int64
		store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			newCount := remainingCount.Add(-1)
			if newCount == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})))
		t.Cleanup(store.engine.WithholdCompactions())
		flushKeys(t, store, 5000)
		transaction := store.NewOverlay().Begin()
		writeTableChunk(t, transaction, splitTable(1, encodeTable(t, store, 100, 110, "value"))[0])
		writeTableChunk(t, transaction, splitTable(2, encodeTable(t, store, 200, 210, "value"))[0])
		applyNext(t, store, func(effects *kv.Batch) { *effects = transaction.Commit() })
		synctest.Wait()

		for failedOperation := int64(1); ; failedOperation++ {
			remainingCount.Store(failedOperation)
			err := store.VerifyFiles(t.Context(), nil)
			previousCount := remainingCount.Swap(0)
			if previousCount > 0 {
				require.NoError(t, err)
				return
			}
			require.ErrorIs(t, err, errorfs.ErrInjected)
			require.NotErrorIs(t, err, kv.ErrCorruption)
		}
	})
}
