package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// hotReportLifetime is how long a replica counts as hot, and keeps its proxy, without a further reply.
	hotReportLifetime = 5 * time.Second
	// A cell also counts as hot while this client alone has over hotCallCount calls in flight, and more than
	// one per minCallInterval of the round trip. The network alone keeps that many in flight.
	hotCallCount    = 64
	minCallInterval = 8 * time.Microsecond
	// loadSampleLifetime lets a replica that was slow, and so gets few reads, regain its share.
	loadSampleLifetime = 2 * time.Second
	// mutationCost is about the CPU time of a mutation on its leader, in GETs. See journal/saturated-cell.md.
	mutationCost = 8
	// maxFollowerFailureCount failures leave a read to the leader.
	maxFollowerFailureCount = 2
)

// readRouting is the part of a session that tells the leader about the reads of its followers.
type readRouting struct {
	// unreportedCount is the next value of Call.follower_read_count.
	unreportedCount uint32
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

// replicaLoad is what one client observes of a replica's speed.
type replicaLoad struct {
	// pendingCost is the sum of call.getCost over the calls in flight.
	pendingCost int
	// latency is a moving average over reads, of which the latest ended at sampleTime.
	latency, sampleTime time.Duration
	// hotEndTime is when the replica's report that it is hot expires.
	hotEndTime time.Duration
}

func (l *replicaLoad) isHot(now time.Duration) bool { return now < l.hotEndTime }

func (l *replicaLoad) recordReply(reply *callpb.Reply, now time.Duration) {
	l.hotEndTime = 0
	if reply.Hot {
		l.hotEndTime = now + hotReportLifetime
	}
}

func (l *replicaLoad) getLatency(defaultLatency, now time.Duration) time.Duration {
	if l.sampleTime == 0 || now-l.sampleTime > loadSampleLifetime {
		return defaultLatency
	}
	return l.latency
}

func (l *replicaLoad) addSample(sample, now time.Duration) {
	latency := l.getLatency(sample, now)
	l.latency, l.sampleTime = latency+(sample-latency)/4, now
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

// chooseReplicaLocked returns the first recipient of a call. The session must have a leader.
func (s *session) chooseReplicaLocked(c *call) *member {
	leader := s.search.leader.member
	if !c.mayUseFollower() || s.isSampleDueLocked(leader) {
		return leader
	}
	// The leader resolves any failure but its own overload.
	isHot := leader.load.isHot(s.now) || s.isBusyLocked() || s.client.config.FollowerReads
	isNew := c.attemptCount == 0 || c.failure.GetReason() == cellindexv1.Error_OVERLOADED
	mayLeaveLeader := (isHot || s.client.config.Zone != "") && isNew &&
		s.reads.unreportedCount < callpb.MaxFollowerReadCount && !s.limits.wasRefused(c, s.now)
	if mayLeaveLeader && !isHot {
		if inZone := s.findZoneReplicaLocked(leader); inZone != nil {
			return inZone
		}
	}
	isSpread := mayLeaveLeader && isHot
	if !isSpread && !s.isLateLocked(leader) {
		return leader
	}
	if drawn := s.drawReplicaLocked(c); drawn != nil && (isSpread || !s.isLateLocked(drawn)) {
		return drawn
	}
	return leader
}

// isLateLocked reports whether a new read would need a hedge, because m owes an answer or its link is full.
func (s *session) isLateLocked(m *member) bool {
	return s.client.checkHealth(m.stream) >= late ||
		s.search.isLeader(m) && s.client.hedges.isLate(s.search.leader.window.getDelay(s.now))
}

// drawReplicaLocked returns a replica that does not have the read c yet, or nil. The probability of each
// is inverse to its expected wait. If all clients took the best one, they would overload each in turn.
func (s *session) drawReplicaLocked(c *call) (drawn *member) {
	// The refresh precedes the draw, because it can disconnect a member.
	if slices.ContainsFunc(s.search.members, func(m *member) bool { return !s.search.mayRead(m) }) {
		s.search.refreshMembers(s.now)
	}
	totalWeight := 0.0
	for _, m := range s.search.members {
		if !s.search.mayRead(m) || c.wasSentTo(m) {
			continue
		}
		latency := max(m.load.getLatency(s.client.hedges.readLatency.getMean(), s.now), time.Microsecond)
		weight := s.getZoneWeightLocked(m) / (float64(1+m.load.pendingCost) * latency.Seconds())
		if s.isLateLocked(m) {
			weight *= lateReplicaWeight
		}
		totalWeight += weight
		if rand.Float64()*totalWeight <= weight {
			drawn = m
		}
	}
	return drawn
}

// lateReplicaWeight makes a late replica the last resort.
const lateReplicaWeight = 1e-9

// recordReadLocked measures the replicas of a read, whose delivery with answerIndex was answered.
func (s *session) recordReadLocked(c *call, answerIndex int) {
	for _, overtaken := range c.deliveries[:answerIndex] {
		// Its latency is unknown, and may be infinite.
		overtaken.member.load.addSample(4*(s.now-overtaken.sendTime), s.now)
	}
	answered := c.deliveries[answerIndex]
	answered.member.load.addSample(s.now-answered.sendTime, s.now)
	s.client.hedges.recordRead(s.now - answered.sendTime)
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
