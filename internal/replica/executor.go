package replica

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// executor serializes the events of a replica, runs its tasks and goroutines, and contains their failures.
type executor struct {
	logger *slog.Logger
	loop   *scheduling.Loop
	// afterEvent does the work that an event has made possible, and afterFailure fails
	// the pending calls. Both run under mu.
	afterEvent, afterFailure func()

	// ctx ends when the replica stops or fails. It is canceled only under mu.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	// mu guards the state of all parts. Its holder performs no I/O and runs no callback.
	mu sync.Mutex
	// callbacks run when mu is released.
	callbacks []func()
}

func (e *executor) isRunning() bool { return e.ctx.Err() == nil }

// getStopCause returns nil while the replica runs.
func (e *executor) getStopCause() error { return context.Cause(e.ctx) }

// runEvent runs event under the mutex and processes its consequences. After
// releasing the mutex it runs callbacks. It returns false,
// and skips event, if the replica has stopped.
//
// Processing an event on the goroutine that has it saves a goroutine wake-up
// for every message and proposal, which costs more than the processing.
func (e *executor) runEvent(event func()) (running bool) {
	defer e.containPanic()
	e.mu.Lock()
	defer e.unlockAndDispatch()
	if !e.isRunning() {
		return false
	}
	running = true
	event()
	e.afterEvent()
	return running
}

// readState runs read, which must change nothing, under the mutex. It does so also after the replica has stopped.
func (e *executor) readState(read func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	read()
}

// queueCallbackLocked makes callback run once the mutex is released.
func (e *executor) queueCallbackLocked(callback func()) { e.callbacks = append(e.callbacks, callback) }

func (e *executor) unlockAndDispatch() {
	callbacks := e.callbacks
	e.callbacks = nil
	e.mu.Unlock()

	for _, callback := range callbacks {
		e.runCallback(callback)
	}
}

func (e *executor) runCallback(callback func()) {
	defer e.containPanic()
	callback()
}

// startWorker runs work on a goroutine that Stop waits for. An error or panic
// stops the replica. After Start has returned, call it only inside an event.
func (e *executor) startWorker(work func() error) {
	e.workers.Add(1)
	go e.runWork(work)
}

// postTask is startWorker for work that runs on the loop.
func (e *executor) postTask(work func() error) {
	e.workers.Add(1)
	e.loop.Post(func() { e.runWork(work) })
}

// runWork runs work that has been added to workers.
func (e *executor) runWork(work func() error) {
	defer e.workers.Done()
	defer e.containPanic()
	if err := work(); err != nil {
		e.fail(err)
	}
}

// containPanic turns a panic into a failure of the replica. It must be deferred.
func (e *executor) containPanic() {
	if value := recover(); value != nil {
		e.reportPanic(value)
	}
}

func (e *executor) reportPanic(value any) {
	e.logger.Error("replica panicked", "panic", value, "stack", string(debug.Stack()))
	e.fail(fmt.Errorf("%w: %v", ErrPanic, value))
}

func (e *executor) fail(cause error) {
	e.mu.Lock()
	defer e.unlockAndDispatch()
	e.failLocked(cause)
}

// failLocked stops the replica with cause, unless it has stopped already.
func (e *executor) failLocked(cause error) {
	if e.isRunning() {
		e.cancel(cause)
		e.afterFailure()
	}
}
