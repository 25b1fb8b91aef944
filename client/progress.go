package client

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// While all calls are slow, silenceTimeout becomes latencyToSilenceRatio times their latency, up to
	// maxSilenceTimeout. Probes for each of them would keep an overloaded region overloaded.
	latencyToSilenceRatio = 4
	maxSilenceTimeout     = 2 * time.Second
	// latencyWindow is the number of calls over which that latency is averaged.
	latencyWindow = 32
)

// recentLatency is a moving average over the answered attempts of a client, which may lose concurrent samples.
type recentLatency struct{ mean atomic.Int64 }

func (l *recentLatency) add(latency time.Duration) {
	mean := l.mean.Load()
	l.mean.Store(mean + (int64(latency)-mean)/latencyWindow)
}

func (l *recentLatency) getMean() time.Duration { return time.Duration(l.mean.Load()) }

func (l *recentLatency) getSilenceTimeout() time.Duration {
	return min(max(latencyToSilenceRatio*l.getMean(), silenceTimeout), maxSilenceTimeout)
}

var errLeaderReplaced = errors.New("a replica reported a later term or a better route")

// progress tracks how long a session has waited for its cell.
type progress struct {
	// waitStartTime is when the session began to wait for a result, or 0.
	waitStartTime time.Duration
	// outageTime is the latest tick at which the cell was not serving.
	outageTime time.Duration
}

func (p *progress) expectResult(now time.Duration) { p.waitStartTime = cmp.Or(p.waitStartTime, now) }

func (p *progress) recordResult(now time.Duration, remainingCallCount int) {
	p.waitStartTime = 0
	if remainingCallCount > 0 {
		p.waitStartTime = now
	}
}

func (p *progress) getWaitDuration(now time.Duration) time.Duration {
	return now - cmp.Or(p.waitStartTime, now)
}

func (s *session) isServingLocked() bool {
	return s.search.leader != nil && s.progress.getWaitDuration(s.now) < searchInterval
}

// checkProgressLocked looks for another leader, and then for another cell, while no results arrive. The
// session leaves a leader whose node answers only for one with a later term, so a slow leader causes no retries.
func (s *session) checkProgressLocked() {
	waitDuration := s.progress.getWaitDuration(s.now)
	if s.calls.len() == 0 || waitDuration < s.client.latency.getSilenceTimeout() {
		return
	}
	s.search.probeMembers(s.now, waitDuration)
	if waitDuration < searchInterval {
		return
	}
	s.progress.outageTime = s.now
	if s.needsOwnerSearchLocked(waitDuration) && s.owners.isRoundOver(s.now, waitDuration) {
		s.owners.startRound(s.now)
		s.client.maps.requestPoll()
	}
}

func (s *session) handleProbeReplyLocked(stream *transport.Stream, reply *callpb.Reply) {
	hadReplica := slices.ContainsFunc(s.search.members, s.search.mayRead)
	route := s.search.handleProbeReply(stream, reply, s.now, s.progress.getWaitDuration(s.now))
	if route != nil {
		s.dropLeaderLocked(errLeaderReplaced)
		s.search.leader, s.search.failure = route, nil
	} else if !hadReplica && slices.ContainsFunc(s.search.members, s.search.mayRead) {
		s.advanceHedgesLocked()
	}
}

// dropLeaderLocked queues the calls in flight again, for the next leader.
func (s *session) dropLeaderLocked(cause error) {
	if s.search.leader == nil {
		return
	}
	s.client.counters.leadersLost.Add(1)
	s.search.leader, s.search.failure = nil, cause
	s.repeatAttemptsLocked(func(first delivery) bool { return first.isLeader })
}

func (s *session) handleClosedStream(stream *transport.Stream, cause error) {
	s.lock()
	defer s.dispatchAndUnlock()
	s.handleClosedStreamLocked(stream, cause)
}

func (s *session) handleClosedStreamLocked(stream *transport.Stream, cause error) {
	if closed := s.search.findMember(stream); closed != nil {
		if s.search.isLeader(closed) {
			s.dropLeaderLocked(cause)
		}
		s.search.disconnectMember(closed, cause)
	}
	s.repeatAttemptsLocked(func(first delivery) bool { return first.stream == stream })
}

// handleRedialEnd lets the search for a leader start anew, because a node may have returned.
func (s *session) handleRedialEnd() {
	s.lock()
	defer s.dispatchAndUnlock()
	if s.search.isCellDown() {
		s.calls.advanceDueTimes((*call).getStateDeadline)
	}
	s.search.exhaustedMap, s.search.redialEndTime, s.search.nextProbeTime = nil, s.now, 0
}
