package client

import "time"

// These intervals pace everything that a client repeats. health.go has the timeouts that judge a connection.
const (
	// tickInterval is the least time between two ticks of a session, and so the resolution of call timeouts,
	// backoff and failure detection. A call that succeeds at its first attempt never waits for a tick.
	tickInterval = 10 * time.Millisecond
	// backoffInterval follows a refused call or a failed dial. It costs no throughput: a cell that refuses calls
	// has more than that queued, and a node accumulates a second of a rate limit's unused allowance.
	backoffInterval = 100 * time.Millisecond
	// searchInterval separates the steps of a search for a leader, an owner or a map, while calls wait for that.
	searchInterval = 250 * time.Millisecond
	// overloadInterval replaces backoffInterval while a cell refuses most calls.
	overloadInterval = 500 * time.Millisecond
	// refreshInterval separates the attempts to reach a further node, or one that has not answered for long.
	refreshInterval = time.Second
)
