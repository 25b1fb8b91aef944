// Package memtable holds the writes that a store has applied and not yet flushed.
//
// A write appends to an arena and updates a hash table, where a skip list would miss the
// CPU's caches at each of its levels. Keys are sorted only when a scan or the flush needs
// their order, and an overwritten key is sorted and flushed once.
//
// One goroutine at a time writes to a Table. Any number may read its snapshots meanwhile.
package memtable

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
	"unsafe"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
)

const (
	// A slot is 32 bits of a key's hash above the address of its key record, or 0.
	slotSize    = 8
	slotsPerKey = 2
	// A Table has slots for one key per bytesPerKey bytes of its size.
	bytesPerKey = 160
)

// Demand is the size of some batches, and the number of their operations.
type Demand struct{ Size, OperationCount int }

func (d Demand) getArenaSize() int { return d.Size + d.OperationCount*maxWriteOverhead }

// Table is a memtable of fixed capacity outside the Go heap.
type Table struct {
	arena arena
	slots []atomic.Uint64
	seed  maphash.Seed
	order keyOrder

	referenceCount atomic.Int32

	// Only the writer uses these.
	keyCount int
	// flushedSize estimates the size of a batch that has each key once.
	flushedSize int
	deletions   deletionList
	memory      *mapping
}

// New returns a Table of size bytes, or more if first needs them. They become resident, and are
// passed to reserve, as they are used. The caller must call Release.
func New(size int, first Demand, reserve ReserveFunc) *Table {
	slotCount := slotsPerKey * max(size/bytesPerKey, first.OperationCount, 1)
	indexSize := slotCount * slotSize
	memory := newMapping(indexSize, max(size-indexSize, first.getArenaSize())+wordSize, reserve)
	t := &Table{
		arena:  newArena(memory.arena),
		slots:  unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&memory.index[0])), slotCount),
		seed:   maphash.MakeSeed(),
		memory: memory,
	}
	t.referenceCount.Store(1)
	return t
}

// Acquire adds a reference to one that the caller holds, and returns t, which may be nil.
func (t *Table) Acquire() *Table {
	if t != nil {
		t.referenceCount.Add(1)
	}
	return t
}

// Release drops a reference, unless t is nil. The last one frees the memory of all snapshots.
func (t *Table) Release() {
	if t != nil && t.referenceCount.Add(-1) == 0 {
		t.memory.release()
	}
}

// HasSpace reports whether Write may be called for the batches of demand.
func (t *Table) HasSpace(demand Demand) bool {
	return demand.getArenaSize() <= t.arena.getFreeSize() &&
		(t.keyCount+demand.OperationCount)*slotsPerKey <= len(t.slots)
}

// EstimateFlushedSize returns about the bytes that Snapshot.Export writes.
func (t *Table) EstimateFlushedSize() int { return t.flushedSize }

// Snapshot returns the writes so far. Only the writer may call it. A nil Table has none.
func (t *Table) Snapshot() Snapshot {
	if t == nil {
		return Snapshot{}
	}
	t.memory.recordUsage(t.keyCount, t.arena.getUsedSize())
	return Snapshot{table: t, end: t.arena.end, deletions: t.deletions.share()}
}

// hashedWrite is a set or the deletion of one key.
type hashedWrite struct {
	key, value []byte
	hash       uint64
	isDeletion bool
}

// Write adds a valid batch, without its tables.
func (t *Table) Write(batch kv.Batch) {
	group := make([]hashedWrite, 0, prefetch.GroupSize)
	for operation := range batch.AllValid() {
		switch operation.Kind {
		case kv.OperationSet, kv.OperationDelete:
			hash := maphash.Bytes(t.seed, operation.Key)
			group = append(group, hashedWrite{operation.Key, operation.Value, hash, operation.Kind != kv.OperationSet})
			if len(group) == prefetch.GroupSize {
				group = t.writeGroup(group)
			}
		case kv.OperationDeleteRange:
			group = t.writeGroup(group)
			bounds := kv.Range{Start: t.arena.copyBytes(operation.Key), End: t.arena.copyBytes(operation.End)}
			t.deletions.add(deletion{bounds, t.arena.end})
		}
	}
	t.writeGroup(group)
}

// writeGroup returns group without its elements.
func (t *Table) writeGroup(group []hashedWrite) []hashedWrite {
	t.prefetchKeys(group)
	added := make([]address, 0, prefetch.GroupSize)
	for i := range group {
		if record, isNew := t.writeKey(&group[i]); isNew {
			added = append(added, record)
		}
	}
	t.order.addRecords(&t.arena, added)
	return group[:0]
}

// prefetchKeys overlaps the cache misses that the atomic stores of writeKey would order.
func (t *Table) prefetchKeys(group []hashedWrite) {
	var queue prefetch.Queue
	for i := range group {
		prefetch.AddValue(&queue, &t.slots[t.locateSlot(group[i].hash)])
	}
	queue.Flush()
	for i := range group {
		if content := t.slots[t.locateSlot(group[i].hash)].Load(); uint32(content>>32) == uint32(group[i].hash) {
			queue.AddBytes(t.arena.getRecordStart(address(content), keyLineCount))
		}
	}
	queue.Flush()
}

func (t *Table) writeKey(write *hashedWrite) (_ address, isNew bool) {
	record, slot := t.findKey(write.key, write.hash)
	if record != 0 {
		t.arena.appendVersion(record, write.value, write.isDeletion)
		return record, false
	}
	record = t.arena.appendKey(write.key)
	t.arena.appendVersion(record, write.value, write.isDeletion)
	slot.Store(write.hash<<32 | uint64(record))
	t.keyCount++
	t.flushedSize += len(write.key) + len(write.value) + wordSize
	return record, true
}

func (t *Table) locateSlot(hash uint64) int { return int(hash >> 32 * uint64(len(t.slots)) >> 32) }

// findKey returns the record of key and its slot, or 0 and the slot that it would get.
func (t *Table) findKey(key []byte, hash uint64) (address, *atomic.Uint64) {
	for index := t.locateSlot(hash); ; index++ {
		if index == len(t.slots) {
			index = 0
		}
		content := t.slots[index].Load()
		record := address(content)
		if content == 0 || uint32(content>>32) == uint32(hash) && bytes.Equal(t.arena.getKey(record), key) {
			return record, &t.slots[index]
		}
	}
}
