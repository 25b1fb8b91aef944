package storage

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/storage/offheap"
)

// tableMetadata is the Bloom filter or the blockIndex of a table, which a lookup uses if it is
// loaded. It is safe for concurrent use.
type tableMetadata struct {
	// estimatedSize is 0 if the table has no such metadata.
	estimatedSize int
	// read passes the verified content to use, unless it fails.
	read func(use func(content []byte))

	// mutex guards content, which is nil unless it is loaded.
	mutex   sync.RWMutex
	content []byte

	wasUsed   atomic.Bool
	missCount atomic.Int32

	// The mutex of the metadataCache guards these. queue is set from the start of loading, and
	// the others from its end.
	queue      *list.List
	element    *list.Element
	loadedSize int
	release    func()
}

// useIfLoaded passes the content to use, which must not block or retain it.
func (m *tableMetadata) useIfLoaded(use func(content []byte)) (isLoaded bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.content == nil {
		return false
	}
	if !m.wasUsed.Load() {
		m.wasUsed.Store(true)
	}
	use(m.content)
	return true
}

func (m *tableMetadata) setContent(content []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.content = content
}

// metadataPriority selects a queue of the metadataCache.
type metadataPriority int

const (
	// lowPriority is for the filters of the last level. They are the largest, and save a read only for an absent key.
	lowPriority metadataPriority = iota
	// highPriority metadata displaces that of lowPriority even if that is in use.
	highPriority
)

// metadataCache limits the memory of the tableMetadata of a node. It is safe for concurrent use.
//
// A filter has the size of 50 blocks, so the block cache, which admits whatever is read, would read
// filters again for most lookups once they do not all fit. This cache replaces only what is unused
// or has a lower priority, and a lookup does without what is not loaded.
type metadataCache struct {
	maxSize int
	// blocks gives up the memory that the cache uses.
	blocks *pebble.Cache

	mutex sync.Mutex
	size  int
	// Each queue of *tableMetadata has the one that was examined longest ago first.
	queues [highPriority + 1]list.List
}

func (c *metadataCache) hasSpace(size int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size+size <= c.maxSize
}

// recordMiss records a read of a block that metadata would have saved. It tries to load metadata
// whenever those reads have reached its size, so loading at most doubles the bytes that are read.
func (c *metadataCache) recordMiss(metadata *tableMetadata, priority metadataPriority) {
	if int(metadata.missCount.Add(1))*blockSize >= metadata.estimatedSize {
		metadata.missCount.Store(0)
		c.loadMetadata(metadata, priority)
	}
}

// loadMetadata does nothing unless metadata is absent and the cache can make space. It must not
// overlap removeMetadata.
func (c *metadataCache) loadMetadata(metadata *tableMetadata, priority metadataPriority) {
	if metadata.estimatedSize == 0 || !c.admitMetadata(metadata, priority) {
		return
	}
	var content []byte
	free := func() {}
	metadata.read(func(verified []byte) {
		content, free = offheap.Allocate(len(verified))
		copy(content, verified)
	})
	unreserve := c.blocks.Reserve(len(content))
	metadata.wasUsed.Store(true)
	metadata.setContent(content)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.size += len(content) - metadata.estimatedSize
	metadata.element, metadata.loadedSize = metadata.queue.PushBack(metadata), len(content)
	metadata.release = func() {
		free()
		unreserve()
	}
	if content == nil {
		c.removeMetadataLocked(metadata)
	}
}

// admitMetadata stops at the first used element of each queue. Only many refusals in a short time
// can then find a used one unused.
func (c *metadataCache) admitMetadata(metadata *tableMetadata, priority metadataPriority) (isAdmitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if metadata.queue != nil {
		return false
	}
	isFull := func() bool { return c.size+metadata.estimatedSize > c.maxSize }
	for queuePriority := range highPriority + 1 {
		for queue := &c.queues[queuePriority]; isFull() && queue.Len() > 0; {
			oldest := queue.Front().Value.(*tableMetadata)
			if oldest.wasUsed.Swap(false) && queuePriority >= priority {
				queue.MoveToBack(oldest.element)
				break
			}
			c.removeMetadataLocked(oldest)
		}
	}
	if isFull() {
		return false
	}
	c.size, metadata.queue = c.size+metadata.estimatedSize, &c.queues[priority]
	return true
}

func (c *metadataCache) removeMetadata(metadata *tableMetadata) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if metadata.element != nil {
		c.removeMetadataLocked(metadata)
	}
}

func (c *metadataCache) removeMetadataLocked(metadata *tableMetadata) {
	metadata.setContent(nil)
	metadata.release()
	metadata.queue.Remove(metadata.element)
	c.size, metadata.queue, metadata.element, metadata.release = c.size-metadata.loadedSize, nil, nil, nil
}
