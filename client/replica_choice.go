package client

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// This file chooses the replica of a read, by one estimate of each replica's latency:
//
//  1. A read goes to its preferred replica, unless another is much faster.
//  2. Otherwise, and if it prefers none, a replica is drawn by its expected wait.
//  3. A delayed follower gets it only if the leader is much slower, or is the bottleneck. Otherwise the leader's
//     calls may be waiting for that follower, which is then just as slow, and which each read would slow further.
//
// See journal/replica-choice.md.

const (
	// A cell is busy while this client alone has over hotCallCount calls in flight, and more than
	// one per minCallInterval of the round trip. The network alone keeps that many in flight.
	hotCallCount    = 64
	minCallInterval = 8 * time.Microsecond
	// A replica is much faster than one whose latency exceeds slowFactor times its own, plus a margin. The leader's
	// is the larger, because a read on a follower costs more CPU time.
	slowFactor     = 2
	followerMargin = 5 * time.Millisecond
	leaderMargin   = 15 * time.Millisecond
	// maxUndelayedLatency is also the delay from which a busy replica reports that it is hot.
	maxUndelayedLatency = 40 * time.Millisecond
	unlimitedLatency    = time.Duration(math.MaxInt64)
	// mutationCost is about the CPU time of a mutation on its leader, in GETs. See journal/saturated-cell.md.
	mutationCost = 8
	// maxFollowerFailureCount failures leave a read to the leader.
	maxFollowerFailureCount = 2
)

// readRouting is the part of a session that accounts for the reads of its followers.
type readRouting struct {
	// unreportedCount is the next value of Call.follower_read_count.
	unreportedCount uint32
	// hedgeDebt limits the hedges of this cell.
	hedgeDebt int
}

// isSampleDueLocked reports whether leader must get the next read, even if that needs a hedge. Its
// load report and rate limits would otherwise miss reads while it is slow.
func (s *session) isSampleDueLocked(leader *member) bool {
	return s.reads.unreportedCount == callpb.MaxFollowerReadCount && s.client.checkHealth(leader.stream) < silent
}

func (r *readRouting) takeUnreportedCount() (count uint32) {
	count, r.unreportedCount = r.unreportedCount, 0
	return count
}

func (c *call) getCost() int {
	if c.isMutation {
		return mutationCost
	}
	return 1
}

func (c *call) mayUseFollower() bool {
	return c.isObjectRead && c.followerFailureCount < maxFollowerFailureCount && c.handoffProof == nil
}

// isBusyLocked reports whether more calls are in flight than the round trip explains. The session must have a leader.
func (s *session) isBusyLocked() bool {
	explainedCount := min(int(s.search.leader.minReadLatency/minCallInterval), maxAccountWindow/4)
	return len(s.inFlight) > max(hotCallCount, explainedCount)
}

// getMuchLowerLatency returns the highest latency of a follower that is much faster than the leader.
func getMuchLowerLatency(leaderLatency time.Duration) time.Duration {
	return (leaderLatency - leaderMargin) / slowFactor
}

// chooseReplicaLocked returns the first recipient of a call. The session must have a leader.
func (s *session) chooseReplicaLocked(c *call) *member {
	leader := s.search.leader.member
	if !c.mayUseFollower() || s.isSampleDueLocked(leader) {
		return leader
	}
	// The leader resolves any failure but its own overload.
	isNew := c.attemptCount == 0 || c.failure.GetReason() == cellindexv1.Error_OVERLOADED
	isSpread := leader.load.isHot(s.now) || s.isBusyLocked() || s.client.config.FollowerReads
	mayPreferFollower := (isSpread || s.client.config.Zone != "") && isNew &&
		s.reads.unreportedCount < callpb.MaxFollowerReadCount && !s.limits.wasRefused(c, s.now)
	leaderLatency := s.estimateLatencyLocked(leader)
	maxFollowerLatency := getMuchLowerLatency(leaderLatency)
	if mayPreferFollower && isSpread {
		maxFollowerLatency = max(maxFollowerLatency, maxUndelayedLatency)
		if s.isLeaderTheBottleneckLocked() {
			maxFollowerLatency = unlimitedLatency
		}
	} else if mayPreferFollower {
		maxZoneLatency := min(slowFactor*leaderLatency+followerMargin, maxUndelayedLatency)
		if inZone := s.findZoneReplicaLocked(leader, maxZoneLatency); inZone != nil {
			return inZone
		}
	}
	if maxFollowerLatency <= 0 {
		return leader
	}
	return cmp.Or(s.drawReplicaLocked(c, maxFollowerLatency), leader)
}

// isLeaderTheBottleneckLocked reports whether the leader is hot or saturated, and no follower can be the cause:
// its reads wait in its own queue, or it depends on no single follower.
func (s *session) isLeaderTheBottleneckLocked() bool {
	leader := s.search.leader.member
	if !leader.load.isHot(s.now) && !s.isSaturatedLocked(leader) {
		return false
	}
	if leader.load.isQueueing {
		return true
	}
	answeringCount := 0
	for _, m := range s.search.members {
		if s.search.mayRead(m) && m.stream.SilentDuration() < s.client.latency.getSilenceTimeout() {
			answeringCount++
		}
	}
	return answeringCount > s.checks.voterCount/2+1
}

// drawReplicaLocked returns a replica that does not have the read c yet, or nil. The probability of each
// is inverse to its expected wait. If all clients took the best one, they would overload each in turn.
func (s *session) drawReplicaLocked(c *call, maxFollowerLatency time.Duration) (drawn *member) {
	// The refresh precedes the draw, because it can disconnect a member.
	if slices.ContainsFunc(s.search.members, func(m *member) bool { return !s.search.mayRead(m) }) {
		s.search.refreshMembers(s.now)
	}
	totalWeight := 0.0
	for _, m := range s.search.members {
		if !s.search.mayRead(m) || c.wasSentTo(m) {
			continue
		}
		latency := max(s.estimateLatencyLocked(m), time.Microsecond)
		if latency > maxFollowerLatency && !s.search.isLeader(m) {
			continue
		}
		weight := s.getZoneWeightLocked(m) / (float64(1+m.load.pendingCost) * latency.Seconds())
		totalWeight += weight
		if rand.Float64()*totalWeight <= weight {
			drawn = m
		}
	}
	return drawn
}

// moveRefusedReadLocked repeats a read that the leader has refused at a follower which is much faster, and reports
// whether there is one. The cell then has capacity for the read's account, which must not be throttled.
func (s *session) moveRefusedReadLocked(c *call, leader *member) (isMoved bool) {
	if !c.mayUseFollower() || c.attemptCount > 1 {
		return false
	}
	follower := s.drawReplicaLocked(c, getMuchLowerLatency(s.estimateLatencyLocked(leader)))
	if follower == nil {
		return false
	}
	flow := c.flow
	c.flow = nil
	s.endAttemptLocked(c)
	s.startAttemptLocked(c, flow, follower)
	return true
}

// recordReadLocked counts a read whose delivery with answerIndex was answered.
func (s *session) recordReadLocked(c *call, answerIndex int) {
	answered := c.deliveries[answerIndex]
	s.recordReadLatencyLocked(s.now-answered.sendTime, answered.isInDebt)
	if !answered.isLeader {
		s.client.counters.followerReads.Add(1)
	} else if route := s.search.leader; route != nil {
		latency := max(s.now-answered.sendTime, 1)
		route.minReadLatency = min(cmp.Or(route.minReadLatency, latency), latency)
	}
	if !c.deliveries[0].isLeader {
		s.reads.unreportedCount = min(s.reads.unreportedCount+1, callpb.MaxFollowerReadCount)
	}
	// A leader has charged any read that it has received, also as a hedge.
	if !c.isCharged {
		s.limits.addFollowerRead(c, s.now)
	}
}

// failFollowerReadLocked repeats a read whose first recipient, a follower, has not answered it.
func (s *session) failFollowerReadLocked(c *call, failure *cellindexv1.Error) {
	if failure.Reason == cellindexv1.Error_NOT_LEADER {
		c.deliveries[0].member.state = nil // It gets no reads until it next answers a probe.
	}
	c.followerFailureCount++
	s.endAttemptLocked(c)
	s.enqueueLocked(c)
}
