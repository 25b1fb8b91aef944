package admission

import (
	"time"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// A cell may execute inline for inlineShare of the time, measured with
// disk waits included, in bursts of maxInlineBurst. Beyond that its calls are
// frequent or slow enough to amortize the wake-up of a worker.
const (
	inlineShare    = 0.5
	maxInlineBurst = 5 * time.Millisecond
)

// StallHandler is told when an inline execution has blocked its goroutine.
type StallHandler interface {
	// HandleStall hands the goroutine's other work to another goroutine. The
	// execution may have ended in the meantime.
	HandleStall()
}

// inlineState allows one inline execution at a time, so a stalled disk blocks
// at most one connection, and only until the watchdog notices.
type inlineState[C any] struct {
	running bool
	// stallHandler is nil once it has been called.
	stallHandler   StallHandler
	seenByWatchdog bool
	limiter        *scheduling.DutyCycleLimiter
	batch          []C
}

// Run executes calls that arrived together on the calling goroutine if the cell
// is lightly loaded, and is otherwise the same as Enqueue.
func (q *Queue[C]) Run(tickets []*Ticket[C], stallHandler StallHandler) {
	now := time.Now()
	q.mutex.Lock()
	defer q.unlock()
	if !q.canRunInlineLocked(tickets, now) {
		q.enqueueLocked(tickets)
		return
	}
	q.admitLocked(tickets)
	state := &q.inline
	var cost int
	state.batch, cost = q.takeBatchLocked(state.batch[:0], q.getBatchCostLocked(), now)
	state.running, state.stallHandler, state.seenByWatchdog = true, stallHandler, false
	q.stats.InlineCalls += uint64(len(state.batch))
	q.controller.armWatchdog()

	endTime := q.executeLocked(state.batch, cost, now)

	state.running, state.stallHandler = false, nil
	state.limiter.Charge(now, endTime)
}

func (q *Queue[C]) canRunInlineLocked(tickets []*Ticket[C], now time.Time) bool {
	return !q.inline.running && !q.waiting.Ready() && len(tickets) <= q.getBatchCostLocked() &&
		q.inline.limiter.Allows(now)
}

func (q *Queue[C]) checkInline() bool {
	q.mutex.Lock()
	state := &q.inline
	stallHandler := state.stallHandler
	isStalled := stallHandler != nil && state.seenByWatchdog
	state.seenByWatchdog = true
	if isStalled {
		state.stallHandler = nil
		q.stats.Stalls++
	}
	q.unlock()
	if isStalled {
		stallHandler.HandleStall()
	}
	return stallHandler != nil && !isStalled
}
