package client

import (
	"math"
	"math/rand/v2"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/fairqueue"
)

const (
	// The window of an account is the number of its calls in flight to one cell.
	// It is halved when the cell refuses a call, so the excess of an overload is
	// refused in the client, where it costs the cell nothing. Per round trip it grows
	// by windowGrowthFactor times its square root, which is relatively more for a
	// small window, so the clients of an account converge to equal shares. It
	// doubles instead while the cell reports that its queue has drained. The latency
	// would not show that, because it includes replication.
	maxAccountWindow   = 2048
	minAccountWindow   = 2
	windowGrowthFactor = 0.5
	drainedQueueDelay  = 50 * time.Millisecond
	windowLifetime     = 30 * time.Second
	// The window of a busy account also grows by catchUpFactor of itself per round trip and per second that its calls
	// have waited in the client. A backlog that the cell cannot hold thus spreads evenly over the clients, whatever
	// the number of refusals that each has met. An account is busy if its first refusal met minBusyCallCount calls.
	catchUpFactor    = 0.2
	minBusyCallCount = 64

	// Each executed call adds 1 to the retry budget of its cell, and each retry of
	// a refused call takes retryCost. A retry beyond the budget waits for overloadInterval.
	retryCost      = 4
	maxRetryBudget = maxAccountWindow * retryCost
)

var errQueueTimeout = cellindexv1.NewError(cellindexv1.Error_OVERLOADED,
	"the call has waited for three quarters of its timeout")

// throttle is the part of a session that reacts to overload.
type throttle struct {
	queued      *fairqueue.Queue[*call]
	retryBudget int
	// windows holds the accounts whose window is below maxAccountWindow.
	windows map[string]*accountWindow
}

type accountWindow struct {
	size   int
	isBusy bool
	// A refusal also pauses the account. resumeTime ends the latest pause. pauseDuration is the
	// length of the next, which doubles while no call is executed.
	resumeTime, pauseDuration time.Duration
}

// checkLimitsLocked returns the error with which to refuse a call that enters the session, or nil.
func (s *session) checkLimitsLocked(c *call) *cellindexv1.Error {
	callLimit := s.getCallLimitLocked()
	oldest, queuedCount := s.queued.Peek(c.account)
	if firstDeferred, deferredCount := s.deferred.Peek(c.account); deferredCount > 0 && c.isMutation {
		oldest, queuedCount = firstDeferred, deferredCount
	}
	hasBacklog := queuedCount > 0
	if hasBacklog {
		callLimit = getBacklogCallLimit(callLimit)
	}
	switch {
	case s.calls.len() > callLimit && !s.isServingLocked():
		return cellindexv1.Errorf(
			cellindexv1.Error_UNAVAILABLE,
			"%d calls already wait for the cell to answer",
			s.calls.len()-1,
		)
	case s.calls.len() > callLimit:
		return cellindexv1.Errorf(
			cellindexv1.Error_OVERLOADED,
			"the client has reached its limit of %d incomplete calls",
			callLimit,
		)
	case hasBacklog && s.isServingLocked() &&
		s.now-max(oldest.stateTime, s.progress.outageTime) > (c.expiryTime-s.now)/2:
		return cellindexv1.Errorf(
			cellindexv1.Error_OVERLOADED,
			"calls of account %q have waited for %v, over half of the timeout",
			c.account,
			(s.now - oldest.stateTime).Round(time.Millisecond),
		)
	}
	return s.limits.findRefusal(c, s.now)
}

// getCallLimitLocked returns the limit of s.calls.len().
func (s *session) getCallLimitLocked() int {
	config := &s.client.config
	if config.MaxCalls == 0 {
		return config.MaxCallsPerCell
	}
	otherCallCount := int(s.client.callCount.Load()) - s.calls.publishedLength
	return min(config.MaxCallsPerCell, (config.MaxCalls-otherCallCount+1)/2)
}

// getBacklogCallLimit reserves an eighth of callLimit for accounts without queued calls.
func getBacklogCallLimit(callLimit int) int { return callLimit - callLimit/8 }

// hasQueueTimedOut reports whether a call of a throttled account has spent most of
// its timeout in the queue. The cell would execute it after its caller has left.
func (t *throttle) hasQueueTimedOut(c *call, now time.Duration) bool {
	return c.expiryTime-now < (c.expiryTime-c.startTime)/4 && t.isThrottled(c.account)
}

// keepsTurn reports whether c, which enters the queue, has been refused and still has half of its timeout. At the
// end of the queue of a busy account, it would wait for the whole backlog again.
func (t *throttle) keepsTurn(c *call, now time.Duration) bool {
	if c.failure.GetReason() != cellindexv1.Error_OVERLOADED || c.expiryTime-now < now-c.startTime {
		return false
	}
	window := t.windows[c.account]
	return window != nil && window.isBusy
}

// isThrottled reports whether the cell has recently refused a call of account.
func (t *throttle) isThrottled(account string) bool { return t.windows[account] != nil }

// recordAdmission notes that the cell executed a call after it had queued it for queueDelay. Before that
// attempt, the call had spent clientDelay.
func (t *throttle) recordAdmission(account string, queueDelay, clientDelay, now time.Duration) {
	t.retryBudget = min(t.retryBudget+1, maxRetryBudget)
	window := t.windows[account]
	if window == nil {
		return
	}
	window.pauseDuration = backoffInterval
	growth := windowGrowthFactor / math.Sqrt(float64(window.size))
	if window.isBusy {
		growth += catchUpFactor * clientDelay.Seconds()
	}
	if queueDelay < drainedQueueDelay || rand.Float64() < growth {
		window.size++
		t.applyWindow(account, window, now)
	}
}

// recordRefusal notes that the cell refused the attempt of c.
func (t *throttle) recordRefusal(c *call, now time.Duration) {
	window := t.windows[c.account]
	if window == nil {
		window = &accountWindow{size: maxAccountWindow, pauseDuration: backoffInterval}
		window.isBusy = c.flow.ActiveCount() >= minBusyCallCount
	} else if c.stateTime < window.resumeTime {
		return // The attempt was sent before the latest reduction.
	}
	window.size = max(min(window.size, c.flow.ActiveCount())/2, minAccountWindow)
	window.resumeTime = now + addJitter(window.pauseDuration)
	window.pauseDuration = min(2*window.pauseDuration, overloadInterval)
	t.applyWindow(c.account, window, now)
}

func (t *throttle) applyWindow(account string, window *accountWindow, now time.Duration) {
	t.windows[account] = window
	switch {
	case now < window.resumeTime:
		t.queued.SetLimit(account, 0)
	case window.size < maxAccountWindow && now-window.resumeTime < windowLifetime:
		t.queued.SetLimit(account, window.size)
	default:
		t.queued.SetLimit(account, maxAccountWindow)
		delete(t.windows, account)
	}
}

// restoreLimit follows each push, because the queue forgets the limit of an account
// whenever all its calls are backing off.
func (t *throttle) restoreLimit(account string, now time.Duration) {
	if window := t.windows[account]; window != nil {
		t.applyWindow(account, window, now)
	}
}

// expireWindows ends the pauses and windows whose time has passed.
func (t *throttle) expireWindows(now time.Duration) {
	for account, window := range t.windows {
		t.applyWindow(account, window, now)
	}
}

// takeRetryDelay returns the backoff of a refused call. The client never gives
// up, so that a stall fails no call before its timeout.
func (t *throttle) takeRetryDelay(attemptCount int) time.Duration {
	if t.retryBudget < retryCost {
		return addJitter(overloadInterval)
	}
	t.retryBudget -= retryCost
	return computeBackoff(attemptCount)
}
