package client

import (
	"sync/atomic"
	"time"
)

const (
	// A read is hedged after latencyToHedgeRatio times the mean latency of the client's reads.
	latencyToHedgeRatio = 3
	minHedgeDelay       = 5 * time.Millisecond
	// Each answered read repays 1 of the debt, to which a hedge adds hedgeCost.
	hedgeCost    = 20
	maxHedgeDebt = 32 * hedgeCost
)

// hedgePolicy decides when a client sends a slow read to a further replica. It is safe for concurrent use.
type hedgePolicy struct {
	readLatency recentLatency
	debt        atomic.Int64
}

func (p *hedgePolicy) getDelay() time.Duration {
	return max(latencyToHedgeRatio*p.readLatency.getMean(), minHedgeDelay)
}

// isLate reports whether a node that has owed an answer for waitDuration would hold a new read until its hedge.
func (p *hedgePolicy) isLate(waitDuration time.Duration) bool { return waitDuration > 2*p.getDelay() }

func (p *hedgePolicy) recordRead(latency time.Duration) {
	// The limit keeps the reads that need a hedge from postponing it.
	p.readLatency.add(min(latency, 2*p.getDelay()))
	if p.debt.Load() > 0 {
		p.debt.Add(-1)
	}
}

func (p *hedgePolicy) hasBudget() bool { return p.debt.Load() < maxHedgeDebt }

// hedgeLocked sends a read that is queued or in flight to a further replica, if one is available.
func (s *session) hedgeLocked(c *call) {
	waitDuration := s.now - c.stateTime
	c.hedgeTime = s.now + waitDuration
	if c.isQueued() {
		s.bypassQueueLocked(c)
		return
	}
	// The budget and the throttle limit an overload. They must not leave a read with a follower until it fails.
	isStuck := !c.deliveries[0].isLeader && waitDuration > (c.expiryTime-c.startTime)/3
	isAffordable := isStuck || s.client.hedges.hasBudget() && !s.throttle.isThrottled(c.account)
	if c.deliveryCount == maxDeliveryCount || !isAffordable {
		return
	}
	recipient := s.drawReplicaLocked(c)
	if route := s.search.leader; isStuck && route != nil && !c.wasSentTo(route.member) &&
		!s.isLateLocked(route.member) {
		recipient = route.member // The read may expire before its next hedge.
	}
	if recipient == nil {
		return
	}
	if err := s.deliverLocked(c, recipient); err == nil {
		s.client.counters.hedges.Add(1)
		if !isStuck {
			s.client.hedges.debt.Add(hedgeCost)
		}
	}
}

// advanceHedgesLocked ends the backoff of the queued reads that have found no replica to go to.
func (s *session) advanceHedgesLocked() {
	s.calls.advanceDueTimes(func(c *call) time.Duration {
		if c.isQueued() && c.hedgeTime != 0 {
			c.hedgeTime = min(c.hedgeTime, s.now+minHedgeDelay)
		}
		return c.getStateDeadline()
	})
}

// bypassQueueLocked sends a queued read to a follower if the queue waits for a leader.
func (s *session) bypassQueueLocked(c *call) {
	if s.search.leader != nil || !c.mayUseFollower() || len(s.inFlight) >= maxAccountWindow ||
		s.throttle.isThrottled(c.account) {
		return
	}
	if follower := s.drawReplicaLocked(c); follower != nil {
		s.withdrawLocked(c)
		s.startAttemptLocked(c, nil, follower)
	}
}
