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
	// reducedWindows holds the flows whose window has shrunk since reductionTime.
	reducedWindows map[*accountFlow]bool
	reductionTime  time.Duration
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
	if window := c.flow.Limit(); window < maxAccountWindow &&
		(s.now-c.stateTime < uncongestedLatency || rand.N(admissionsPerIncrease) == 0) {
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

// retryRefusedLocked never gives up, so that a stall fails no call before its timeout.
func (s *session) retryRefusedLocked(c *call) {
	s.backOffLocked(c)
	if s.retryBudget >= retryCost {
		s.retryBudget -= retryCost
	} else {
		c.retryTime = s.now + addJitter(unbudgetedBackoff)
	}
}
