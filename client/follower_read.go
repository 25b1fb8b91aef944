package client

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/callpb"
)

// followerRunLength is the number of consecutive attempts that go to the same
// replica, so that they share frames.
const followerRunLength = 32

// sendToFollowerLocked reports whether it has sent the attempt of c to a
// follower. Only a first attempt qualifies, so the leader resolves any failure.
func (s *session) sendToFollowerLocked(c *call) bool {
	if !s.client.config.FollowerReads || c.attemptCount > 1 || !c.request.IsObjectRead() ||
		len(s.members) == 0 || cmp.Or(s.voterCount, len(s.members)) > 3 {
		return false
	}
	m := s.members[c.id/followerRunLength%uint64(len(s.members))]
	if m.state == nil && s.now >= s.nextProbeTime+followerSearchInterval {
		s.searchLocked()
	}
	if m.state == nil || m.address == s.leader.address {
		return false
	}
	message := &callpb.Call{
		Id: c.id, Cell: uint32(s.cell), Request: c.request, AllowFollower: true,
		TimeoutMilliseconds: uint32(silenceTimeout.Milliseconds()),
	}
	if sendCall(m.stream, message) != nil {
		return false
	}
	c.follower, s.mayAwaitFollowers = m, true
	return true
}

func (s *session) handleFollowerReplyLocked(c *call, reply *callpb.Reply) {
	if reply.Error != nil && reply.Error.Outcome != cellindexv1.Error_REJECTED {
		s.repeatOnLeaderLocked(c)
		return
	}
	// A follower's answer does not show that the session's leader still leads.
	waitStartTime := s.waitStartTime
	s.handleResultLocked(c, reply.Response, reply.Error)
	if s.callCount > 0 {
		s.waitStartTime = waitStartTime
	}
	s.client.counters.followerReads.Add(1)
}

// repeatOnLeaderLocked also avoids the follower until it next answers a probe.
func (s *session) repeatOnLeaderLocked(c *call) {
	c.follower.state = nil
	s.endAttemptLocked(c)
	s.enqueueLocked(c)
}

func (s *session) expireFollowerReadsLocked() {
	if !s.mayAwaitFollowers {
		return
	}
	s.mayAwaitFollowers = false
	for _, c := range s.inFlight {
		switch {
		case c.follower == nil:
		case c.follower.stream == nil || s.now-c.stateTime >= silenceTimeout:
			s.repeatOnLeaderLocked(c)
		default:
			s.mayAwaitFollowers = true
		}
	}
}
