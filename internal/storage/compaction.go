package storage

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// compactionStallTimeout is the time without progress after which a compaction
// no longer occupies its slot, so that a stalled store does not block the others.
const compactionStallTimeout = 10 * time.Second

// compactionPool limits the concurrent compactions of all stores of a node. It
// never waits for a store, and Pebble may call it with any mutex held.
type compactionPool struct {
	mutex                        sync.Mutex
	freeSlotCount, withholdCount int
	// requests has at most one element per store.
	requests []compactionRequest
}

type compactionRequest struct {
	scheduler *storeScheduler
	pebble.WaitingCompaction
}

func compareUrgency(a, b compactionRequest) int {
	return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(b.Score, a.Score))
}

// update makes change under the mutex, and then grants the free slots.
func (p *compactionPool) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	slices.SortStableFunc(p.requests, compareUrgency)
	for ; p.freeSlotCount > 0; p.freeSlotCount-- {
		index := slices.IndexFunc(p.requests, func(r compactionRequest) bool { return p.withholdCount == 0 || r.scheduler.hasBacklog() })
		if index < 0 {
			return
		}
		p.requests[index].scheduler.grants <- p.newGrant()
		p.requests = slices.Delete(p.requests, index, index+1)
	}
}

// submitRequest replaces any earlier request of the store.
func (p *compactionPool) submitRequest(request compactionRequest) {
	p.update(func() {
		p.removeRequestLocked(request.scheduler)
		if len(request.scheduler.grants) == 0 {
			p.requests = append(p.requests, request)
		}
	})
}

func (p *compactionPool) removeRequestLocked(scheduler *storeScheduler) {
	p.requests = slices.DeleteFunc(p.requests, func(r compactionRequest) bool { return r.scheduler == scheduler })
}

func (p *compactionPool) withhold() (release func()) {
	p.update(func() { p.withholdCount++ })
	return sync.OnceFunc(func() { p.update(func() { p.withholdCount-- }) })
}

// compactionGrant is a slot of the pool.
type compactionGrant struct {
	releaseSlot func()
	stallTimer  *time.Timer
}

func (p *compactionPool) newGrant() *compactionGrant {
	releaseSlot := sync.OnceFunc(func() { p.update(func() { p.freeSlotCount++ }) })
	return &compactionGrant{releaseSlot, time.AfterFunc(compactionStallTimeout, releaseSlot)}
}

func (*compactionGrant) Started()                                  {}
func (*compactionGrant) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats is called as the compaction writes.
func (g *compactionGrant) CumulativeStats(pebble.CompactionGrantHandleStats) {
	g.stallTimer.Reset(compactionStallTimeout)
}

func (g *compactionGrant) Done() {
	g.stallTimer.Stop()
	g.releaseSlot()
}

// storeScheduler is the pebble.CompactionScheduler of one store. It has its own
// goroutine, because the store answers only between writes of its manifest. It grants
// nothing until start, because pebble.Open waits for the compactions that it begins.
type storeScheduler struct {
	pool  *compactionPool
	store pebble.DBForCompaction
	// grants is empty while the pool has a request of the store, so a send never blocks.
	grants        chan *compactionGrant
	wake, closing chan struct{}
	running       sync.WaitGroup
}

func newStoreScheduler(pool *compactionPool) *storeScheduler {
	return &storeScheduler{pool: pool, grants: make(chan *compactionGrant, 1), wake: make(chan struct{}, 1), closing: make(chan struct{})}
}

func (s *storeScheduler) Register(_ int, store pebble.DBForCompaction) { s.store = store }

func (s *storeScheduler) start() { s.running.Go(s.run) }

func (s *storeScheduler) run() {
	for {
		if isWaiting, waiting := s.store.GetWaitingCompaction(); isWaiting {
			s.pool.submitRequest(compactionRequest{s, waiting})
		}
		select {
		case <-s.closing:
			return
		case <-s.wake:
		case grant := <-s.grants:
			if !s.store.Schedule(grant) {
				grant.Done()
			}
		}
	}
}

func (s *storeScheduler) Unregister() {
	close(s.closing)
	s.running.Wait()
	s.pool.update(func() { s.pool.removeRequestLocked(s) })
	if len(s.grants) > 0 {
		(<-s.grants).Done()
	}
}

// hasBacklog uses the concurrency that Pebble asks for, which it raises with the
// depth of L0 and the compaction debt. It takes no lock.
func (s *storeScheduler) hasBacklog() bool { return s.store.GetAllowedWithoutPermission() > 1 }

// TrySchedule leaves every grant to the scheduler's goroutine.
func (s *storeScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.UpdateGetAllowedWithoutPermission()
	return false, nil
}

func (s *storeScheduler) UpdateGetAllowedWithoutPermission() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}
