package storage

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/vokara/cellindex/internal/base/prefetch"
)

// tableReaders shares one tableReader for each file among the tableSet values of a store.
type tableReaders struct {
	store   *Store
	options sstable.ReaderOptions

	mutex    sync.Mutex
	byNumber map[uint64]*tableReader
}

// newTableReaders gives the readers the cached blocks of the store's iterators.
func newTableReaders(store *Store) *tableReaders {
	r := &tableReaders{store: store, options: store.options.MakeReaderOptions(), byNumber: map[uint64]*tableReader{}}
	copyField(&r.options.CacheOpts.CacheHandle, store.db, "cacheHandle")
	return r
}

func (r *tableReaders) acquireReader(info pebble.SSTableInfo) *tableReader {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reader := r.byNumber[uint64(info.BackingSSTNum)]
	if reader == nil {
		reader = &tableReader{readers: r, path: r.store.getTablePath(info), blockOptions: r.options.ReaderOptions}
		reader.blockOptions.CacheOpts.FileNum = info.BackingSSTNum
		r.byNumber[uint64(info.BackingSSTNum)] = reader
	}
	reader.referenceCount++
	return reader
}

func (r *tableReaders) releaseReader(reader *tableReader) {
	r.mutex.Lock()
	reader.referenceCount--
	isUnused := reader.referenceCount == 0
	if isUnused {
		delete(r.byNumber, uint64(reader.blockOptions.CacheOpts.FileNum))
	}
	r.mutex.Unlock()
	if opened := reader.opened.Load(); isUnused && opened != nil {
		r.store.engine.metadata.removeMetadata(&opened.filter)
		r.store.engine.metadata.removeMetadata(&opened.index)
		_ = opened.Close() // It has only read.
	}
}

// tableReader looks up keys in one file, which it opens at its first use. It is safe for concurrent use.
type tableReader struct {
	readers      *tableReaders
	path         string
	blockOptions block.ReaderOptions
	// The mutex of readers guards referenceCount.
	referenceCount int
	isOpening      atomic.Bool
	opened         atomic.Pointer[openedTable]
}

// open returns nil after an error, and while another goroutine opens the table.
func (r *tableReader) open() *openedTable {
	if opened := r.opened.Load(); opened != nil || r.isOpening.Swap(true) {
		return opened
	}
	opened, err := r.readMetadata()
	r.opened.Store(opened)
	r.isOpening.Store(err == nil)
	return opened
}

func (r *tableReader) readMetadata() (*openedTable, error) {
	file, err := r.readers.store.openTableFile(r.path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options := r.readers.options
	options.ReaderOptions = r.blockOptions
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened, err := newOpenedTable(reader)
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return opened, nil
}

func (r *tableReader) lookUpKey(key []byte, filterPriority metadataPriority) ([]byte, lookupResult) {
	table, cache := r.open(), &r.readers.store.engine.metadata
	if table == nil || table.isInDeletedRange(key) {
		return nil, keyUndecided
	}
	mayContain := true
	isFilterLoaded := table.filter.useIfLoaded(func(filter []byte) {
		mayContain = filterPolicy.MayContain(pebble.TableFilter, filter, key)
	})
	if !mayContain {
		return nil, keyUnwritten
	}
	value, result, isIndexLoaded := table.searchKey(key)
	if !isIndexLoaded {
		r.recordIndexMiss(table)
	}
	if !isFilterLoaded && result == keyUnwritten {
		cache.recordMiss(&table.filter, filterPriority)
	}
	return value, result
}

func (r *tableReader) queueFilterLine(queue *prefetch.Queue, hash uint32) {
	if table := r.opened.Load(); table != nil {
		table.filter.useIfLoaded(func(filter []byte) { queue.AddBytes(locateFilterLine(filter, hash)) })
	}
}

func (r *tableReader) recordIndexMiss(table *openedTable) {
	r.readers.store.engine.metadata.recordMiss(&table.index, highPriority)
}

// warmUp opens the table, and loads its metadata as far as the cache has free space.
func (r *tableReader) warmUp(filterPriority metadataPriority) {
	table, cache := r.open(), &r.readers.store.engine.metadata
	if table != nil && cache.hasSpace(table.index.estimatedSize) {
		cache.loadMetadata(&table.index, highPriority)
	}
	if table != nil && cache.hasSpace(table.filter.estimatedSize) {
		cache.loadMetadata(&table.filter, filterPriority)
	}
}
