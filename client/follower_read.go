package client

import (
	"cmp"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// busyReportLifetime is how long a leader counts as busy after it has said so.
	busyReportLifetime = time.Second
	// Reads stay on one replica until it has switchMargin more calls in flight than
	// another, so that they share frames.
	switchMargin = 16
	// A congested follower's frame interval adds to the calls in flight. A client that
	// alternated between two such followers would send twice as many frames.
	congestedSwitchMargin = 48
)

// readBalancer is the part of a session that spreads reads over the replicas
// while the leader is busy. See journal/follower-reads.md.
type readBalancer struct {
	busyReportExpiryTime time.Duration
	// readTarget is the follower that receives reads, or nil for the leader.
	readTarget *member
	// followerCallCount is the sum of the members' readCount.
	followerCallCount int
	// unreportedReadCount is the next value of Call.follower_read_count.
	unreportedReadCount uint32
}

func (s *session) recordLeaderLoadLocked(reply *callpb.Reply) {
	if reply.Busy {
		s.busyReportExpiryTime = s.now + busyReportLifetime
	}
}

// mayUseFollowerLocked accepts only a first attempt, so the leader resolves any failure.
func (s *session) mayUseFollowerLocked(c *call) bool {
	return (s.now < s.busyReportExpiryTime || s.client.config.FollowerReads) && c.attemptCount == 1 &&
		s.unreportedReadCount < callpb.MaxFollowerReadCount && c.request.IsObjectRead() &&
		cmp.Or(s.voterCount, len(s.members)) <= 3
}

// sendToFollowerLocked reports whether it has sent the attempt of c to a follower.
func (s *session) sendToFollowerLocked(c *call) bool {
	if !s.mayUseFollowerLocked(c) {
		return false
	}
	s.updateReadTargetLocked()
	if s.readTarget == nil {
		return false
	}
	s.message = callpb.Call{AllowFollower: true}
	if s.sendMessageLocked(s.readTarget.stream, c) != nil {
		return false
	}
	c.follower = s.readTarget
	c.follower.readCount++
	s.followerCallCount++
	s.unreportedReadCount++
	s.scheduleCheckLocked(c)
	return true
}

func (s *session) updateReadTargetLocked() {
	// The search removes and disconnects members, so it precedes the choice.
	if slices.ContainsFunc(s.members, func(m *member) bool { return m.address != s.leader.address && !s.isFollowerLocked(m) }) {
		s.searchFollowersLocked()
	}
	var leastLoaded *member
	isTargetUsable := s.readTarget == nil
	for _, m := range s.members {
		if !s.isFollowerLocked(m) {
			continue
		}
		isTargetUsable = isTargetUsable || m == s.readTarget
		if s.getLoadLocked(m) < s.getLoadLocked(leastLoaded) {
			leastLoaded = m
		}
	}
	margin := switchMargin
	if s.readTarget != nil && s.readTarget.isCongested {
		margin = congestedSwitchMargin
	}
	if !isTargetUsable || s.getLoadLocked(s.readTarget) >= s.getLoadLocked(leastLoaded)+margin {
		s.readTarget = leastLoaded
	}
}

// isFollowerLocked excludes the replicas of an incarnation that a recovery has
// replaced, which may still confirm each other's reads.
func (s *session) isFollowerLocked(m *member) bool {
	return m.address != s.leader.address && m.state != nil && m.state.Incarnation == s.leader.state.Incarnation
}

// getLoadLocked returns the calls in flight to follower, or to the leader if that
// is nil. The leader counts switchMargin more, so that a client with few calls in
// flight leaves it too.
func (s *session) getLoadLocked(follower *member) int {
	if follower == nil {
		return len(s.inFlight) - s.followerCallCount + switchMargin
	}
	return follower.readCount
}

// takeUnreportedReadCountLocked returns the number of follower reads that c, on
// its way to the leader, represents.
func (s *session) takeUnreportedReadCountLocked(c *call) (count uint32) {
	if s.unreportedReadCount > 0 && c.request.IsObjectRead() {
		count, s.unreportedReadCount = s.unreportedReadCount, 0
	}
	return count
}

func (s *session) handleFollowerReplyLocked(c *call, reply *callpb.Reply) {
	c.follower.isCongested = reply.FrameIntervalMicroseconds > 0
	switch failure := reply.Error; {
	case failure == nil || failure.Outcome == cellindexv1.Error_REJECTED:
		c.follower.lastResultTime = s.now
		// A follower's answer does not show that the session's leader still leads.
		waitStartTime := s.waitStartTime
		s.handleResultLocked(c, reply.Response, failure)
		if s.calls.len() > 0 {
			s.waitStartTime = waitStartTime
		}
		s.client.counters.followerReads.Add(1)
	case failure.Reason == cellindexv1.Error_OVERLOADED:
		s.repeatAttemptLocked(c)
	default:
		s.failFollowerReadLocked(c)
	}
}

// failFollowerReadLocked repeats c, and avoids its follower until that next answers a probe.
func (s *session) failFollowerReadLocked(c *call) {
	c.follower.state = nil
	s.repeatAttemptLocked(c)
}

// getFollowerReadDeadline returns when to give up on c.follower: once it is silent, or
// the read has used half of its timeout. A follower that is merely busy keeps its reads.
func (c *call) getFollowerReadDeadline() time.Duration {
	if c.follower.stream == nil {
		return 0
	}
	return min(max(c.stateTime, c.follower.lastResultTime)+silenceTimeout, (c.stateTime+c.expiryTime)/2)
}

// rescheduleReadsLocked follows the loss of the stream to follower.
func (s *session) rescheduleReadsLocked(follower *member) {
	if follower.readCount == 0 {
		return
	}
	for _, c := range s.inFlight {
		if c.follower == follower {
			s.scheduleCheckLocked(c)
		}
	}
}
