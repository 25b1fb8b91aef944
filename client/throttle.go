package client

import (
	"math/rand/v2"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	// The window of an account is the number of its calls in flight to one cell.
	// It is halved when the cell refuses a call, and grows by one for
	// every admissionsPerIncrease calls that the cell executes. So the excess of an
	// overload is refused in the client, where it costs the cell nothing.
	maxAccountWindow      = 2048
	minAccountWindow      = 2
	admissionsPerIncrease = 16
	// reductionInterval is about the queue delay at which a cell refuses calls, and
	// so the time that one reduction needs to take effect.
	reductionInterval = 100 * time.Millisecond

	// Each executed call adds 1 to the retry budget of its cell, and each retry of
	// a refused call takes retryCost. Lasting overload thus adds a quarter at most.
	retryCost      = 4
	maxRetryBudget = 4 * maxAccountWindow * retryCost
)

// throttle is the part of a session that reacts to overload.
type throttle struct {
	retryBudget int
	// heldSlots has an entry for each refused call, which occupies its account's
	// window until the next tick. Otherwise quick refusals would raise the send rate.
	heldSlots []*accountFlow
	// reducedWindows holds the flows whose window has shrunk since reductionTime.
	reducedWindows map[*accountFlow]bool
	reductionTime  time.Duration
}

// checkLimitsLocked returns the error with which to refuse a call that enters the session, or nil.
func (s *session) checkLimitsLocked(c *call) *cellindexv1.Error {
	config := &s.client.config
	callLimit := config.MaxCallsPerCell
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
	case hasBacklog && s.isServingLocked() && s.now-max(oldest.stateTime, s.outageTime) > config.MaxQueueDelay:
		return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED, "calls of account %q have waited for %v, over the limit of %v",
			c.account, (s.now - oldest.stateTime).Round(time.Millisecond), config.MaxQueueDelay)
	}
	return nil
}

// recordAdmissionLocked notes that the cell executed the attempt of c.
func (s *session) recordAdmissionLocked(c *call) {
	s.retryBudget = min(s.retryBudget+1, maxRetryBudget)
	if window := c.flow.Limit(); window < maxAccountWindow && rand.N(admissionsPerIncrease) == 0 {
		s.queued.SetLimit(c.flow, window+1)
	}
}

// recordOverloadLocked notes that the cell refused the attempt of c.
func (s *session) recordOverloadLocked(c *call) {
	if s.reducedWindows == nil || s.now-s.reductionTime >= reductionInterval {
		s.reducedWindows, s.reductionTime = make(map[*accountFlow]bool), s.now
	}
	if !s.reducedWindows[c.flow] {
		s.reducedWindows[c.flow] = true
		s.queued.SetLimit(c.flow, max(minAccountWindow, min(c.flow.Limit(), c.flow.ActiveCount())/2))
	}
	s.heldSlots = append(s.heldSlots, c.flow)
	c.flow = nil
}

func (s *session) releaseHeldSlotsLocked() {
	for _, flow := range s.heldSlots {
		s.queued.Release(flow)
	}
	s.heldSlots = nil
}

func (s *session) spendRetryBudgetLocked() bool {
	if s.retryBudget < retryCost {
		return false
	}
	s.retryBudget -= retryCost
	return true
}
