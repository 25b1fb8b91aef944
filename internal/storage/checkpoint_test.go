package storage

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

const checkpointDirectory = "/checkpoint"

func setKeys(t testingT, store *Store, keyCount int, value string) {
	applyNext(t, store, func(effects *kv.Batch) {
		for number := range keyCount {
			effects.Set(makeKey(number), []byte(value))
		}
	})
}

func copyCheckpoint(t testingT, checkpoint *Checkpoint, destination *Engine) {
	for _, name := range checkpoint.FileNames() {
		described, err := checkpoint.DescribeFile(name)
		require.NoError(t, err)
		file, err := checkpoint.OpenFile(name)
		require.NoError(t, err)
		require.NoError(t, destination.WriteCheckpointFile(checkpointDirectory, described, file))
		require.NoError(t, file.Close())
	}
}

func TestCheckpointReplacesStoreAtomically(t *testing.T) {
	source := openStore(t, faultfs.New(1))
	setKeys(t, source, 1000, "first")
	setKeys(t, source, 500, "second")
	checkpoint, err := source.NewCheckpoint()
	require.NoError(t, err)
	defer checkpoint.Close()
	expectedByIndex := map[uint64]kv.Batch{2: readAll(t, openView(t, source), testKeys)}
	setKeys(t, source, 2000, "after the checkpoint")
	source.compactRange(testKeys)
	index, _ := checkpoint.Applied()
	require.Equal(t, expectedByIndex[index], readAll(t, checkpoint, testKeys))

	fs := faultfs.New(2)
	engine := newEngine(t, fs)
	replaced, err := engine.Open(storeDirectory)
	require.NoError(t, err)
	setKeys(t, replaced, 3000, "replaced")
	require.NoError(t, replaced.Flush())
	view := replaced.NewView()
	expectedByIndex[1] = readAll(t, view, testKeys)
	view.Close()
	require.NoError(t, replaced.Close())
	copyCheckpoint(t, checkpoint, engine)
	require.NoError(t, atomicfile.SyncDirectory(fs, "/"))

	crashes := make(chan *faultfs.FS, 1000)
	fs.SetHook(func() error {
		crashes <- fs.LosePower()
		return nil
	})
	require.NoError(t, engine.InstallCheckpoint(checkpointDirectory, storeDirectory))
	uncertainCount := len(crashes)
	require.Equal(t, expectedByIndex[2], readAll(t, openView(t, openStoreIn(t, engine, storeDirectory)), testKeys))
	fs.SetHook(nil)
	for crashIndex := range len(crashes) {
		recovered := openStore(t, <-crashes)
		index, _ := recovered.Applied()
		require.True(t, index == 2 || crashIndex < uncertainCount, "crash %d lost the installed checkpoint", crashIndex)
		require.Equal(t, expectedByIndex[index], readAll(t, openView(t, recovered), testKeys))
	}
}

func TestFailedCheckpointLeavesStoreUsable(t *testing.T) {
	fs := faultfs.New(1)
	store := openStore(t, fs)
	setKeys(t, store, 10, "value")
	require.NoError(t, store.Flush())
	fs.SetFull(true)
	require.ErrorIs(t, store.db.Checkpoint(store.getCheckpointsDirectory()+"/failed"), syscall.ENOSPC)
	fs.SetFull(false)
	checkpoint, err := store.NewCheckpoint()
	require.NoError(t, err)
	checkpoint.Close()
}

func TestNoFailedSyncOfACheckpointPanics(t *testing.T) {
	var remainingCount atomic.Int64
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "checkpoints/")
		if isSync && remainingCount.Add(-1) == 0 {
			return syscall.EIO
		}
		return nil
	})))
	setKeys(t, store, 10, "value")
	for failedNumber := int64(1); remainingCount.Load() <= 0; failedNumber++ {
		remainingCount.Store(failedNumber)
		if checkpoint, err := store.NewCheckpoint(); err != nil {
			require.ErrorIs(t, err, syscall.EIO)
		} else {
			checkpoint.Close()
		}
	}
}

func TestWriteCheckpointFileRejectsInvalidInput(t *testing.T) {
	engine := newEngine(t, faultfs.New(1))
	for name, expected := range map[string]string{"../escape": "without a directory", "000001.sst": "checksum"} {
		err := engine.WriteCheckpointFile(checkpointDirectory, CheckpointFile{name, 4, 1}, strings.NewReader("data"))
		require.ErrorContains(t, err, expected)
	}
}
