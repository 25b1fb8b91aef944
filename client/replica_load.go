package client

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// This file measures what a read costs at each replica. See journal/replica-choice.md.

const (
	// hotReportLifetime is how long a replica counts as hot, and keeps its proxy, without a further reply.
	hotReportLifetime = 5 * time.Second
	// A latency stays valid for latencyToLifetimeRatio times its value. The slower a replica is, the rarer
	// are the reads that try it again. Beyond refreshInterval a lifetime at most doubles with each sample,
	// because one slow read may only have met an outage that has ended.
	latencyToLifetimeRatio = 16
	minLatencyLifetime     = 250 * time.Millisecond
	maxLatencyLifetime     = 10 * time.Second
	// timedReadTimeout ends the wait for a reply that may have been lost.
	timedReadTimeout = DefaultCallTimeout
	// refusalLatency is the sample of a refused read. A replica refuses none that would wait for less.
	refusalLatency = 250 * time.Millisecond
)

// replicaLoad is what one client observes of a replica's speed.
type replicaLoad struct {
	// pendingCost is the sum of call.getCost over the calls in flight.
	pendingCost int
	// latency is a moving average over the timed reads, which is valid until expiryTime. That is 0 without a sample.
	latency, expiryTime time.Duration
	lifetime            time.Duration
	// One read is timed at a time, until its reply arrives, even if another replica has answered it.
	// timedID is its Call.id, or 0.
	timedID       uint64
	timedSendTime time.Duration
	// hotEndTime is when the replica's report that it is hot expires.
	hotEndTime time.Duration
	// isQueueing is true if the latest read was refused, or spent most of its time in the replica's own queue.
	isQueueing bool
}

func (l *replicaLoad) isHot(now time.Duration) bool { return now < l.hotEndTime }

func (l *replicaLoad) recordReply(reply *callpb.Reply, now time.Duration) {
	l.hotEndTime = 0
	if reply.Hot {
		l.hotEndTime = now + hotReportLifetime
	}
}

// recordReadReply takes a reply of the replica itself, and reports whether that has refused the read.
func (l *replicaLoad) recordReadReply(reply *callpb.Reply, latency, now time.Duration) (isRefused bool) {
	isRefused = reply.Error.GetReason() == cellindexv1.Error_OVERLOADED
	if isRefused {
		l.addSample(max(latency, refusalLatency), now)
	}
	l.isQueueing = isRefused || time.Duration(reply.QueueDelayMilliseconds)*time.Millisecond > latency/2
	return isRefused
}

func (l *replicaLoad) isTiming(now time.Duration) bool {
	return l.timedID != 0 && now-l.timedSendTime < timedReadTimeout
}

func (l *replicaLoad) startTiming(id uint64, now time.Duration) {
	if !l.isTiming(now) {
		l.timedID, l.timedSendTime = id, now
	}
}

// endTiming does nothing unless id is that of the timed read.
func (l *replicaLoad) endTiming(id uint64, now time.Duration) {
	if id == l.timedID && id != 0 {
		l.timedID = 0
		l.addSample(now-l.timedSendTime, now)
	}
}

func (l *replicaLoad) addSample(sample, now time.Duration) {
	latency := l.getLatency(sample, now)
	l.latency = latency + (sample-latency)/4
	maxLifetime := min(max(2*l.lifetime, refreshInterval), maxLatencyLifetime)
	l.lifetime = min(max(latencyToLifetimeRatio*l.latency, minLatencyLifetime), maxLifetime)
	l.expiryTime = now + l.lifetime
}

func (l *replicaLoad) getLatency(defaultLatency, now time.Duration) time.Duration {
	if now >= l.expiryTime {
		return defaultLatency
	}
	return l.latency
}

// estimateLatency returns how long a new read would take. An expired latency is assumed to be low only
// while no read is timed, so a replica that was slow is tried again with one read. meanLatency alone would not
// do that, because it can be that of a slow leader.
func (l *replicaLoad) estimateLatency(meanLatency, now time.Duration) time.Duration {
	latency := l.latency
	if l.expiryTime == 0 {
		latency = meanLatency
	}
	if l.isTiming(now) {
		return max(latency, now-l.timedSendTime)
	}
	return l.getLatency(min(latency, meanLatency, maxUndelayedLatency), now)
}

// estimateLatencyLocked also counts the silence of m's node, and the wait for the bandwidth of the leader's link.
func (s *session) estimateLatencyLocked(m *member) time.Duration {
	latency := max(m.load.estimateLatency(s.client.readLatency.getMean(), s.now), m.stream.SilentDuration())
	if s.search.isLeader(m) {
		latency = max(latency, s.search.leader.window.getDelay(s.now))
	}
	return latency
}

func (s *session) endTimingLocked(reply *callpb.Reply) {
	for _, m := range s.search.members {
		m.load.endTiming(reply.Id, s.now)
	}
}
