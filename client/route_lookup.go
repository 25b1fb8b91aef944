package client

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// routeLookupTimeout covers the search for another leader, and two rounds of that for another owner.
const routeLookupTimeout = refreshInterval + 2*maxRoundDuration

// needsRouteLookupLocked reports whether c, which has finished, leaves the next call with a route that fails.
func (s *session) needsRouteLookupLocked(c *call) bool {
	hasOtherRoute := c.owner != nil && c.owner.cell != s.cell || c.owner == nil && s.owners.isForeignTrial(c)
	if !c.expired {
		return hasOtherRoute && isFinal(c.failure) // A follower has answered, which confirms no route.
	}
	isUnanswered := s.search.leader == nil || s.progress.getWaitDuration(s.now) > (s.now-c.arrivalTime)/2
	return s.now-c.startTime < routeLookupTimeout && (hasOtherRoute || isUnanswered)
}

// startRouteLookupLocked starts a read of the client's own, for the key of finished and from its leader.
//
// The searches for a leader and an owner advance only while a call waits. The lookup is that call if
// those of the callers end too soon. A session has at most one for each alternative route.
func (s *session) startRouteLookupLocked(finished *call) {
	route := s.client.routes.findAlternative(finished.position, s.cell, s.cell)
	if route.cell == s.cell {
		route = alternativeRoute{}
	}
	if s.routeLookups[route] {
		return
	}
	request := buildLookupRequest(finished)
	if request == nil {
		return
	}
	s.routeLookups[route] = true
	lookup := s.client.newCall(request, routeLookupTimeout, func(*cellindexv1.Response, error) {
		s.lock()
		defer s.dispatchAndUnlock()
		delete(s.routeLookups, route)
	})
	lookup.isRouteLookup, lookup.isCharged, lookup.cell, lookup.chosenCell = true, true, s.cell, s.cell
	lookup.next, s.released = s.released, lookup
}

// buildLookupRequest returns nil for the calls of a collector, because a copy of either would have effects.
func buildLookupRequest(c *call) *cellindexv1.Request {
	switch _, spanScoped := c.request.StartKey(); {
	case !spanScoped:
		request := &cellindexv1.GetBucketRequest{
			Account: c.account, Bucket: c.request.Bucket(), Key: c.position.ObjectKey, OmitSpanTime: true,
		}
		return request.Envelope()
	case c.isMutation, c.request.GetFetchGarbage() != nil:
		return nil
	}
	return c.request.CloneVT()
}
