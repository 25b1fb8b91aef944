package storage

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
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
	// waitingBacklogPercent is the highest backlogPercent among requests.
	waitingBacklogPercent atomic.Int64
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
		index := slices.IndexFunc(p.requests, func(r compactionRequest) bool {
			return p.withholdCount == 0 || r.scheduler.hasBacklog()
		})
		if index < 0 {
			break
		}
		p.requests[index].scheduler.grants <- p.newGrant()
		p.requests = slices.Delete(p.requests, index, index+1)
	}
	var percent int64
	for _, request := range p.requests {
		percent = max(percent, request.scheduler.backlogPercent.Load())
	}
	p.waitingBacklogPercent.Store(percent)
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

// compactedStore is the part of a pebble.DB that its scheduler calls.
type compactedStore interface {
	pebble.DBForCompaction
	Metrics() *pebble.Metrics
}

// storeScheduler is the pebble.CompactionScheduler of one store. It has its own
// goroutine, because the store answers only between writes of its manifest. It grants
// nothing until start, because pebble.Open waits for the compactions that it begins.
type storeScheduler struct {
	pool   *compactionPool
	store  compactedStore
	health *health
	// sublevelCount is that of the store's levelPlan.
	sublevelCount atomic.Int64
	// backlogPercent is 0 while compactions keep up, and 100 or more with a backlog.
	backlogPercent atomic.Int64
	// grants is empty while the pool has a request of the store, so a send never blocks.
	grants        chan *compactionGrant
	wake, closing chan struct{}
	running       sync.WaitGroup
}

func newStoreScheduler(pool *compactionPool, health *health) *storeScheduler {
	s := &storeScheduler{
		pool:    pool,
		health:  health,
		grants:  make(chan *compactionGrant, 1),
		wake:    make(chan struct{}, 1),
		closing: make(chan struct{}),
	}
	s.sublevelCount.Store(compactedSublevelCount)
	return s
}

func (*storeScheduler) Register(int, pebble.DBForCompaction) {}

func (s *storeScheduler) start(store compactedStore) {
	s.store = store
	s.running.Go(s.run)
}

func (s *storeScheduler) run() {
	for {
		s.backlogPercent.Store(computeBacklogPercent(s.store.Metrics(), s.sublevelCount.Load()))
		s.requestSlot()
		select {
		case <-s.closing:
			return
		case <-s.wake:
		case grant := <-s.grants:
			isStarted := s.startCompaction(grant)
			if !isStarted {
				grant.Done()
			}
		}
	}
}

// requestSlot, like startCompaction, runs Pebble's compaction picker.
func (s *storeScheduler) requestSlot() {
	if s.health.getFailure() != nil {
		return // A failed store changes no file.
	}
	defer s.health.containPanic(new(error))
	if isWaiting, waiting := s.store.GetWaitingCompaction(); isWaiting {
		s.pool.submitRequest(compactionRequest{s, waiting})
	}
}

func (s *storeScheduler) startCompaction(grant *compactionGrant) (isStarted bool) {
	defer s.health.containPanic(new(error))
	return s.store.Schedule(grant)
}

func (s *storeScheduler) Unregister() {
	close(s.closing)
	s.running.Wait()
	s.pool.update(func() { s.pool.removeRequestLocked(s) })
	if len(s.grants) > 0 {
		(<-s.grants).Done()
	}
}

// computeBacklogPercent does not use the concurrency that Pebble asks for, because
// a waiting manual compaction raises that too.
func computeBacklogPercent(metrics *pebble.Metrics, sublevelCount int64) int64 {
	depthPercent := 100 * (int64(metrics.Levels[0].Sublevels) - sublevelCount) / sublevelCount
	debtPercent := 100 * (int64(metrics.Compact.EstimatedDebt) - normalDebtSize) / (backlogDebtSize - normalDebtSize)
	return max(depthPercent, debtPercent, 0)
}

func (s *storeScheduler) hasBacklog() bool { return s.backlogPercent.Load() >= 100 }

// getInheritedUrgency is the urgency of the store's running compactions. It
// includes that of the stores which wait for their slots.
func (s *storeScheduler) getInheritedUrgency() float64 {
	return float64(max(s.backlogPercent.Load(), s.pool.waitingBacklogPercent.Load())) / 100
}

// TrySchedule leaves every grant to the scheduler's goroutine.
func (s *storeScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.signalChange()
	return false, nil
}

func (s *storeScheduler) UpdateGetAllowedWithoutPermission() { s.signalChange() }

func (s *storeScheduler) signalChange() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}
