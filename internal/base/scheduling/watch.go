package scheduling

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// waitMode says how a polling loop waits for input.
type waitMode int

const (
	// waitInKernel keeps a Go processor, which is added for the purpose.
	waitInKernel waitMode = iota
	// waitInRuntime parks the goroutine, and has no timeout.
	waitInRuntime
)

// NewPollingLoop returns a loop that can watch file descriptors, if the system has epoll, and
// otherwise the result of NewLoop. It raises GOMAXPROCS by one until Close; see GetCoreCount.
func NewPollingLoop() (*Loop, error) { return newPollingLoop(waitInKernel) }

func newPollingLoop(mode waitMode) (*Loop, error) {
	l := NewLoop()
	l.waitMode = mode
	created, err := newPoller(l)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return nil, fmt.Errorf("create event loop: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.poller = created
	l.ensureRunnerLocked()
	return l, nil
}

// CanWatch reports whether l supports Watch. l may be nil.
func (l *Loop) CanWatch() bool { return l != nil && l.poller != nil }

// Watch runs a handler as a task whenever a file descriptor becomes readable or writable. It is
// edge-triggered: a handler that leaves input unread must call Trigger. Runs do not overlap.
type Watch struct {
	loop       *Loop
	descriptor int
	task       func()
	// eventCount counts the events that no completed run has covered. The task is queued or running unless it is 0.
	eventCount atomic.Int64
	isHungUp   atomic.Bool
}

// NewWatch returns a watch that has not started. CanWatch must be true.
func (l *Loop) NewWatch(descriptor int, handler func()) *Watch {
	w := &Watch{loop: l, descriptor: descriptor}
	w.task = func() {
		coveredCount := w.eventCount.Load()
		handler()
		if w.eventCount.Add(-coveredCount) > 0 {
			l.Post(w.task)
		}
	}
	return w
}

// Start begins to deliver events, including one for input that has already arrived.
func (w *Watch) Start() error { return w.loop.poller.add(w) }

// Stop must precede closing the descriptor. The handler can still run for an earlier event.
func (w *Watch) Stop() { w.loop.poller.remove(w) }

// Trigger runs the handler as an event would.
func (w *Watch) Trigger() {
	if w.recordEvent() {
		w.loop.Post(w.task)
	}
}

// IsHungUp reports whether the peer has closed the connection. No event follows the one that reported it.
func (w *Watch) IsHungUp() bool { return w.isHungUp.Load() }

// recordEvent reports whether the caller must queue the task.
func (w *Watch) recordEvent() bool { return w.eventCount.Add(1) == 1 }
