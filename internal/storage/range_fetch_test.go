package storage

import (
	"crypto/rand"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

const busyDiskLatency = 100 * time.Millisecond

// busyDisk delays the first read of each chunk of a table once isCold is set, however many are in flight.
type busyDisk struct {
	isCold atomic.Bool
	// arrivalTimes maps a tableChunk to the time at which it is in the page cache.
	arrivalTimes sync.Map
	chunkCount   atomic.Int64
}

type tableChunk struct {
	path  string
	index int64
}

func (d *busyDisk) delayRead(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileReadAt && d.isCold.Load() && strings.HasSuffix(operation.Path, ".sst") {
		chunk := tableChunk{operation.Path, operation.Offset / warmupChunkSize}
		arrivalTime, wasRequested := d.arrivalTimes.LoadOrStore(chunk, time.Now().Add(busyDiskLatency))
		if !wasRequested {
			d.chunkCount.Add(1)
		}
		time.Sleep(time.Until(arrivalTime.(time.Time)))
	}
	return nil
}

// runOnBusyDisk passes test a view of rowCount rows of warmupChunkSize/4, which no cache holds.
func runOnBusyDisk(t *testing.T, rowCount int, test func(*testing.T, *View, *busyDisk)) {
	synctest.Test(t, func(t *testing.T) {
		disk := &busyDisk{}
		engine := NewEngine(EngineConfig{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(disk.delayRead))})
		t.Cleanup(engine.Close)
		store, value := openStoreIn(t, engine, storeDirectory), make([]byte, warmupChunkSize/4)
		applyNext(t, store, func(effects *kv.Batch) {
			for i := range rowCount {
				_, _ = rand.Read(value)
				effects.Set(makeKey(i), value)
			}
		})
		require.NoError(t, store.Flush())
		synctest.Wait()
		disk.isCold.Store(true)
		test(t, openView(t, store), disk)
	})
}

func TestFetchRangeOverlapsTheDiskReadsOfAScan(t *testing.T) {
	const chunkCount = 96
	runOnBusyDisk(t, 4*chunkCount, func(t *testing.T, view *View, _ *busyDisk) {
		startTime, rowCount := time.Now(), 0
		stop := view.FetchRange(testKeys)
		require.NoError(t, kv.Scan(view, testKeys, func(_, _ []byte) error {
			rowCount++
			return nil
		}))
		stop()
		require.Equal(t, 4*chunkCount, rowCount)
		require.Less(t, time.Since(startTime), chunkCount*busyDiskLatency/10)
	})
}

func TestFetchRangeReadsNothingOutsideItsBoundsOrAfterItsStop(t *testing.T) {
	runOnBusyDisk(t, 6*maxFetchedChunkCount, func(t *testing.T, view *View, disk *busyDisk) {
		stop := view.FetchRange(kv.PrefixRange(testKeys.End))
		synctest.Wait()
		stop()
		require.Zero(t, disk.chunkCount.Load())

		stop = view.FetchRange(testKeys)
		synctest.Wait()
		stop()
		require.EqualValues(t, maxFetchedChunkCount, disk.chunkCount.Load())
	})
}
