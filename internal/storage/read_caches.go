package storage

import (
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/rangecache"
	"github.com/vokara/cellindex/internal/storage/rowcache"
)

// readCaches holds what a store has recently read. Its versions are applied
// indexes, and it must learn of each write before that becomes readable.
type readCaches struct {
	rows   *rowcache.Partition
	ranges *rangecache.Partition
}

func (e *Engine) newReadCaches() *readCaches {
	return &readCaches{e.rows.NewPartition(), e.ranges.NewPartition()}
}

func (c *readCaches) recordSet(key, value []byte, appliedIndex uint64) {
	c.rows.Update(key, appliedIndex, rowcache.Row{Value: value, Exists: true})
	c.ranges.Set(key, value, appliedIndex)
}

func (c *readCaches) recordDeletion(key []byte, appliedIndex uint64) {
	c.rows.Update(key, appliedIndex, rowcache.Row{})
	c.ranges.Delete(key, appliedIndex)
}

func (c *readCaches) recordRangeDeletion(bounds kv.Range, appliedIndex uint64) {
	c.rows.DeleteRange(bounds, appliedIndex)
	c.ranges.Invalidate(bounds, appliedIndex)
}

// recordIngestion records new keys in bounds, which held none.
func (c *readCaches) recordIngestion(bounds kv.Range, appliedIndex uint64) {
	c.rows.InvalidateAbsentRows(appliedIndex)
	c.ranges.Invalidate(bounds, appliedIndex)
}
