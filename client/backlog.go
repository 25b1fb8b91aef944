package client

import (
	"time"

	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// This file finds a connection to the leader on which calls or replies wait for bandwidth. The leader
// keeps answering on it, and may exchange its small messages with the followers without any delay.

const (
	// Fewer calls than minBacklogCallCount are no sign of a backlog, and their delay causes no probe.
	minBacklogCallCount = 8
	// backlogAvoidanceDuration is how long calls go through a follower after a backlog.
	backlogAvoidanceDuration = 30 * time.Second
)

// checkBacklogLocked takes the reply to sent. After a slow one, it probes the route's node, which answers that
// at once. If the probe is slow too, a probe through a follower can overtake it and then replaces a direct
// route. A direct probe of the leader replaces a forwarded route in the same way.
func (s *session) checkBacklogLocked(sent delivery, reply *callpb.Reply) {
	route := s.search.leader
	latency := s.now - sent.sendTime - time.Duration(reply.QueueDelayMilliseconds)*time.Millisecond
	if route == nil || sent.stream != route.member.stream {
		return
	}
	// The first calls on a route are fast even if it lacks bandwidth.
	if latency < forwardTimeout && sent.sendTime >= route.startTime+forwardTimeout {
		route.nextBacklogCheckTime = 0
	}
	if latency < forwardTimeout || s.now < route.nextBacklogCheckTime || reply.Hot ||
		len(s.inFlight) < minBacklogCallCount {
		return
	}
	switch {
	case route.isBacklogged(s.now):
		s.search.probeMembers(s.now, s.now-route.backlogProbeTime)
	case !route.awaitsBacklogProbe && s.now >= route.backlogProbeTime+forwardTimeout:
		route.backlogProbeTime, route.awaitsBacklogProbe = s.now, true
		route.backlogProbeIdleDuration = sent.stream.GetReaderIdleDuration()
		s.search.sendProbe(route.member, &callpb.Call{})
	}
}

// isBacklogged counts a probe's delay only while the stream's reader waits for bytes. Otherwise the answer may wait
// for the client itself, and another route would only repeat the calls in flight and leave their outcomes unknown.
func (r *leaderRoute) isBacklogged(now time.Duration) bool {
	return r != nil && r.awaitsBacklogProbe && now-r.backlogProbeTime >= forwardTimeout &&
		r.member.stream.GetReaderIdleDuration()-r.backlogProbeIdleDuration >= forwardTimeout
}
