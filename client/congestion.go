package client

import (
	"time"

	"github.com/vokara/cellindex/internal/rpc/transport"
)

// This file keeps calls out of a stream that lacks bandwidth. A stream sends the bytes of an expired call
// too, so behind a long queue every call would expire. The session's queue drops them, and is fair to accounts.

const (
	// congestionLatency leaves checkBacklogLocked the time to find a better route first.
	congestionLatency = 2 * forwardTimeout
	// During a congestion, a stream with more queued bytes than maxCongestedQueueSize is full.
	maxCongestedQueueSize = 128 << 10
	// A congestion ends once no stream has been full for congestionLifetime.
	congestionLifetime = 5 * time.Second
)

// congestion belongs to a session and not to its route, because the client's own link may be the bottleneck.
type congestion struct{ startTime, endTime time.Duration }

func (c *congestion) isActive(now time.Duration) bool { return now < c.endTime }

// checkStream reports whether stream is full, which starts or extends the congestion.
func (c *congestion) checkStream(stream *transport.Stream, now time.Duration) bool {
	if stream.QueuedSize() <= maxCongestedQueueSize {
		return false
	}
	if !c.isActive(now) {
		c.startTime = now
	}
	c.endTime = now + congestionLifetime
	return true
}

// isRouteFullLocked is false with few calls in flight, so that other sessions of the stream cannot starve this one.
func (s *session) isRouteFullLocked() bool {
	return s.congestion.isActive(s.now) && len(s.inFlight) >= minBacklogCallCount &&
		s.congestion.checkStream(s.search.leader.member.stream, s.now)
}

// isTooLateForRouteLocked reports whether c has too little time left to cross a route whose congestion has lasted.
func (s *session) isTooLateForRouteLocked(c *call) bool {
	congestionDuration := s.now - max(s.congestion.startTime, s.search.leader.startTime)
	return s.congestion.isActive(s.now) && c.expiryTime-s.now < min((c.expiryTime-c.startTime)/4, congestionDuration)
}
