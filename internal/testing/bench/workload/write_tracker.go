package workload

import "sync"

const trackerSlotCount = 1 << 16

// writeTracker remembers, for recently overwritten keys, the oldest of a
// generator's writes that a later read may still return. It has a fixed size:
// a collision forgets a key, and never reports a correct read as stale.
type writeTracker struct {
	mutex sync.Mutex
	slots [trackerSlotCount]trackerSlot
}

type trackerSlot struct {
	// pendingCount counts writes in flight or with an unknown outcome.
	pendingCount int
	objectHash   uint64
	oldestValid  writeID
}

// beginWrite reports whether the write is ordered after all of the generator's
// earlier writes to id, which is the case if none of them is pending.
func (t *writeTracker) beginWrite(id objectID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := &t.slots[id.hash()%trackerSlotCount]
	slot.pendingCount++
	return slot.pendingCount == 1
}

// acknowledgeWrite completes a write for which beginWrite returned isOrdered.
func (t *writeTracker) acknowledgeWrite(id objectID, write writeID, isOrdered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := &t.slots[id.hash()%trackerSlotCount]
	slot.pendingCount--
	if isOrdered {
		slot.objectHash, slot.oldestValid = id.hash(), write
	}
}

// getOldestValid returns preloadWriteID if any record of id is a valid answer.
func (t *writeTracker) getOldestValid(id objectID) writeID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slot := &t.slots[id.hash()%trackerSlotCount]; slot.objectHash == id.hash() {
		return slot.oldestValid
	}
	return preloadWriteID
}

// isStale reports whether actual was overwritten before oldestValid was acknowledged.
func isStale(actual, oldestValid writeID) bool {
	return actual < oldestValid && (actual == preloadWriteID || actual.writer() == oldestValid.writer())
}

// objectQueue is a bounded FIFO queue whose methods never block.
type objectQueue chan objectID

// push drops id if the queue is full.
func (q objectQueue) push(id objectID) {
	select {
	case q <- id:
	default:
	}
}

// popOrDefault returns defaultID if the queue is empty.
func (q objectQueue) popOrDefault(defaultID objectID) objectID {
	select {
	case id := <-q:
		return id
	default:
		return defaultID
	}
}
