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

// recordWrites must be called before index becomes readable. It ignores tables.
func (c cachePartitions) recordWrites(writes kv.Batch, index uint64) {
	c.rows.Update(writes, index)
	for write := range writes.AllValid() {
		switch write.Kind {
		case kv.OperationSet:
			c.ranges.Set(write.Key, write.Value)
		case kv.OperationDelete:
			c.ranges.Delete(write.Key)
		case kv.OperationDeleteRange:
			c.ranges.Invalidate(kv.Range{Start: write.Key, End: write.End})
		}
	}
}

// recordIngestion must be called before absent keys in bounds are added.
func (c cachePartitions) recordIngestion(bounds kv.Range, index uint64) {
	c.rows.InvalidateAbsentRows(index)
	c.ranges.Invalidate(bounds)
}
