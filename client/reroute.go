package client

import (
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// After rerouteTimeout without a result, the session looks for other owners of its calls.
	rerouteTimeout = 250 * time.Millisecond

	// A round of that search lasts for the length of the outage so far divided by
	// roundDurationDivisor, from rerouteTimeout to maxRoundDuration.
	roundDurationDivisor = 8
	maxRoundDuration     = 2 * time.Second
)

// ownerSearch is the part of a session that finds out, while the cell does not
// answer, whether another cell owns some of its calls.
//
// The search loads healthy cells, so its cost must not grow with the number of
// waiting calls. A round has one map poll, and sends one call, the trial, on each
// alternative route. The other calls follow only once a cell has confirmed their span.
type ownerSearch struct {
	roundStartTime time.Duration
	triedRoutes    map[alternativeRoute]bool
}

func (s *session) advanceOwnerSearchLocked() {
	roundDuration := min(max(s.getWaitDurationLocked()/roundDurationDivisor, rerouteTimeout), maxRoundDuration)
	if s.now-s.roundStartTime >= roundDuration {
		s.roundStartTime = s.now
		clear(s.triedRoutes)
		s.client.maps.requestPoll()
	}
}

// rerouteLocked forwards c to another cell, and reports whether it did.
func (s *session) rerouteLocked(c *call) bool {
	// A leader that answers probes will also answer or redirect the calls.
	hasLeader := s.leader != nil && s.now-s.leaderContactTime < rerouteTimeout+maxProbeInterval
	if hasLeader || s.getWaitDurationLocked() < rerouteTimeout || s.now-c.arrivalTime < rerouteTimeout {
		return false
	}
	if c.cell = s.chooseCellLocked(c); c.cell == s.cell {
		return false
	}
	c.chosenCell = c.cell
	s.withdrawLocked(c)
	s.releaseLocked(c)
	return true
}

func (s *session) chooseCellLocked(c *call) CellID {
	if _, owner := s.client.routes.lookup(c.key); owner != nil && owner != c.owner && owner.cell != s.cell {
		c.owner = owner
		return owner.cell
	}
	alternative := s.client.routes.findAlternative(c.key, c.chosenCell, s.cell)
	if alternative.cell == s.cell || s.isForeignTrial(c) {
		return alternative.cell
	}
	if s.triedRoutes[alternative] {
		return s.cell
	}
	s.triedRoutes[alternative], c.trialOrigin = true, s.cell
	return alternative.cell
}

// isForeignTrial reports whether c is the trial of another cell. No limit of this
// session may hold or fail such a call, because that cell may serve it again.
func (s *session) isForeignTrial(c *call) bool {
	return c.trialOrigin != routing.ControlCell && c.trialOrigin != s.cell
}
