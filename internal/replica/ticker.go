package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// Ticker ticks all replicas of a node in one task of its loop. An idle node therefore wakes once
// per tickInterval, and its heartbeats share frames, however many replicas it has.
type Ticker struct {
	// BeforeTick, unless it is nil, precedes each tick and may block. Set it before the first replica starts.
	BeforeTick func()

	// origin is the start of a heartbeat period. The wall clock sets it once; intervals are monotonic.
	origin time.Time

	mutex sync.Mutex
	timer *scheduling.Timer
	// isRunning is true from setting timer until a tick finds no running replica.
	isRunning  bool
	replicas   []*Replica
	lastPeriod time.Duration
}

// NewTicker returns a ticker that runs only while it has running replicas.
func NewTicker(loop *scheduling.Loop) *Ticker {
	now := time.Now()
	t := &Ticker{origin: now.Add(-(time.Duration(now.UnixNano()) % (heartbeatTicks * tickInterval)).Abs())}
	t.timer = loop.NewTimer(func() {
		if t.BeforeTick != nil {
			loop.PrepareToBlock()
			t.BeforeTick()
		}
		t.tickReplicas()
	})
	return t
}

// addReplica ticks r until it stops.
func (t *Ticker) addReplica(r *Replica) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replicas = append(t.replicas, r)
	if !t.isRunning {
		t.scheduleTickLocked()
	}
}

func (t *Ticker) scheduleTickLocked() {
	t.isRunning = len(t.replicas) > 0
	if t.isRunning {
		t.timer.Reset(tickInterval - time.Since(t.origin)%tickInterval)
	}
}

func (t *Ticker) tickReplicas() {
	t.mutex.Lock()
	t.replicas = slices.DeleteFunc(t.replicas, func(r *Replica) bool { return r.Err() != nil })
	replicas, period := slices.Clone(t.replicas), time.Since(t.origin).Truncate(heartbeatTicks*tickInterval)
	heartbeatDue := period != t.lastPeriod
	t.lastPeriod = period
	t.scheduleTickLocked()
	t.mutex.Unlock()

	for _, r := range replicas {
		r.executor.runEvent(func() { r.tickLocked(heartbeatDue) })
	}
}
