package storage

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
)

// maxFetchedChunkCount is the number of chunks that the calls of FetchRange keep in flight on one node. That
// takes a third of a disk's operations or more, even while the calls of 25 cells saturate it.
const maxFetchedChunkCount = 64

// FetchRange implements kv.RangeFetcher. It brings the tables that overlap bounds into the page cache, for a
// scan that calls are waiting for. By itself a scan has one read in flight, which waits behind those of all calls.
// The caller must call stop before it closes the view. See journal/bugs/reads-starve-new-leader.md.
func (v *View) FetchRange(bounds kv.Range) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	if v.err == nil && v.state.sources.tables != nil {
		tables := v.state.sources.tables.listOverlapping(bounds)
		tasks.Go(func() {
			for i := 0; i < len(tables) && ctx.Err() == nil; i++ {
				v.store.engine.startTableFetch(ctx, tables[i].reader.path, &tasks)
			}
		})
	}
	return func() {
		cancel()
		tasks.Wait()
	}
}

// listOverlapping returns tables in the order in which a scan of bounds opens them.
func (s *tableSet) listOverlapping(bounds kv.Range) (tables []boundedTable) {
	for _, run := range s.runs {
		for i := run.search(bounds.Start); i < len(run) && bytes.Compare(run[i].Start, bounds.End) < 0; i++ {
			tables = append(tables, run[i])
		}
	}
	slices.SortFunc(tables, func(a, b boundedTable) int { return bytes.Compare(a.Start, b.Start) })
	return tables
}

// startTableFetch returns once the last chunk is in flight. It ignores errors, which the scan meets again.
func (e *Engine) startTableFetch(ctx context.Context, path string, tasks *sync.WaitGroup) {
	file, err := e.config.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return
	}
	var chunks sync.WaitGroup
	defer tasks.Go(func() {
		chunks.Wait()
		_ = file.Close()
	})
	info, err := file.Stat()
	if err != nil {
		return
	}
	chunkCount := (info.Size() + warmupChunkSize - 1) / warmupChunkSize
	for i := range chunkCount {
		// The last chunk comes first, because it holds the index.
		offset := (i + chunkCount - 1) % chunkCount * warmupChunkSize
		if e.fetchSlots.Acquire(ctx, 1) != nil {
			return
		}
		chunks.Go(func() {
			defer e.fetchSlots.Release(1)
			_ = file.Prefetch(offset, warmupChunkSize)
			waitForChunk(file, offset, e.config.Disk)
		})
	}
}
