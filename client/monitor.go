package client

import (
	"context"
	"slices"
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
// call needs none. It sleeps while no call is incomplete.
type monitor struct {
	wakeSignal chan struct{}
	// stalledCount is the number of sessions with isStalled at the latest tick.
	stalledCount atomic.Int64

	mutex sync.Mutex
	added []*session
}

func newMonitor() *monitor {
	return &monitor{wakeSignal: make(chan struct{}, 1)}
}

// add makes the monitor call s.tick, whenever s.dueTime has passed, until that returns false.
func (m *monitor) add(s *session) {
	m.mutex.Lock()
	m.added = append(m.added, s)
	m.mutex.Unlock()
	sendSignal(m.wakeSignal)
}

func (m *monitor) run(ctx context.Context, readClock func() time.Duration) {
	var active []*session
	for {
		if len(active) == 0 {
			select {
			case <-ctx.Done():
			case <-m.wakeSignal:
			}
		}
		if !concurrent.Sleep(ctx, tickInterval) {
			return
		}
		m.mutex.Lock()
		active, m.added = append(active, m.added...), m.added[:0]
		m.mutex.Unlock()
		now := int64(readClock())
		stalledCount := int64(0)
		active = slices.DeleteFunc(active, func(s *session) bool {
			isIdle := s.dueTime.Load() <= now && !s.tick()
			if s.isStalled {
				stalledCount++
			}
			return isIdle
		})
		m.stalledCount.Store(stalledCount)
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
