package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// tickInterval is the resolution of call timeouts, backoff and failure detection.
// A call that succeeds at its first attempt never waits for a tick.
const tickInterval = 10 * time.Millisecond

// intervalPerStalledSession limits a client to 500 probe rounds per second in a long outage.
const intervalPerStalledSession = 2 * time.Millisecond

// monitor drives the time-based work of all sessions from one timer, so that a
// call needs none. It sleeps while no tick is scheduled, and visits only the sessions that are due.
type monitor struct {
	wakeSignal chan struct{}
	// stalledCount is the number of sessions with isStalled.
	stalledCount atomic.Int64

	mutex sync.Mutex
	// slots holds the scheduled ticks by their time divided by tickInterval. None precedes firstSlot.
	slots     map[int64][]scheduledTick
	firstSlot int64
}

type scheduledTick struct {
	session *session
	time    time.Duration
}

func newMonitor() *monitor {
	return &monitor{wakeSignal: make(chan struct{}, 1), slots: make(map[int64][]scheduledTick)}
}

// scheduleTick makes the monitor call s.tick once, within tickInterval after tickTime.
func (m *monitor) scheduleTick(s *session, tickTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slot := int64(tickTime / tickInterval)
	if len(m.slots) == 0 {
		m.firstSlot = slot
		sendSignal(m.wakeSignal)
	}
	m.slots[slot], m.firstSlot = append(m.slots[slot], scheduledTick{s, tickTime}), min(m.firstSlot, slot)
}

// takeDueTicks removes the ticks of the slots that have ended at now, and appends them to due.
func (m *monitor) takeDueTicks(due []scheduledTick, now time.Duration) (_ []scheduledTick, hasMore bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for ; m.firstSlot < int64(now/tickInterval) && len(m.slots) > 0; m.firstSlot++ {
		due = append(due, m.slots[m.firstSlot]...)
		delete(m.slots, m.firstSlot)
	}
	return due, len(m.slots) > 0
}

func (m *monitor) run(ctx context.Context, readClock func() time.Duration) {
	var due []scheduledTick
	for hasMore := false; ; {
		if !hasMore {
			select {
			case <-ctx.Done():
			case <-m.wakeSignal:
			}
		}
		if !concurrent.Sleep(ctx, tickInterval-readClock()%tickInterval) {
			return
		}
		due, hasMore = m.takeDueTicks(due[:0], readClock())
		for _, tick := range due {
			tick.session.tick(tick.time)
		}
	}
}

// countStalled records a change of the isStalled of a session.
func (m *monitor) countStalled(isStalled bool) {
	if isStalled {
		m.stalledCount.Add(1)
	} else {
		m.stalledCount.Add(-1)
	}
}

// getMinInterval returns the least time between two probe rounds, or two checks of a call, in a session that
// has waited for waitDuration. However many other cells are down, it at most doubles that wait.
func (m *monitor) getMinInterval(waitDuration time.Duration) time.Duration {
	return min(waitDuration, time.Duration(m.stalledCount.Load())*intervalPerStalledSession)
}

// sendSignal leaves a value in a channel of capacity 1.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
