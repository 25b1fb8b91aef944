package storage

import (
	"bytes"
	"context"
	"errors"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/vokara/cellindex/internal/base/kv"
)

// tableBytesPerIndexByte estimates the size of a blockIndex.
const tableBytesPerIndexByte = 320

// openedTable searches the blocks of one table. It is safe for concurrent use.
type openedTable struct {
	*sstable.Reader
	keySchema     *colblk.KeySchema
	filter, index tableMetadata
	// deletedRanges is sorted and disjoint.
	deletedRanges []kv.Range
}

func newOpenedTable(reader *sstable.Reader) (*openedTable, error) {
	t := &openedTable{Reader: reader, keySchema: *accessField[*colblk.KeySchema](reader, "keySchema")}
	filterBlock := *accessField[block.Handle](reader, "filterBH")
	t.filter.estimatedSize = int(filterBlock.Length)
	// Lookups need no metadata, and a scrub reports any damage.
	t.filter.read = func(use func([]byte)) {
		_ = t.readUncachedBlock(filterBlock, blockkind.Filter, func(filter []byte) error {
			use(filter)
			return nil
		})
	}
	// Only columnar tables have a schema. searchBlock reads no value outside its block.
	if t.keySchema != nil && !t.Attributes.Intersects(sstable.AttributeValueBlocks|sstable.AttributeBlobValues) {
		t.index.estimatedSize = int(t.BlockReader().Readable().Size())/tableBytesPerIndexByte + 1
		t.index.read = t.readBlockIndex
	}
	return t, t.readDeletedRanges()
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

// findDeletedRange returns the first range that ends after key, or nil.
func (t *openedTable) findDeletedRange(key []byte) *kv.Range {
	ranges := t.deletedRanges
	index := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].End, key) > 0 })
	if index == len(ranges) {
		return nil
	}
	return &ranges[index]
}

func (t *openedTable) isInDeletedRange(key []byte) bool {
	deleted := t.findDeletedRange(key)
	return deleted != nil && deleted.Contains(key)
}

func (t *openedTable) overlapsDeletedRange(bounds kv.Range) bool {
	deleted := t.findDeletedRange(bounds.Start)
	return deleted != nil && bytes.Compare(deleted.Start, bounds.End) < 0
}

// readUncachedBlock passes a verified block to use, and does not add it to the block cache.
func (t *openedTable) readUncachedBlock(handle block.Handle, kind block.Kind, use func([]byte) error) error {
	var buffers block.BufferPool
	buffers.Init(1)
	defer buffers.Release()
	buffer, err := t.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: &buffers}, nil,
		handle, kind, func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return err
	}
	defer buffer.Release()
	return use(buffer.BlockData())
}

func (t *openedTable) readBlockIndex(use func([]byte)) {
	var builder blockIndexBuilder
	levelCount := 1
	if t.Attributes.Has(sstable.AttributeTwoLevelIndex) {
		levelCount++
	}
	if t.addIndexBlock(&builder, *accessField[block.Handle](t.Reader, "indexBH"), levelCount) == nil {
		use(builder.finishIndex())
	}
}

// addIndexBlock adds the data blocks that lie levelCount levels below the index block at handle.
func (t *openedTable) addIndexBlock(builder *blockIndexBuilder, handle block.Handle, levelCount int) error {
	return t.readUncachedBlock(handle, blockkind.SSTableIndex, func(data []byte) error {
		var entries colblk.IndexIter
		err := entries.Init(t.Comparer, data, sstable.NoTransforms)
		for isValid := err == nil && entries.First(); isValid && err == nil; isValid = entries.Next() {
			var child block.HandleWithProperties
			if child, err = entries.BlockHandleWithProperties(); err == nil && levelCount > 1 {
				err = t.addIndexBlock(builder, child.Handle, levelCount-1)
			} else {
				builder.addBlock(entries.Separator(), child.Handle)
			}
		}
		return err
	})
}

// searchKey uses the blockIndex if that is loaded, and otherwise the table's index blocks.
func (t *openedTable) searchKey(key []byte) (_ []byte, _ lookupResult, isIndexLoaded bool) {
	var found indexedBlock
	var isSeparator bool
	isIndexLoaded = t.index.useIfLoaded(func(index []byte) { found, isSeparator = blockIndex(index).findBlock(key) })
	search := t.searchWithIterator
	// Pebble does not promise that a separator precedes the first key of the next block.
	if found.Length > 0 && !isSeparator {
		search = func(key []byte) ([]byte, lookupResult) { return t.searchBlock(found.Handle, key) }
	}
	value, result := search(key)
	return value, result, isIndexLoaded
}

var blockIteratorPool = sync.Pool{New: func() any { return new(colblk.DataBlockIter) }}

// openBlock positions iterator, which the caller must close, before the first record of a data block.
func (t *openedTable) openBlock(iterator *colblk.DataBlockIter, handle block.Handle) error {
	// The block enters the cache of Pebble's iterators, so it needs their metadata.
	buffer, err := t.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableData,
		func(metadata *block.Metadata, data []byte) error {
			return colblk.InitDataBlockMetadata(t.keySchema, metadata, data)
		})
	if err != nil {
		return err
	}
	iterator.InitOnce(t.keySchema, t.Comparer, nil)
	return iterator.InitHandle(t.Comparer, buffer, sstable.NoTransforms)
}

func (t *openedTable) searchBlock(handle block.Handle, key []byte) ([]byte, lookupResult) {
	iterator := blockIteratorPool.Get().(*colblk.DataBlockIter)
	defer blockIteratorPool.Put(iterator)
	defer iterator.Close()
	if t.openBlock(iterator, handle) != nil {
		return nil, keyUndecided
	}
	if found := iterator.SeekGE(key, 0); found != nil {
		return interpretRecord(key, found.K, found.Value)
	}
	return nil, keyUnwritten
}

func (t *openedTable) searchWithIterator(key []byte) (value []byte, result lookupResult) {
	iterator, err := t.NewPointIter(context.Background(), sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		ReaderProvider:       sstable.MakeTrivialReaderProvider(t.Reader),
		BlobContext:          sstable.AssertNoBlobHandles,
	})
	if err != nil {
		return nil, keyUndecided
	}
	if found := iterator.SeekGE(key, 0); found != nil {
		value, result = interpretRecord(key, found.K, found.Value)
	}
	if errors.Join(iterator.Error(), iterator.Close()) != nil {
		return nil, keyUndecided
	}
	return value, result
}

// interpretRecord takes the first record at or after key, which is the newest version if it has that key.
func interpretRecord(
	key []byte, found pebble.InternalKey, readValue func([]byte) ([]byte, bool, error),
) ([]byte, lookupResult) {
	if !bytes.Equal(found.UserKey, key) {
		return nil, keyUnwritten
	}
	if result := interpretKind(found.Kind()); result != keyPresent {
		return nil, result
	}
	if value, _, err := readValue(nil); err == nil {
		return bytes.Clone(value), keyPresent
	}
	return nil, keyUndecided
}

func interpretKind(kind pebble.InternalKeyKind) lookupResult {
	switch kind {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		return keyPresent
	case pebble.InternalKeyKindDelete:
		return keyDeleted
	default:
		return keyUndecided
	}
}
