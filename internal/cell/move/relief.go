package move

import (
	"context"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// coresPerCopy are the two goroutines that scan and encode.
	coresPerCopy = 2
	// maxSlotWait keeps a slow destination from delaying the other moves for long.
	maxSlotWait = 20 * time.Second
)

// reliefMoves are the outgoing moves that take calls off a busy cell, as the control cell repeats in each round.
// It is safe for concurrent use.
type reliefMoves struct {
	// copySlots admits as many copies as the node has cores for. More would only all end last.
	copySlots chan struct{}

	mutex sync.Mutex
	ids   map[string]bool
}

func newReliefMoves() *reliefMoves {
	slotCount := max(1, scheduling.GetCoreCount()/coresPerCopy)
	return &reliefMoves{copySlots: make(chan struct{}, slotCount), ids: map[string]bool{}}
}

func (r *reliefMoves) setMember(id string, isMember bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ids[id] = true; !isMember {
		delete(r.ids, id)
	}
}

func (r *reliefMoves) hasMember(id string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.ids[id]
}

func (r *reliefMoves) acquireCopySlot(ctx context.Context) (release func()) {
	select {
	case r.copySlots <- struct{}{}:
		return func() { <-r.copySlots }
	case <-time.After(maxSlotWait):
	case <-ctx.Done():
	}
	return func() {}
}
