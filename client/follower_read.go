package client

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// busyReportLifetime is how long a leader counts as busy after it has said so.
	busyReportLifetime = time.Second
	// It also counts as busy while this client alone has busyCallCount calls in flight.
	busyCallCount = 64
	// A new leader counts as busy if busyBacklogCount calls wait for it. The other clients
	// have as many, and send them before any reply could ask for follower reads.
	busyBacklogCount = 8
	// Reads stay on one replica until it has a margin of more calls in flight than another, so that they
	// share frames. The margin shrinks with the calls in flight, because the margins of all clients add up.
	maxSwitchMargin     = 16
	switchMarginDivisor = 8
	// A queue delay of baseDelay doubles the weight of a replica's calls in flight.
	baseDelay = 150 * time.Millisecond
)

// readBalancer spreads the reads of a session over the replicas while the leader
// is busy. See journal/follower-reads.md.
type readBalancer struct {
	busyReportExpiryTime time.Duration
	leaderQueueDelay     time.Duration
	// target is the follower that receives reads, or nil for the leader.
	target *member
	// followerCallCount is the sum of the members' readCount.
	followerCallCount int
	// unreportedCount is the next value of Call.follower_read_count.
	unreportedCount uint32
}

// chooseFollower returns the follower for the next read, or nil for the leader.
func (b *readBalancer) chooseFollower(search *leaderSearch, inFlightCount int, now time.Duration) *member {
	leader := search.leader
	margin := min(inFlightCount/switchMarginDivisor, maxSwitchMargin)
	// The queue delay shows the calls of other clients, but is as old as it is long. It only scales the
	// count of calls in flight, or else all clients would choose one replica until its delay caught up.
	getLoad := func(follower *member, addedCount int) time.Duration {
		// The leader counts more, so that a client without calls in flight leaves it too.
		count, delay := inFlightCount-b.followerCallCount+margin+1, b.leaderQueueDelay
		if follower != nil {
			count, delay = follower.readCount, 0
			if now-follower.lastResultTime < busyReportLifetime {
				delay = follower.queueDelay
			}
		}
		return time.Duration(1+count+addedCount) * (baseDelay + delay)
	}
	var leastLoaded *member
	isTargetUsable, lacksFollower := b.target == nil, false
	for _, m := range search.members {
		switch {
		case m.stream == leader.stream:
		case m.state == nil || m.state.IsLeader || m.state.Incarnation != leader.state.Incarnation:
			// A member that last claimed to lead has not answered since it lost the leadership.
			// The replicas that a recovery has replaced may still confirm each other's reads.
			lacksFollower = true
		default:
			isTargetUsable = isTargetUsable || m == b.target
			if getLoad(m, 0) < getLoad(leastLoaded, 0) {
				leastLoaded = m
			}
		}
	}
	if !isTargetUsable || getLoad(b.target, 0) > getLoad(leastLoaded, margin) {
		b.target = leastLoaded
	}
	if lacksFollower {
		search.refreshMembers(now)
	}
	if b.target == nil || b.target.stream == nil {
		return nil
	}
	return b.target
}

func (b *readBalancer) recordLeaderReply(reply *callpb.Reply, now time.Duration) {
	b.leaderQueueDelay = getQueueDelay(reply)
	if reply.Busy {
		b.busyReportExpiryTime = now + busyReportLifetime
	}
}

func getQueueDelay(reply *callpb.Reply) time.Duration {
	return time.Duration(reply.QueueDelayMilliseconds) * time.Millisecond
}

// takeUnreportedCount returns the number of follower reads that request, on its way to the leader, represents.
func (b *readBalancer) takeUnreportedCount(request *cellindexv1.Request) (count uint32) {
	if b.unreportedCount > 0 && request.IsObjectRead() {
		count, b.unreportedCount = b.unreportedCount, 0
	}
	return count
}

// sendToFollowerLocked reports whether it has sent the attempt of c to a follower. The
// leader resolves any failure, except the loss of the previous leader.
func (s *session) sendToFollowerLocked(c *call) bool {
	b := &s.reads
	isBusy := s.now < b.busyReportExpiryTime || len(s.inFlight) > busyCallCount || s.client.config.FollowerReads
	hasFailed := c.hasTriedFollower || c.failure != nil && c.failure.Reason != cellindexv1.Error_NOT_LEADER
	if !isBusy || hasFailed || b.unreportedCount >= callpb.MaxFollowerReadCount || !c.request.IsObjectRead() {
		return false
	}
	follower := b.chooseFollower(&s.search, len(s.inFlight), s.now)
	if follower == nil {
		return false
	}
	s.message = callpb.Call{AllowFollower: true}
	if err := s.sendMessageLocked(follower.stream, c, c.getFollowerExpiryTime()); err != nil {
		return false
	}
	c.follower, c.hasTriedFollower = follower, true
	follower.readCount++
	b.followerCallCount++
	b.unreportedCount++
	s.scheduleCheckLocked(c)
	return true
}

func (s *session) handleFollowerReplyLocked(c *call, reply *callpb.Reply) {
	switch failure := reply.Error; {
	case failure == nil || failure.Outcome == cellindexv1.Error_REJECTED:
		c.follower.lastResultTime, c.follower.queueDelay = s.now, getQueueDelay(reply)
		// A follower's answer does not show that the session's leader still leads.
		previous := s.progress
		s.handleResultLocked(c, reply)
		if s.calls.len() > 0 {
			s.progress = previous
		}
		s.client.counters.followerReads.Add(1)
	case failure.Reason == cellindexv1.Error_OVERLOADED, failure.Reason == cellindexv1.Error_RATE_LIMITED:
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

// getFollowerReadDeadline returns the earliest time to give up on c.follower: once its node is
// silent, or the attempt has expired. A follower that is merely busy keeps its
// reads, because repeating them would double the work of an overloaded cell.
func (c *call) getFollowerReadDeadline(now time.Duration) time.Duration {
	if c.follower.stream == nil {
		return now
	}
	return min(now+silenceTimeout-c.follower.stream.SilentDuration(), c.getFollowerExpiryTime())
}

// getFollowerExpiryTime leaves a quarter of the remaining timeout for an attempt on the leader.
func (c *call) getFollowerExpiryTime() time.Duration {
	return c.expiryTime - (c.expiryTime-c.stateTime)/4
}
