package replicahost

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// replaySlotTimeout keeps a stalled replay from blocking the following ones.
const replaySlotTimeout = 10 * time.Second

// replaySlots limits how many replicas read or replay their logs at a time. The lowest waiting cell goes first.
// The syncs of opening a replica take no slot, so that a slow disk performs those of all replicas concurrently.
type replaySlots struct {
	mutex     sync.Mutex
	freeCount int
	// waiters is sorted by cell. It is empty while freeCount is positive.
	waiters []replayWaiter
}

type replayWaiter struct {
	cell    routing.CellID
	granted chan struct{}
}

// runInSlot runs work unless ctx ends first.
func (s *replaySlots) runInSlot(ctx context.Context, cell routing.CellID, work func() error) error {
	granted := s.requestSlot(cell)
	if err := concurrent.WaitForClose(ctx, granted); err != nil {
		s.cancelRequest(granted)
		return err
	}
	release := sync.OnceFunc(s.releaseSlot)
	defer release()
	defer time.AfterFunc(replaySlotTimeout, release).Stop()
	return work()
}

func (s *replaySlots) requestSlot(cell routing.CellID) (granted chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	granted = make(chan struct{})
	if s.freeCount > 0 {
		s.freeCount--
		close(granted)
		return granted
	}
	index, _ := slices.BinarySearchFunc(s.waiters, cell, func(waiter replayWaiter, cell routing.CellID) int {
		return cmp.Compare(waiter.cell, cell)
	})
	s.waiters = slices.Insert(s.waiters, index, replayWaiter{cell, granted})
	return granted
}

// cancelRequest releases the slot if it has been granted meanwhile.
func (s *replaySlots) cancelRequest(granted chan struct{}) {
	s.mutex.Lock()
	index := slices.IndexFunc(s.waiters, func(waiter replayWaiter) bool { return waiter.granted == granted })
	if index >= 0 {
		s.waiters = slices.Delete(s.waiters, index, index+1)
	}
	s.mutex.Unlock()
	if index < 0 {
		s.releaseSlot()
	}
}

func (s *replaySlots) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) == 0 {
		s.freeCount++
		return
	}
	close(s.waiters[0].granted)
	s.waiters = s.waiters[1:]
}
