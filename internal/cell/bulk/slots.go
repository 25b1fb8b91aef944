package bulk

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// slotPool limits the concurrent tasks of a node. Tasks beyond the first of their account share
// extraSlots too, so the remaining slots go to as many accounts. It serves waiters in order.
type slotPool struct {
	slots, extraSlots *semaphore.Weighted

	mutex sync.Mutex
	// hasFirstTask has the accounts with a task, running or waiting, that needs no extra slot.
	hasFirstTask map[string]bool
}

func newSlotPool(slotCount, extraSlotCount int) *slotPool {
	return &slotPool{
		slots:        semaphore.NewWeighted(int64(slotCount)),
		extraSlots:   semaphore.NewWeighted(int64(extraSlotCount)),
		hasFirstTask: make(map[string]bool),
	}
}

// acquireSlot fails only if ctx ends.
func (p *slotPool) acquireSlot(ctx context.Context, account string) (release func(), err error) {
	releaseShare := func() { p.endFirstTask(account) }
	if isFirst := p.beginFirstTask(account); !isFirst {
		if err := p.extraSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		releaseShare = func() { p.extraSlots.Release(1) }
	}
	if err := p.slots.Acquire(ctx, 1); err != nil {
		releaseShare()
		return nil, err
	}
	return func() {
		p.slots.Release(1)
		releaseShare()
	}, nil
}

func (p *slotPool) beginFirstTask(account string) (isFirst bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isFirst = !p.hasFirstTask[account]
	p.hasFirstTask[account] = true
	return isFirst
}

func (p *slotPool) endFirstTask(account string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.hasFirstTask, account)
}
