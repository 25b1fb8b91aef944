package storage

import (
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/rangecache"
	"github.com/vokara/cellindex/internal/storage/rowcache"
)

// cachePartitions holds a store's parts of the node's caches, or nothing if it is zero.
// Their versions are applied indexes.
type cachePartitions struct {
	rows   *rowcache.Partition
	ranges *rangecache.Partition
}

func (e *Engine) newCachePartitions(appliedIndex uint64) cachePartitions {
	return cachePartitions{e.rows.NewPartition(), e.ranges.NewPartition(appliedIndex)}
}

// recordWrite must be called before index becomes readable. It ignores tables.
func (c cachePartitions) recordWrite(write kv.Operation, index uint64) {
	switch write.Kind {
	case kv.OperationSet:
		c.rows.Update(write.Key, index, rowcache.Row{Value: write.Value, Exists: true})
		c.ranges.Set(write.Key, write.Value)
	case kv.OperationDelete:
		c.rows.Update(write.Key, index, rowcache.Row{})
		c.ranges.Delete(write.Key)
	case kv.OperationDeleteRange:
		bounds := kv.Range{Start: write.Key, End: write.End}
		c.rows.DeleteRange(bounds, index)
		c.ranges.Invalidate(bounds)
	}
}

// recordIngestion must be called before absent keys in bounds are added.
func (c cachePartitions) recordIngestion(bounds kv.Range, index uint64) {
	c.rows.InvalidateAbsentRows(index)
	c.ranges.Invalidate(bounds)
}
