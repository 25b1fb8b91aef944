package move

import (
	"maps"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// coresPerCopy are the two goroutines that scan and encode.
	coresPerCopy = 2
	// maxSlotDuration keeps a slow destination from delaying the other moves for long.
	maxSlotDuration = 20 * time.Second

	slotWaitReason = "another move from the source's busy node is copying"
)

// reliefMoves are the outgoing moves that take calls off a busy cell, as the control cell repeats in each round.
// It is safe for concurrent use.
//
// Such a move starts only with a slot, of which the node has as many as it has cores for. More copies would all
// end last, and each started move adds a journal to every write.
type reliefMoves struct {
	slotCount int

	mutex sync.Mutex
	ids   map[string]bool
	// slotTimes has the time at which each move acquired its slot.
	slotTimes map[string]time.Time
}

func newReliefMoves() *reliefMoves {
	slotCount := max(1, scheduling.GetCoreCount()/coresPerCopy)
	return &reliefMoves{slotCount: slotCount, ids: map[string]bool{}, slotTimes: map[string]time.Time{}}
}

func (r *reliefMoves) setMember(id string, isMember bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ids[id] = true; !isMember {
		delete(r.ids, id)
		delete(r.slotTimes, id)
	}
}

func (r *reliefMoves) hasMember(id string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.ids[id]
}

// tryAcquireSlot also succeeds if the move has a slot.
func (r *reliefMoves) tryAcquireSlot(id string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.slotTimes, func(holder string, acquireTime time.Time) bool {
		return holder == id || time.Since(acquireTime) >= maxSlotDuration
	})
	if len(r.slotTimes) >= r.slotCount {
		return false
	}
	r.slotTimes[id] = time.Now()
	return true
}

func (r *reliefMoves) releaseSlot(id string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.slotTimes, id)
}
