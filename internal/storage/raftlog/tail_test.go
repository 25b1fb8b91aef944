package raftlog

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/directio"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

// cachingFS models the page cache of Linux for the files of a log. After a failed
// sync, the written pages stay readable, and no later sync writes them.
type cachingFS struct {
	vfs.FS
	failsSyncs atomic.Bool
	mutex      sync.Mutex
	// unsynced holds the writes since the last sync, and lost those whose sync failed.
	unsynced, lost []blockWrite
}

type blockWrite struct {
	file            cachedFile
	offset          int64
	previousContent []byte
}

type cachedFile struct {
	vfs.File
	name string
	fs   *cachingFS
}

func (fs *cachingFS) OpenReadWrite(name string, kind vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, kind)
	if fs.PathBase(name) == MarkerName {
		return file, err
	}
	return cachedFile{file, name, fs}, err
}

func (f cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	skippedSize := offset % blockSize
	write := blockWrite{f, offset - skippedSize, make([]byte, directio.AlignUp(int(skippedSize)+len(data)))}
	_, _ = f.ReadAt(write.previousContent, write.offset) // The write may extend the file.
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.fs.unsynced = append(f.fs.unsynced, write)
	f.fs.lost = slices.DeleteFunc(f.fs.lost, func(lost blockWrite) bool {
		return lost.file.name == f.name && lost.offset == offset && len(lost.previousContent) == len(data)
	})
	return f.File.WriteAt(data, offset)
}

func (f cachedFile) SyncData() (err error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.fs.failsSyncs.Load() {
		err = syscall.EIO
	}
	f.fs.unsynced = slices.DeleteFunc(f.fs.unsynced, func(write blockWrite) bool {
		if write.file == f && err != nil {
			f.fs.lost = append(f.fs.lost, write)
		}
		return write.file == f
	})
	return err
}

// Close leaves the file open for losePower.
func (cachedFile) Close() error { return nil }

// losePower drops the marker, and replaces the blocks of lost writes by the result of damage.
func (fs *cachingFS) losePower(t *testing.T, damage func(previousContent []byte)) {
	for _, write := range slices.Backward(fs.lost) {
		damage(write.previousContent)
		_, err := write.file.File.WriteAt(write.previousContent, write.offset)
		require.NoError(t, err)
	}
	require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, MarkerName)))
}

// failSyncAfter returns a closed log with syncedCount entries, whose next sync has failed.
func failSyncAfter(t *testing.T, syncedCount uint64, reopensFirst bool) (*cachingFS, model) {
	fs, synced := &cachingFS{FS: vfs.NewMem()}, model{terms: []uint64{0}}
	log, err := Create(fs, testDirectory)
	require.NoError(t, err)
	for index := range syncedCount {
		log.Append(nil, []*raftpb.Entry{newEntry(index+1, 1)})
		syncAndSettle(t, log)
		synced.terms = append(synced.terms, 1)
	}
	if reopensFirst {
		require.NoError(t, log.Close())
		log = openLog(t, fs)
	}
	fs.failsSyncs.Store(true)
	log.Append(nil, []*raftpb.Entry{newEntry(syncedCount+1, 1)})
	require.ErrorIs(t, log.Sync(), syscall.EIO)
	require.NoError(t, log.Close())
	fs.failsSyncs.Store(false)
	return fs, synced
}

func TestWriteThatDestroysItsBlocksLosesNoSyncedEntry(t *testing.T) {
	for syncedCount := range uint64(30) {
		for _, reopensFirst := range []bool{false, true} {
			fs, synced := failSyncAfter(t, syncedCount, reopensFirst)
			fs.losePower(t, func(content []byte) { clear(content) })
			require.True(t, synced.matchesLog(t, openLog(t, fs)), "%d synced entries", syncedCount)
		}
	}
}

func TestOpenAfterAFailedSyncPresentsOnlyDurableEntries(t *testing.T) {
	for syncedCount := range uint64(30) {
		fs, presented := failSyncAfter(t, syncedCount, false)
		reopened := openLog(t, fs)
		if reopened.LastIndex() > syncedCount {
			presented.terms = append(presented.terms, 1)
		}
		require.NoError(t, reopened.Close())
		fs.losePower(t, func([]byte) {})
		require.True(t, presented.matchesLog(t, openLog(t, fs)), "%d synced entries", syncedCount)
	}
}

func TestDamageToBothSlotsIsCorruptionWithoutTheMarker(t *testing.T) {
	log, fs := createLogWithEntries(t, 3)
	require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, MarkerName)))
	for offset := int64(blockSize); offset < recordsOffset; offset += blockSize {
		require.NoError(t, faultfs.FlipByte(log.segments[0].file, offset))
	}
	_, err := Open(fs, testDirectory)
	require.ErrorIs(t, err, kv.ErrCorruption)
}

func TestSmallRecordsShareBlocks(t *testing.T) {
	log, err := Create(vfs.NewMem(), testDirectory)
	require.NoError(t, err)
	const entryCount, entrySize = 5000, 400
	for index := uint64(1); index <= entryCount; index++ {
		log.Append(nil, []*raftpb.Entry{{Index: &index, Data: make([]byte, entrySize)}})
		require.NoError(t, log.Sync())
	}
	const parityFactor = 2 // Each of those blocks is a write of its own.
	require.InEpsilon(t, parityFactor*entryCount*entrySize, log.SizeBetween(0, entryCount), 0.2)
}
