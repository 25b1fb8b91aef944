package client

import (
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// After searchInterval without a result, the session looks for other owners of its calls.
	// A round of that search lasts for the length of the outage so far divided by
	// roundDurationDivisor, from searchInterval to maxRoundDuration.
	roundDurationDivisor = 8
	maxRoundDuration     = 2 * time.Second

	// maxAbandonedAttemptCount lets a call in flight try another cell, and return from it.
	maxAbandonedAttemptCount = 2
)

// ownerSearch is the part of a session that finds out, while the cell does not
// answer, whether another cell owns some of its calls.
//
// The search loads healthy cells, so its cost must not grow with the number of
// waiting calls. A round has one map poll, and sends one call, the trial, on each
// alternative route. The other calls follow only once a cell has confirmed their span.
type ownerSearch struct {
	cell           CellID
	roundStartTime time.Duration
	triedRoutes    map[alternativeRoute]bool
}

func (o *ownerSearch) isRoundOver(now, outageDuration time.Duration) bool {
	return now-o.roundStartTime >= min(max(outageDuration/roundDurationDivisor, searchInterval), maxRoundDuration)
}

func (o *ownerSearch) startRound(now time.Duration) {
	o.roundStartTime = now
	clear(o.triedRoutes)
}

// needsOwnerSearchLocked allows more time to a leader whose node answers, since it will
// usually answer or redirect the calls too.
func (s *session) needsOwnerSearchLocked(waitDuration time.Duration) bool {
	return waitDuration >= refreshInterval || waitDuration >= searchInterval && !s.search.hasContact()
}

// rerouteLocked forwards c, or some of its entries, to another cell, and reports whether it did.
func (s *session) rerouteLocked(c *call) bool {
	if !s.needsOwnerSearchLocked(min(s.progress.getWaitDuration(s.now), s.now-c.arrivalTime)) {
		return false
	}
	if c.needsDivision = s.client.hasEntriesOfOtherRoutes(c); c.needsDivision {
		s.withdrawLocked(c)
		s.failLocked(c, errDeletionDivided)
		return true
	}
	c.cell = s.chooseCellLocked(c)
	if c.cell == s.cell {
		return false
	}
	c.chosenCell = c.cell
	s.withdrawLocked(c)
	s.releaseLocked(c)
	return true
}

func (s *session) chooseCellLocked(c *call) CellID {
	o, routes := &s.owners, s.client.routes
	if _, owner := routes.lookupOwner(c.position); owner != nil && owner != c.owner && owner.cell != o.cell {
		c.owner = owner
		return owner.cell
	}
	alternative := routes.findAlternative(c.position, c.chosenCell, o.cell)
	if alternative.cell == o.cell || c.isInFlight() && !c.mayAbandonAttempt(alternative) {
		return o.cell
	}
	// As the trial, this write would wait for a commit in the other cell, and then for another one here.
	if c.isMutation && c.isInFlight() {
		s.startRouteLookupLocked(c)
		return o.cell
	}
	if !o.isForeignTrial(c) {
		if o.triedRoutes[alternative] {
			return o.cell
		}
		o.triedRoutes[alternative], c.trialOrigin = true, o.cell
	}
	if c.isInFlight() {
		c.abandonedAttemptCount++
	}
	return alternative.cell
}

// mayAbandonAttempt reports whether alternative is likely enough to own the key of c. The cell may only be
// slow, and would answer no attempt if each were abandoned. The stream to a dead one fails, which queues c.
func (c *call) mayAbandonAttempt(alternative alternativeRoute) bool {
	return alternative.mappedEpoch >= max(c.redirectEpoch, uint64(routing.InitialEpoch)) &&
		c.abandonedAttemptCount < maxAbandonedAttemptCount
}

// isForeignTrial reports whether c is the trial of another cell. No limit of this
// session may hold or fail such a call, because that cell may serve it again.
func (o *ownerSearch) isForeignTrial(c *call) bool {
	return c.trialOrigin != routing.ControlCell && c.trialOrigin != o.cell
}
