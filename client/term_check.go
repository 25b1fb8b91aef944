package client

import (
	"cmp"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// The term check makes a read linearizable in one round trip, without a clock.
//
// The client sends the read to the leader and, at the same time, a probe to
// enough followers to form a majority with it. The leader answers from its
// applied state and names its term T. If every member of that majority reports
// a term of at most T after the call began, then no later leader had been elected
// when it began, because an election needs a vote from one of them. So every
// write that was acknowledged before the call is in the state that was read.
//
// Any doubt is resolved by repeating the read without the check, in which case
// the leader confirms its leadership itself, by Raft's ReadIndex.
const (
	// With more than maxTermCheckConcurrency calls in flight to a cell, one round of
	// the leader confirms many reads, and is cheaper than a probe for each.
	maxTermCheckConcurrency = 32
	// termCheckTimeout is how long a read waits for followers after the leader has answered.
	// It exceeds the pause between frames on a congested path.
	termCheckTimeout = 125 * time.Millisecond
)

// termReport is a follower's answer to the probe of one read.
type termReport struct {
	member *member
	state  *callpb.ReplicaState
}

// termCheck collects the answers to one read, in any order.
type termCheck struct {
	// reports has an entry per probed follower, whose state is nil until it answers.
	reports []termReport
	storage [2]termReport

	// claim is nil until the leader has answered with response or failure.
	claim    *callpb.Leadership
	response *cellindexv1.Response
	failure  *cellindexv1.Error
}

// supports reports whether state is that of a voter which has seen no later leader than claim.
func supports(state *callpb.ReplicaState, claim *callpb.Leadership) bool {
	return state != nil && state.Incarnation == claim.Incarnation && state.Term <= claim.Term &&
		slices.Contains(claim.Voters, state.ReplicaId)
}

func (t *termCheck) hasMajority() bool {
	supporterCount := 0
	for _, voter := range t.claim.Voters {
		isSupport := func(report termReport) bool {
			return supports(report.state, t.claim) && report.state.ReplicaId == voter
		}
		if voter == t.claim.Leader || slices.ContainsFunc(t.reports, isSupport) {
			supporterCount++
		}
	}
	return supporterCount > len(t.claim.Voters)/2
}

func (t *termCheck) awaitsReport() bool {
	return slices.ContainsFunc(t.reports, func(report termReport) bool { return report.state == nil })
}

// startTermCheckLocked probes followers for the attempt of c, if it qualifies.
func (s *session) startTermCheckLocked(c *call) {
	if c.isMutation || c.attemptCount > 1 || len(s.inFlight) > maxTermCheckConcurrency || s.client.config.DisableTermCheck {
		return
	}
	followerCount := cmp.Or(s.voterCount, len(s.members)) / 2
	check := &termCheck{}
	check.reports = check.storage[:0]
	for _, m := range s.members {
		if len(check.reports) < followerCount && m.state != nil && m.address != s.leader.address {
			check.reports = append(check.reports, termReport{member: m})
		}
	}
	if len(check.reports) < followerCount {
		s.searchFollowersLocked()
		return
	}
	s.message = callpb.Call{Kind: callpb.Call_PROBE, Id: c.id, Cell: uint32(s.cell)}
	for _, report := range check.reports {
		if report.member.stream.Send(&s.message) != nil {
			return
		}
	}
	c.termCheck = check
}

func (s *session) holdUnconfirmedLocked(c *call, reply *callpb.Reply) {
	check := c.termCheck
	check.claim, check.response, check.failure = reply.Unconfirmed, reply.Response, reply.Error
	c.stateTime = s.now
	s.voterCount = len(check.claim.Voters)
	s.evaluateTermCheckLocked(c)
}

func (s *session) addTermReportLocked(c *call, report termReport) {
	for i := range c.termCheck.reports {
		if c.termCheck.reports[i].member == report.member {
			c.termCheck.reports[i] = report
		}
	}
	s.evaluateTermCheckLocked(c)
}

func (s *session) evaluateTermCheckLocked(c *call) {
	switch check := c.termCheck; {
	case check.claim == nil:
	case check.hasMajority():
		s.handleResultLocked(c, check.response, check.failure)
	case check.awaitsReport():
		s.scheduleCheckLocked(c)
	default:
		s.failTermCheckLocked(c)
	}
}

// failTermCheckLocked repeats a read, and avoids the followers that did not
// support it until they next answer a probe.
func (s *session) failTermCheckLocked(c *call) {
	s.client.counters.failedTermChecks.Add(1)
	for _, report := range c.termCheck.reports {
		if !supports(report.state, c.termCheck.claim) {
			report.member.state = nil
		}
		if report.state != nil && compareTerms(report.state, s.leader.state) > 0 {
			s.searchLocked()
		}
	}
	s.repeatAttemptLocked(c)
}
