package client

import (
	"math/rand/v2"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	// The window of an account is the number of its calls in flight to one cell.
	// It is halved when the cell refuses a call, so the excess of an overload is
	// refused in the client, where it costs the cell nothing. It grows by one for
	// every admissionsPerIncrease executed calls, or for every call once their
	// latency shows that the cell's queue has drained.
	maxAccountWindow      = 2048
	minAccountWindow      = 2
	admissionsPerIncrease = 16
	uncongestedLatency    = 50 * time.Millisecond
	// reductionInterval is about the queue delay at which a cell refuses calls, and
	// so the time that one reduction needs to take effect.
	reductionInterval = 250 * time.Millisecond
	windowLifetime    = 30 * time.Second

	// Each executed call adds 1 to the retry budget of its cell, and each retry of
	// a refused call takes retryCost. A retry beyond the budget waits for unbudgetedBackoff.
	unbudgetedBackoff = 500 * time.Millisecond
	retryCost         = 4
	maxRetryBudget    = 4 * maxAccountWindow * retryCost
)

// throttle is the part of a session that reacts to overload.
type throttle struct {
	retryBudget int
	// heldSlots has an entry for each refused call, which occupies its account's
	// window until the next tick. Otherwise quick refusals would raise the send rate.
	heldSlots []*accountFlow
	// windows holds the accounts whose window is below maxAccountWindow.
	windows map[string]*accountWindow
}

type accountWindow struct {
	size          int
	reductionTime time.Duration
}

// checkLimitsLocked returns the error with which to refuse a call that enters the session, or nil.
func (s *session) checkLimitsLocked(c *call) *cellindexv1.Error {
	callLimit := s.client.config.MaxCallsPerCell
	oldest, queuedCount := s.queued.Peek(c.account)
	hasBacklog := queuedCount > 0
	if hasBacklog {
		callLimit -= callLimit / 8
	}
	switch {
	case s.callCount > callLimit && !s.isServingLocked():
		return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "%d calls already wait for the cell to answer", s.callCount-1)
	case s.callCount > callLimit:
		return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED, "the client has reached its limit of %d incomplete calls", callLimit)
	case hasBacklog && s.isServingLocked() && s.now-max(oldest.stateTime, s.outageTime) > (c.expiryTime-s.now)/2:
		return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED, "calls of account %q have waited for %v, over half of the timeout",
			c.account, (s.now - oldest.stateTime).Round(time.Millisecond))
	}
	return nil
}

// recordAdmissionLocked notes that the cell executed the attempt of c.
func (s *session) recordAdmissionLocked(c *call) {
	s.retryBudget = min(s.retryBudget+1, maxRetryBudget)
	window := s.windows[c.account]
	if window != nil && (s.now-c.stateTime < uncongestedLatency || rand.N(admissionsPerIncrease) == 0) {
		window.size++
		s.applyWindowLocked(c.account, window)
	}
}

// recordOverloadLocked notes that the cell refused the attempt of c.
func (s *session) recordOverloadLocked(c *call) {
	window := s.windows[c.account]
	if window == nil || s.now-window.reductionTime >= reductionInterval {
		size := min(c.flow.Limit(), c.flow.ActiveCount()) / 2
		s.applyWindowLocked(c.account, &accountWindow{size: max(size, minAccountWindow), reductionTime: s.now})
	}
	s.heldSlots = append(s.heldSlots, c.flow)
	c.flow = nil
}

func (s *session) applyWindowLocked(account string, window *accountWindow) {
	s.queued.SetLimit(account, window.size)
	if window.size < maxAccountWindow {
		s.windows[account] = window
	} else {
		delete(s.windows, account)
	}
}

// relaxThrottleLocked releases the held slots, and forgets an overload that has ended.
func (s *session) relaxThrottleLocked() {
	for _, flow := range s.heldSlots {
		s.queued.Release(flow)
	}
	s.heldSlots = nil
	for account, window := range s.windows {
		if s.now-window.reductionTime > windowLifetime {
			window.size = maxAccountWindow
			s.applyWindowLocked(account, window)
		}
	}
}

// retryRefusedLocked never gives up, so that a stall fails no call before its timeout.
func (s *session) retryRefusedLocked(c *call) {
	s.backOffLocked(c)
	if s.retryBudget >= retryCost {
		s.retryBudget -= retryCost
	} else {
		c.retryTime = s.now + addJitter(unbudgetedBackoff)
	}
}
