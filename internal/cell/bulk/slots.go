package bulk

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// slotPool limits the concurrent tasks of a node, and those of each account. It serves waiters in order.
type slotPool struct {
	slots           *semaphore.Weighted
	slotsPerAccount int

	mutex    sync.Mutex
	accounts map[string]*accountSlots
}

type accountSlots struct {
	slots *semaphore.Weighted
	// taskCount includes the tasks that wait.
	taskCount int
}

func newSlotPool(slotCount, slotsPerAccount int) *slotPool {
	return &slotPool{
		slots:           semaphore.NewWeighted(int64(slotCount)),
		slotsPerAccount: slotsPerAccount,
		accounts:        make(map[string]*accountSlots),
	}
}

// acquireSlot fails only if ctx ends.
func (p *slotPool) acquireSlot(ctx context.Context, account string) (release func(), err error) {
	own := p.countTasks(account, 1)
	if err = own.Acquire(ctx, 1); err == nil {
		if err = p.slots.Acquire(ctx, 1); err == nil {
			return func() {
				p.slots.Release(1)
				own.Release(1)
				p.countTasks(account, -1)
			}, nil
		}
		own.Release(1)
	}
	p.countTasks(account, -1)
	return nil, err
}

// countTasks returns the slots of account, which exist for as long as it has tasks.
func (p *slotPool) countTasks(account string, change int) *semaphore.Weighted {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	own := p.accounts[account]
	if own == nil {
		own = &accountSlots{slots: semaphore.NewWeighted(int64(p.slotsPerAccount))}
		p.accounts[account] = own
	}
	if own.taskCount += change; own.taskCount == 0 {
		delete(p.accounts, account)
	}
	return own.slots
}
