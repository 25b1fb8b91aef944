package storage

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// compactionPool limits the concurrent compactions of all stores of a node.
//
// Lock order: storesMutex, then a Pebble database's mutex, then slotsMutex.
type compactionPool struct {
	wake, closed chan struct{}

	storesMutex sync.Mutex
	stores      []pebble.DBForCompaction

	slotsMutex                   sync.Mutex
	freeSlotCount, withholdCount int
}

func newCompactionPool(slotCount int) *compactionPool {
	p := &compactionPool{wake: make(chan struct{}, 1), closed: make(chan struct{}), freeSlotCount: slotCount}
	go p.run()
	return p
}

func (p *compactionPool) close() { close(p.closed) }

func (p *compactionPool) run() {
	for {
		select {
		case <-p.closed:
			return
		case <-p.wake:
			for p.grantMostUrgent() {
			}
		}
	}
}

// grantMostUrgent reports whether it has started a compaction.
func (p *compactionPool) grantMostUrgent() bool {
	if !p.acquireSlot() {
		return false
	}
	p.storesMutex.Lock()
	defer p.storesMutex.Unlock()
	for store := p.findMostUrgentLocked(); store != nil; store = p.findMostUrgentLocked() {
		if store.Schedule(compactionGrant{p}) {
			return true
		}
	}
	p.slotsMutex.Lock()
	defer p.slotsMutex.Unlock()
	p.freeSlotCount++
	return false
}

func (p *compactionPool) findMostUrgentLocked() pebble.DBForCompaction {
	var chosen pebble.DBForCompaction
	var urgency pebble.WaitingCompaction
	for _, store := range p.stores {
		isWaiting, candidate := store.GetWaitingCompaction()
		if isWaiting && (candidate.Priority > urgency.Priority || (candidate.Priority == urgency.Priority && candidate.Score >= urgency.Score)) {
			chosen, urgency = store, candidate
		}
	}
	return chosen
}

func (p *compactionPool) acquireSlot() bool {
	p.slotsMutex.Lock()
	defer p.slotsMutex.Unlock()
	if p.withholdCount > 0 || p.freeSlotCount == 0 {
		return false
	}
	p.freeSlotCount--
	return true
}

func (p *compactionPool) withhold() (release func()) {
	p.update(func() { p.withholdCount++ })
	return sync.OnceFunc(func() { p.update(func() { p.withholdCount-- }) })
}

func (p *compactionPool) update(change func()) {
	p.slotsMutex.Lock()
	change()
	p.slotsMutex.Unlock()
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// storeScheduler is the pebble.CompactionScheduler of one store. It grants nothing
// until start, because pebble.Open waits for the compactions that it begins.
type storeScheduler struct {
	pool  *compactionPool
	store pebble.DBForCompaction
}

func (s *storeScheduler) Register(_ int, store pebble.DBForCompaction) { s.store = store }

func (s *storeScheduler) start() {
	s.pool.storesMutex.Lock()
	defer s.pool.storesMutex.Unlock()
	s.pool.stores = append(s.pool.stores, s.store)
	s.pool.update(func() {})
}

func (s *storeScheduler) Unregister() {
	s.pool.storesMutex.Lock()
	defer s.pool.storesMutex.Unlock()
	s.pool.stores = slices.DeleteFunc(s.pool.stores, func(store pebble.DBForCompaction) bool { return store == s.store })
}

// hasBacklog uses the concurrency that Pebble asks for, which it raises with the
// depth of L0 and the compaction debt. It takes no lock.
func (s *storeScheduler) hasBacklog() bool { return s.store.GetAllowedWithoutPermission() > 1 }

// TrySchedule leaves every grant to the pool's goroutine.
func (s *storeScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.pool.update(func() {})
	return false, nil
}

func (s *storeScheduler) UpdateGetAllowedWithoutPermission() { s.pool.update(func() {}) }

type compactionGrant struct{ pool *compactionPool }

func (compactionGrant) Started()                                          {}
func (compactionGrant) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (compactionGrant) CumulativeStats(pebble.CompactionGrantHandleStats) {}
func (g compactionGrant) Done()                                           { g.pool.update(func() { g.pool.freeSlotCount++ }) }
