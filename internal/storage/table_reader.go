package storage

import (
	"bytes"
	"context"
	"errors"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"

	"github.com/vokara/cellindex/internal/base/kv"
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
		r.store.engine.filters.removeFilter(&opened.filter)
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

type openedTable struct {
	*sstable.Reader
	filter      tableFilter
	filterBlock block.Handle
	// deletedRanges is sorted and disjoint.
	deletedRanges []kv.Range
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
	opened := &openedTable{}
	if opened.Reader, err = sstable.NewReader(context.Background(), readable, options); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if err := opened.readDeletedRanges(); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	copyField(&opened.filterBlock, opened.Reader, "filterBH")
	opened.filter.size = int(opened.filterBlock.Length)
	return opened, nil
}

func (t *openedTable) readDeletedRanges() error {
	iterator, err := t.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || iterator == nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		t.deletedRanges = append(t.deletedRanges, kv.Range{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
	return err
}

func (t *openedTable) isInDeletedRange(key []byte) bool {
	ranges := t.deletedRanges
	index := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].End, key) > 0 })
	return index < len(ranges) && ranges[index].Contains(key)
}

// readFilter passes the verified filter to use. It does not add it to the block cache.
func (t *openedTable) readFilter(use func(filter []byte)) {
	var buffers block.BufferPool
	buffers.Init(1)
	defer buffers.Release()
	buffer, err := t.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: &buffers}, nil,
		t.filterBlock, blockkind.Filter, func(*block.Metadata, []byte) error { return nil })
	if err == nil { // Lookups need no filter, and a scrub reports the damage.
		defer buffer.Release()
		use(buffer.BlockData())
	}
}

func (r *tableReader) lookUpKey(key []byte, isLastLevel bool) ([]byte, lookupResult) {
	table := r.open()
	if table == nil || table.isInDeletedRange(key) {
		return nil, keyUndecided
	}
	isExcluded, isLoaded := table.filter.excludesKey(key)
	if isExcluded {
		return nil, keyUnwritten
	}
	value, result := table.searchKey(key)
	if result == keyUnwritten && !isLoaded && table.filter.recordUselessSearch() {
		r.readers.store.engine.filters.loadFilter(&table.filter, isLastLevel, table.readFilter)
	}
	return value, result
}

// warmUp opens the table, and loads its filter if the cache has free space.
func (r *tableReader) warmUp(isLastLevel bool) {
	filters := &r.readers.store.engine.filters
	if table := r.open(); table != nil && filters.hasSpace(table.filter.size) {
		filters.loadFilter(&table.filter, isLastLevel, table.readFilter)
	}
}

func (t *openedTable) searchKey(key []byte) (value []byte, result lookupResult) {
	iterator, err := t.NewPointIter(context.Background(), sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		ReaderProvider:       sstable.MakeTrivialReaderProvider(t.Reader),
		BlobContext:          sstable.AssertNoBlobHandles,
	})
	if err != nil {
		return nil, keyUndecided
	}
	// The newest version of a key comes first.
	if found := iterator.SeekGE(key, 0); found != nil && bytes.Equal(found.K.UserKey, key) {
		switch found.Kind() {
		case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
			value, _, err = found.Value(nil)
			value, result = bytes.Clone(value), keyPresent
		case pebble.InternalKeyKindDelete:
			result = keyDeleted
		default:
			result = keyUndecided
		}
	}
	if errors.Join(err, iterator.Error(), iterator.Close()) != nil {
		return nil, keyUndecided
	}
	return value, result
}
