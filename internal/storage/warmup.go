package storage

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// warmupChunkSize makes bandwidth, not operations, the limit of a disk.
	warmupChunkSize = 256 << 10
	// warmupQueueDepth is the number of chunks that the background reader has in flight.
	warmupQueueDepth = 4
	// metadataReadCount covers the reads with which Pebble loads the statistics of every table.
	metadataReadCount = 6
)

// warmup brings the tables with which a node starts into the page cache, which is
// empty after a power loss. It does nothing unless all stores fit: calls then keep
// needing the disk, and fetching more than they request would only delay them.
type warmup struct {
	fs   vfs.FS
	disk *scheduling.DiskMeter

	mutex sync.Mutex
	// remainingSize is the size of tables that may still be added.
	remainingSize int64
	// tables holds those that are not completely fetched, by path.
	tables map[string]*coldTable
}

// addStore returns the size of the tables. It ignores errors, which opening the store meets again.
func (w *warmup) addStore(directory string) (storeSize int64) {
	tables := map[string]*coldTable{}
	names, _ := w.fs.List(directory)
	for _, name := range names {
		path := w.fs.PathJoin(directory, name)
		if info, err := w.fs.Stat(path); err == nil && strings.HasSuffix(name, ".sst") {
			tables[path] = newColdTable(path, info.Size())
			storeSize += info.Size()
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.remainingSize -= storeSize
	maps.Copy(w.tables, tables)
	if w.remainingSize < 0 {
		for _, table := range w.tables {
			table.cancelFetches()
		}
		clear(w.tables)
	}
	return storeSize
}

// findTable returns nil unless the table at path remains to be fetched.
func (w *warmup) findTable(path string) *coldTable {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.tables[path]
}

// takeMostReadTable returns nil if no table remains.
func (w *warmup) takeMostReadTable() *coldTable {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.tables) == 0 {
		return nil
	}
	table := slices.MaxFunc(slices.Collect(maps.Values(w.tables)), func(a, b *coldTable) int {
		return cmp.Or(cmp.Compare(a.readCount.Load(), b.readCount.Load()), strings.Compare(a.path, b.path))
	})
	delete(w.tables, table.path)
	return table
}

func (w *warmup) fetchTables(ctx context.Context) {
	for table := w.takeMostReadTable(); table != nil && ctx.Err() == nil; table = w.takeMostReadTable() {
		// A compaction may have deleted the table.
		if file, err := w.fs.Open(table.path, vfs.RandomReadsOption); err == nil {
			table.fetchRemainder(file, w.disk)
			_ = file.Close()
		}
	}
}

// coldTable has each of its chunks fetched once, by whichever reader reaches it first.
type coldTable struct {
	path      string
	readCount atomic.Int64
	isFetched []atomic.Bool
}

func newColdTable(path string, size int64) *coldTable {
	return &coldTable{path: path, isFetched: make([]atomic.Bool, (size+warmupChunkSize-1)/warmupChunkSize)}
}

func (t *coldTable) cancelFetches() {
	for chunk := range t.isFetched {
		t.isFetched[chunk].Store(true)
	}
}

func (t *coldTable) prepareRead(file vfs.File, offset int64) {
	readNumber := t.readCount.Add(1)
	if readNumber > metadataReadCount {
		t.startFetch(file, offset/warmupChunkSize)
	}
}

// startFetch reports whether the chunk exists and had not been fetched.
func (t *coldTable) startFetch(file vfs.File, chunk int64) bool {
	if chunk >= int64(len(t.isFetched)) {
		return false
	}
	wasFetched := t.isFetched[chunk].Swap(true)
	if wasFetched {
		return false
	}
	// Readahead is advice, and the store's own read reports any real error.
	_ = file.Prefetch(chunk*warmupChunkSize, warmupChunkSize)
	return true
}

// fetchRemainder starts at the end, which holds the filter and the index.
func (t *coldTable) fetchRemainder(file vfs.File, disk *scheduling.DiskMeter) {
	var inFlight []int64
	for chunk := int64(len(t.isFetched)) - 1; chunk >= 0; chunk-- {
		isStarted := t.startFetch(file, chunk)
		if isStarted {
			inFlight = append(inFlight, chunk)
		}
		if len(inFlight) == warmupQueueDepth {
			waitForChunk(file, inFlight[0]*warmupChunkSize, disk)
			inFlight = inFlight[1:]
		}
	}
}

// waitForChunk follows the readahead of the chunk at offset.
func waitForChunk(file vfs.File, offset int64, disk *scheduling.DiskMeter) {
	disk.BeginRead()
	defer disk.EndRead()
	_, _ = file.ReadAt(make([]byte, 1), offset)
}
