package client

import "sync/atomic"

// Stats counts the unusual events of a Client since New.
type Stats struct {
	// Retries counts the attempts after the first of each call.
	Retries uint64
	// Redirects counts the answers of cells that did not own the bucket.
	Redirects uint64
	// LeadersLost counts the leaders that stepped down, disconnected or were replaced.
	LeadersLost uint64
	// RefusedCalls counts the calls that failed at once because their queue was too long.
	RefusedCalls uint64
	// FollowerReads counts the reads that a follower answered.
	FollowerReads uint64
	// Hedges counts the copies of slow reads that were sent to a further replica.
	Hedges uint64
	// CheckedReads counts the reads that the client has confirmed itself, in parallel with the leader's answer.
	CheckedReads uint64
	// ProxiedCalls counts the attempts that a hot replica answered through a proxy.
	ProxiedCalls uint64
}

type counters struct {
	retries, redirects, leadersLost, refusedCalls, followerReads, hedges, checkedReads, proxiedCalls atomic.Uint64
}

// Stats returns the current counts.
func (c *Client) Stats() Stats {
	return Stats{
		Retries:       c.counters.retries.Load(),
		Redirects:     c.counters.redirects.Load(),
		LeadersLost:   c.counters.leadersLost.Load(),
		RefusedCalls:  c.counters.refusedCalls.Load(),
		FollowerReads: c.counters.followerReads.Load(),
		Hedges:        c.counters.hedges.Load(),
		CheckedReads:  c.counters.checkedReads.Load(),
		ProxiedCalls:  c.counters.proxiedCalls.Load(),
	}
}
