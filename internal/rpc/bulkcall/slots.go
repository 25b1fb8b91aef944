package bulkcall

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// slotTimeout bounds the requests that wait with buffered messages.
const slotTimeout = 5 * time.Second

// SlotPool limits the concurrent tasks of a server. Tasks beyond the first of their account share
// extraSlots too, so the remaining slots go to as many accounts. It serves waiters in order.
type SlotPool struct {
	slots, extraSlots *semaphore.Weighted

	mutex sync.Mutex
	// hasFirstTask has the accounts with a task, running or waiting, that needs no extra slot.
	hasFirstTask map[string]bool
}

// NewSlotPool returns a pool of slotCount slots.
func NewSlotPool(slotCount, extraSlotCount int) *SlotPool {
	return &SlotPool{
		slots:        semaphore.NewWeighted(int64(slotCount)),
		extraSlots:   semaphore.NewWeighted(int64(extraSlotCount)),
		hasFirstTask: make(map[string]bool),
	}
}

// AcquireSlot fails with OVERLOADED after slotTimeout.
func (p *SlotPool) AcquireSlot(ctx context.Context, account string) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	if release, err = p.acquireSlot(ctx, account); err != nil {
		return nil, cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
			"other imports or exports have occupied the server for %v", slotTimeout)
	}
	return release, nil
}

// acquireSlot fails only if ctx ends.
func (p *SlotPool) acquireSlot(ctx context.Context, account string) (release func(), err error) {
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

func (p *SlotPool) beginFirstTask(account string) (isFirst bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isFirst = !p.hasFirstTask[account]
	p.hasFirstTask[account] = true
	return isFirst
}

func (p *SlotPool) endFirstTask(account string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.hasFirstTask, account)
}
