package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// After silenceTimeout without a result the session probes all replicas. It
	// leaves its leader only for one with a later term, so a leader that is merely
	// slow causes no retries.
	silenceTimeout = 200 * time.Millisecond

	// The interval between probe rounds is the length of the outage so far divided
	// by probeIntervalDivisor, which bounds the share that the client adds to it.
	probeIntervalDivisor = 16
	maxProbeInterval     = 250 * time.Millisecond
	// After probeTimeout an unanswered probe is repeated. A stream to a machine that has
	// lost power can stay open until something more is sent on it.
	probeTimeout = time.Second
	// followerSearchInterval separates the probe rounds of a session that has a
	// leader but too few followers.
	followerSearchInterval = time.Second

	// maxMembers bounds the nodes that a session remembers beyond those in the map.
	maxMembers = 8
)

var errLeaderReplaced = errors.New("a replica reported a later term")

// member is a node that may host a replica of the session's cell.
type member struct {
	address string
	// stream carried the latest probe.
	stream *transport.Stream
	// state is the latest answer on stream, or nil if there is none to rely on.
	state *callpb.ReplicaState
	// probeExpiryTime is 0 unless a probe awaits its answer. No other is sent on stream
	// before then, so that the clients of a slow node do not add to its load.
	probeExpiryTime time.Duration
	// hostsReplica is the node's latest word on the cell. It outlasts the stream,
	// so that the session can find the node again if the map is wrong.
	hostsReplica bool
	// readCount counts the follower reads in flight. lastResultTime is when one last succeeded.
	readCount      int
	lastResultTime time.Duration
	// isCongested is true if the reply to the latest follower read had a frame interval.
	isCongested bool
}

// leaderSearch is the part of a session that finds the cell's leader.
type leaderSearch struct {
	// members is in random order, which spreads term checks over the followers.
	members []*member
	// leader is nil or a copy of the member as it claimed leadership.
	//
	// Invariant: every call in flight was sent on leader.stream, except follower reads.
	leader *member
	// leaderContactTime is when the leader last answered a probe.
	leaderContactTime time.Duration
	// searchFailure is the latest reason for having no leader.
	searchFailure error
	nextProbeTime time.Duration
	// waitStartTime is when the session began to wait for a result, or 0.
	waitStartTime time.Duration
	// outageTime is the latest tick at which the cell was not serving.
	outageTime time.Duration
}

func (s *session) expectProgressLocked() {
	if s.waitStartTime == 0 {
		s.waitStartTime = s.now
	}
}

func (s *session) recordProgressLocked() {
	s.waitStartTime = 0
	if s.calls.len() > 0 {
		s.waitStartTime = s.now
	}
}

func (s *session) getWaitDurationLocked() time.Duration {
	return s.now - cmp.Or(s.waitStartTime, s.now)
}

func (s *session) isServingLocked() bool {
	return s.leader != nil && s.getWaitDurationLocked() < rerouteTimeout
}

// checkProgressLocked looks for another leader, and then for another cell, while no results arrive.
func (s *session) checkProgressLocked() {
	if s.calls.len() == 0 || s.getWaitDurationLocked() < silenceTimeout {
		return
	}
	s.searchLocked()
	if s.getWaitDurationLocked() < rerouteTimeout {
		return
	}
	s.outageTime = s.now
	s.advanceOwnerSearchLocked()
}

// searchLocked probes every node that may host a replica, unless it did so recently.
func (s *session) searchLocked() {
	if s.now < s.nextProbeTime {
		return
	}
	interval := min(max(s.getWaitDurationLocked()/probeIntervalDivisor, tickInterval/2), maxProbeInterval)
	s.nextProbeTime = s.now + interval

	for _, m := range s.members {
		if m.stream != nil && m.stream.Err() != nil {
			s.disconnectLocked(m, m.stream.Err())
		}
	}
	isFull := len(s.members) > maxMembers
	s.members = slices.DeleteFunc(s.members, func(m *member) bool {
		return m.stream == nil && (!m.hostsReplica || isFull)
	})
	for _, node := range s.client.Map().CellNodes(s.cell) {
		s.addMemberLocked(node.Address)
	}
	for _, m := range s.members {
		s.probeLocked(m)
	}
}

func (s *session) searchFollowersLocked() {
	if s.now >= s.nextProbeTime+followerSearchInterval {
		s.searchLocked()
	}
}

// addMemberLocked returns the new member, or nil if the address is known.
func (s *session) addMemberLocked(address string) *member {
	if slices.ContainsFunc(s.members, func(m *member) bool { return m.address == address }) {
		return nil
	}
	added := &member{address: address}
	s.members = slices.Insert(s.members, rand.N(len(s.members)+1), added)
	return added
}

func (s *session) findMemberLocked(stream *transport.Stream) *member {
	for _, m := range s.members {
		if m.stream == stream {
			return m
		}
	}
	return nil
}

func (s *session) probeLocked(m *member) {
	if stream := s.client.streams.Stream(m.address); stream != m.stream {
		m.stream, m.state = stream, nil
	} else if s.now < m.probeExpiryTime {
		return
	}
	m.probeExpiryTime = s.now + probeTimeout
	s.message = callpb.Call{Kind: callpb.Call_PROBE, Cell: uint32(s.cell), RegionId: s.client.Map().RegionID()}
	if err := m.stream.Send(&s.message); err != nil {
		s.disconnectLocked(m, err)
	}
}

func (s *session) disconnectLocked(m *member, cause error) {
	m.stream, m.state, s.searchFailure = nil, nil, cause
	s.rescheduleReadsLocked(m)
}

func (s *session) handleProbeReplyLocked(stream *transport.Stream, reply *callpb.Reply) {
	m := s.findMemberLocked(stream)
	switch {
	case m == nil:
		return
	case reply.Error != nil:
		*m, s.searchFailure = member{address: m.address, readCount: m.readCount}, reply.Error
	default:
		m.state, m.hostsReplica, m.probeExpiryTime = reply.Replica, true, 0
		s.updateLeaderLocked(m)
	}
	if c := s.inFlight[reply.Id]; c != nil && c.termCheck != nil {
		s.addTermReportLocked(c, termReport{m, reply.Replica})
	}
}

// updateLeaderLocked acts on the new state of m. A session without a leader
// accepts any claim. If that is from a deposed leader, the answer of the real one
// replaces it, and meanwhile the deposed one can complete no call.
func (s *session) updateLeaderLocked(m *member) {
	if s.leader != nil && compareTerms(m.state, s.leader.state) <= 0 {
		if m.stream == s.leader.stream {
			s.leaderContactTime = s.now
		}
		return
	}
	if m.state.IsLeader {
		s.dropLeaderLocked(errLeaderReplaced)
		s.leader, s.leaderContactTime, s.searchFailure = new(*m), s.now, nil
		return
	}
	if m.state.LeaderAddress != "" {
		if added := s.addMemberLocked(m.state.LeaderAddress); added != nil {
			s.probeLocked(added)
		}
	}
}

func compareTerms(a, b *callpb.ReplicaState) int {
	return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Term, b.Term))
}

// dropLeaderLocked queues the calls in flight again, for the next leader.
func (s *session) dropLeaderLocked(cause error) {
	if s.leader == nil {
		return
	}
	s.client.counters.leadersLost.Add(1)
	s.leader, s.searchFailure = nil, cause
	for _, c := range s.inFlight {
		s.abandonAttemptLocked(c)
		s.enqueueLocked(c)
	}
}

func (s *session) handleClosedStream(stream *transport.Stream, cause error) {
	s.lock()
	defer s.unlock()
	if m := s.findMemberLocked(stream); m != nil {
		s.disconnectLocked(m, cause)
	}
	if s.leader != nil && s.leader.stream == stream {
		s.dropLeaderLocked(cause)
	}
}
