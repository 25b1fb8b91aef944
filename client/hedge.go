package client

import "time"

const (
	// A read is hedged after latencyToHedgeRatio times the mean latency of the client's reads.
	latencyToHedgeRatio = 3
	minHedgeDelay       = 5 * time.Millisecond
	// A hedge adds hedgeCost to the debt of its cell, and each answered read repays 1.
	hedgeCost    = 20
	maxHedgeDebt = 32 * hedgeCost
)

func (c *Client) getHedgeDelay() time.Duration {
	return max(latencyToHedgeRatio*c.readLatency.getMean(), minHedgeDelay)
}

// recordReadLatencyLocked takes the latency of the delivery that has answered a read.
func (s *session) recordReadLatencyLocked(latency time.Duration, isInDebt bool) {
	hedgeDelay, repayment := s.client.getHedgeDelay(), 1
	// The limit keeps the reads that need a hedge from postponing it.
	s.client.readLatency.add(min(latency, 2*hedgeDelay))
	// A prompt answer shows that the hedge has added to no overload.
	if isInDebt && latency <= min(hedgeDelay, maxUndelayedLatency) {
		repayment = hedgeCost
	}
	s.reads.hedgeDebt = max(s.reads.hedgeDebt-repayment, 0)
}

// hedgeLocked sends a read that is queued or in flight to a further replica: the leader, or a follower
// that is expected to answer in a fraction of the time for which the read has waited.
func (s *session) hedgeLocked(c *call) {
	waitDuration := s.now - c.stateTime
	c.hedgeTime = s.now + waitDuration
	if c.isQueued() {
		s.bypassQueueLocked(c)
		return
	}
	// The budget limits an overload. It must not leave a read with a slow replica until it fails.
	isStuck := waitDuration > (c.expiryTime-c.startTime)/3
	if c.deliveryCount == maxDeliveryCount || !isStuck && s.reads.hedgeDebt >= maxHedgeDebt {
		return
	}
	recipient, route := s.drawReplicaLocked(c, waitDuration/slowFactor), s.search.leader
	if isStuck && route != nil && !c.wasSentTo(route.member) &&
		s.estimateLatencyLocked(route.member) <= waitDuration/slowFactor {
		recipient = route.member // The read may expire before its next hedge.
	}
	if recipient == nil {
		return
	}
	if err := s.deliverLocked(c, recipient); err == nil {
		s.client.counters.hedges.Add(1)
		if !isStuck {
			s.reads.hedgeDebt += hedgeCost
			c.deliveries[c.deliveryCount-1].isInDebt = true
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
	if follower := s.drawReplicaLocked(c, unlimitedLatency); follower != nil {
		s.withdrawLocked(c)
		s.startAttemptLocked(c, nil, follower)
	}
}
