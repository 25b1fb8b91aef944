package storage

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/storage/offheap"
)

// tableFilter is the Bloom filter of a table, which may be loaded. It is safe for concurrent use.
type tableFilter struct {
	// size is 0 if the table has no filter.
	size int

	// mutex guards bits, which is nil unless the filter is loaded.
	mutex sync.RWMutex
	bits  []byte

	wasUsed            atomic.Bool
	uselessSearchCount atomic.Int32

	// The mutex of the filterCache guards these. queue is set from the start of loading, and the others from its end.
	queue   *list.List
	element *list.Element
	release func()
}

func (f *tableFilter) excludesKey(key []byte) (isExcluded, isLoaded bool) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.bits == nil {
		return false, false
	}
	if !f.wasUsed.Load() {
		f.wasUsed.Store(true)
	}
	return !filterPolicy.MayContain(pebble.TableFilter, f.bits, key), true
}

// recordUselessSearch reports whether the searches that the filter would have saved, since the last
// such report, have read as many bytes as it has. Loading filters therefore at most doubles the reads.
func (f *tableFilter) recordUselessSearch() (isWorthLoading bool) {
	return int(f.uselessSearchCount.Add(1))*blockSize >= f.size && f.uselessSearchCount.Swap(0) > 0
}

func (f *tableFilter) setBits(bits []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.bits = bits
}

// filterCache limits the memory of the filters of a node's tables. It is safe for concurrent use.
//
// A filter has the size of 50 blocks, so the block cache, which admits whatever is read, would read
// filters again for most lookups once they do not all fit. This cache replaces a filter only if it is
// unused, and a lookup searches a table without a loaded filter directly.
type filterCache struct {
	maxSize int
	// blocks gives up the memory that the filters use.
	blocks *pebble.Cache

	mutex sync.Mutex
	size  int
	// Each queue of *tableFilter has the one that was examined longest ago first. A lookup passes every
	// upper level, where the tables are few, so their filters displace those of the last level.
	upperLevels, lastLevel list.List
}

func (c *filterCache) hasSpace(size int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size+size <= c.maxSize
}

// loadFilter calls read if filter is absent and the cache can make space. It must not overlap removeFilter.
func (c *filterCache) loadFilter(filter *tableFilter, isLastLevel bool, read func(use func(bits []byte))) {
	if !c.admitFilter(filter, isLastLevel) {
		return
	}
	var bits []byte
	free := func() {}
	read(func(verified []byte) {
		bits, free = offheap.Allocate(len(verified))
		copy(bits, verified)
	})
	unreserve := c.blocks.Reserve(len(bits))
	filter.wasUsed.Store(true)
	filter.setBits(bits)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	filter.element = filter.queue.PushBack(filter)
	filter.release = func() {
		free()
		unreserve()
	}
	if bits == nil {
		c.removeFilterLocked(filter)
	}
}

// admitFilter examines one filter of each queue. Many refusals are then needed to find a used one unused.
func (c *filterCache) admitFilter(filter *tableFilter, isLastLevel bool) (isAdmitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if filter.size == 0 || filter.queue != nil {
		return false
	}
	isFull := func() bool { return c.size+filter.size > c.maxSize }
	for _, queue := range [...]*list.List{&c.lastLevel, &c.upperLevels} {
		for isFull() && queue.Len() > 0 {
			oldest := queue.Front().Value.(*tableFilter)
			isDisplaced := !isLastLevel && queue == &c.lastLevel
			if oldest.wasUsed.Swap(false) && !isDisplaced {
				queue.MoveToBack(oldest.element)
				break
			}
			c.removeFilterLocked(oldest)
		}
	}
	if isFull() {
		return false
	}
	c.size, filter.queue = c.size+filter.size, &c.upperLevels
	if isLastLevel {
		filter.queue = &c.lastLevel
	}
	return true
}

func (c *filterCache) removeFilter(filter *tableFilter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if filter.element != nil {
		c.removeFilterLocked(filter)
	}
}

func (c *filterCache) removeFilterLocked(filter *tableFilter) {
	filter.setBits(nil)
	filter.release()
	filter.queue.Remove(filter.element)
	c.size, filter.queue, filter.element, filter.release = c.size-filter.size, nil, nil, nil
}
