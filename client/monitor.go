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

// monitor drives the time-based work of all sessions from one timer, so that a
// call needs none. It sleeps while no call is incomplete.
type monitor struct {
	wakeSignal chan struct{}
	// activeCount is the number of sessions with incomplete calls at the latest tick.
	activeCount atomic.Int64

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
		active = slices.DeleteFunc(active, func(s *session) bool { return s.dueTime.Load() <= now && !s.tick() })
		m.activeCount.Store(int64(len(active)))
	}
}

// sendSignal leaves a value in a channel of capacity 1.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
