// Package rowcache caches the latest value, or the absence, of recently read keys.
//
// A hit costs two or three cache lines, where a lookup in the LSM tree searches
// a memtable and several tables. The rows of all stores of a node share one
// Cache of fixed size outside the Go heap. A Partition keeps one store's rows
// consistent with its versions. Both are safe for concurrent use.
package rowcache

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
	"github.com/vokara/cellindex/internal/storage/offheap"
)

const (
	// populationChunkSize bounds the time for which one system call locks the address space.
	populationChunkSize = 1 << 20
	shardCount          = 16
	// writeStripeCount makes it unlikely that a write to another key, among the
	// hundreds in flight, prevents a fill.
	writeStripeCount = 2048
)

// Cache is the memory that partitions share.
type Cache struct {
	shards          [shardCount]shard
	seed            maphash.Seed
	lastPartitionID atomic.Uint32
	freeMemory      func()
	population      sync.WaitGroup
}

// New returns a cache of about size bytes, which become resident as they are used.
func New(size int64) *Cache {
	shardSize := int(min(max(size/shardCount, minShardSize), maxShardSize)) &^ (setSize - 1)
	memory, freeMemory := offheap.Allocate(shardSize * shardCount)
	c := &Cache{seed: maphash.MakeSeed(), freeMemory: freeMemory}
	indexSize := shardSize / indexDivisor &^ (setSize - 1)
	ringSize := shardSize - indexSize
	indexes, rings := memory[:indexSize*shardCount], memory[indexSize*shardCount:]
	for i := range c.shards {
		c.shards[i].setMemory(indexes[i*indexSize:][:indexSize], rings[i*ringSize:][:ringSize])
	}
	// The first calls would otherwise each touch a new page of the index, which takes
	// 20 µs in a virtual machine, just when their other caches are cold too.
	c.population.Go(func() {
		offheap.RequestHugePages(indexes)
		for chunk := range slices.Chunk(indexes, populationChunkSize) {
			offheap.Populate(chunk)
		}
	})
	return c
}

// Close frees the memory. No partition may be used afterwards.
func (c *Cache) Close() {
	c.population.Wait()
	for i := range c.shards {
		c.shards[i].setMemory(nil, nil)
	}
	c.freeMemory()
}

// Row is the state of a key.
type Row struct {
	Value  []byte
	Exists bool
}

// Partition caches the rows of a store whose states have increasing versions.
//
// Invariant: a cached row is the state of its key at every readable version
// from its stamp on, unless rangeDeletions has a later stamp for the key.
// Update maintains it for cached keys, and Fill refuses a row that a write may
// have overtaken.
type Partition struct {
	cache *Cache
	id    uint32
	// lastWrites holds the stamp of the last Update of any key in each stripe.
	lastWrites     [writeStripeCount]atomic.Uint64
	rangeDeletions rangeStamps
	// filledKeyspaces saves Update all work in any other keyspace, except for its stamp in lastSkippedWrites.
	filledKeyspaces   [256]atomic.Bool
	lastSkippedWrites [256]atomic.Uint64
	// lastIngestion is the stamp below which absent rows are invalid.
	lastIngestion atomic.Uint64
}

// NewPartition returns an empty partition. The rows of an abandoned one age out.
func (c *Cache) NewPartition() *Partition {
	return &Partition{cache: c, id: c.lastPartitionID.Add(1)}
}

// Get returns a copy of the row of key at version, if it is cached.
func (p *Partition) Get(key []byte, version uint64) (row Row, isCached bool) {
	id, shard := p.locateKey(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	cached := shard.findRecord(id)
	if cached.record == nil || cached.stamp() > stampEnd(version) ||
		cached.stamp() < p.rangeDeletions.findLastStamp(key) {
		return Row{}, false
	}
	row = cached.copyRow()
	if cached.stamp() < p.findMinStamp(row) {
		return Row{}, false
	}
	if shard.isNearEviction(cached) {
		shard.appendRecord(cached.slot, id, cached.stamp(), row)
	}
	return row, true
}

// Fill offers the row that the store holds for key at version.
func (p *Partition) Fill(key []byte, version uint64, row Row) {
	id, shard := p.locateKey(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	keyspace := kv.GetKeyspace(key)
	if isFilled := &p.filledKeyspaces[keyspace]; !isFilled.Load() {
		isFilled.Store(true)
	}
	// The last ingestion may have added a present row, which earlier versions then lack.
	unchangedSince := max(p.locateLastWrite(id).Load(), p.lastSkippedWrites[keyspace].Load(),
		p.rangeDeletions.findLastStamp(key), p.lastIngestion.Load())
	if unchangedSince <= stampEnd(version) {
		shard.appendRecord(shard.findRecord(id).slot, id, unchangedSince, row)
	}
}

// rowUpdate is a set or the deletion of one key.
type rowUpdate struct {
	id  rowID
	row Row
}

// Update records a valid batch, without its tables. The store must call it before version becomes
// readable. It adds no key, so a follower's writes evict nothing.
func (p *Partition) Update(writes kv.Batch, version uint64) {
	group, stamp := make([]rowUpdate, 0, prefetch.GroupSize), stampStart(version)
	for write := range writes.AllValid() {
		switch write.Kind {
		case kv.OperationSet, kv.OperationDelete:
			if p.trySkipWrite(kv.GetKeyspace(write.Key), stamp) {
				continue
			}
			id, _ := p.locateKey(write.Key)
			group = append(group, rowUpdate{id, Row{Value: write.Value, Exists: write.Kind == kv.OperationSet}})
			if len(group) == prefetch.GroupSize {
				group = p.updateGroup(group, stamp)
			}
		case kv.OperationDeleteRange:
			for keyspace := kv.GetKeyspace(write.Key); keyspace <= kv.GetKeyspace(write.End); keyspace++ {
				p.rangeDeletions[keyspace].Store(stampEnd(version))
			}
		}
	}
	p.updateGroup(group, stamp)
}

// trySkipWrite succeeds if keyspace has no rows. It stores stamp before its last load of filledKeyspaces, and
// Fill accesses the two in the opposite order, so the first Fill of keyspace sees each write that was skipped.
func (p *Partition) trySkipWrite(keyspace int, stamp uint64) (isSkipped bool) {
	isFilled, lastSkipped := &p.filledKeyspaces[keyspace], &p.lastSkippedWrites[keyspace]
	if !isFilled.Load() && lastSkipped.Load() != stamp {
		lastSkipped.Store(stamp)
	}
	return !isFilled.Load()
}

// updateGroup returns group without its elements.
func (p *Partition) updateGroup(group []rowUpdate, stamp uint64) []rowUpdate {
	var queue prefetch.Queue
	for i := range group {
		hash := group[i].id.hash
		queue.AddBytes(p.cache.shards[hash%shardCount].locateSet(hash))
		prefetch.AddValue(&queue, p.locateLastWrite(group[i].id))
	}
	queue.Flush()
	for i := range group {
		p.cache.queueRecord(&queue, group[i].id.hash)
	}
	queue.Flush()
	for i := range group {
		p.updateRow(group[i].id, stamp, group[i].row)
	}
	return group[:0]
}

func (p *Partition) updateRow(id rowID, stamp uint64, row Row) {
	shard := &p.cache.shards[id.hash%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	p.locateLastWrite(id).Store(stamp)
	cached := shard.findRecord(id)
	if cached.record == nil {
		return
	}
	isOverwritten := cached.overwrite(stamp, row)
	if !isOverwritten {
		shard.appendRecord(cached.slot, id, stamp, row)
	}
}

// InvalidateAbsentRows records that version creates keys without a call of Update,
// under the same rule as Update.
func (p *Partition) InvalidateAbsentRows(version uint64) { p.lastIngestion.Store(stampEnd(version)) }

func (p *Partition) findMinStamp(row Row) uint64 {
	if row.Exists {
		return 0
	}
	return p.lastIngestion.Load()
}

// A stamp orders events within a version: its updates have the start stamp, and
// its range deletions and reads the end stamp. A range deletion therefore also
// invalidates the rows that its own version has updated.
func stampStart(version uint64) uint64 { return 2 * version }
func stampEnd(version uint64) uint64   { return 2*version + 1 }

// rangeStamps holds the stamp of the last range deletion in each keyspace.
// That granularity is enough, because the keyspaces of buckets and objects have
// range deletions only when a span moves.
type rangeStamps [256]atomic.Uint64

func (r *rangeStamps) findLastStamp(key []byte) uint64 { return r[kv.GetKeyspace(key)].Load() }

func (p *Partition) locateKey(key []byte) (rowID, *shard) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	hash := maphash.Bytes(p.cache.seed, key) + uint64(p.id)*oddMultiplier
	return rowID{hash, p.id, key}, &p.cache.shards[hash%shardCount]
}

func (p *Partition) locateLastWrite(id rowID) *atomic.Uint64 {
	return &p.lastWrites[id.hash%writeStripeCount]
}
