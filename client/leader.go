package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// The interval between probe rounds is the length of the outage so far divided
	// by probeIntervalDivisor, which bounds the share that the client adds to it.
	probeIntervalDivisor = 16
	// After probeTimeout an unanswered probe is repeated. A stream to a machine that has
	// lost power can stay open until something more is sent on it.
	probeTimeout = callpb.MaxProbeHoldDuration + searchInterval

	// maxMembers bounds the nodes that a session remembers beyond those in the map.
	maxMembers = 8
)

// member is a node that may host a replica of the session's cell.
type member struct {
	address string
	// stream carried the latest probe.
	stream *transport.Stream
	// state is the latest answer on stream, or nil if there is none to rely on.
	state *callpb.ReplicaState
	// stateTime is when state last changed.
	stateTime time.Duration
	// probeExpiryTime is 0 unless a probe awaits its answer. No other is sent on stream
	// before then, so that the clients of a slow node do not add to its load.
	probeExpiryTime time.Duration
	// hostsReplica is the node's latest answer about the cell. It outlasts the stream,
	// so that the session can find the node again if the map is wrong.
	hostsReplica bool
	load         replicaLoad
	proxy        proxyRoute
	checks       checkLink
}

// leaderRoute is the way to a replica that has claimed the leadership.
type leaderRoute struct {
	// Invariant: member.stream is not nil.
	member *member
	// state.Forwarded means that member is a follower, which forwards the calls.
	state *callpb.ReplicaState
	// startTime is when the session found the route.
	startTime time.Duration
	// minReadLatency estimates the round trip. It is 0 until a read has been answered.
	minReadLatency time.Duration
	window         sendWindow
	// backlogProbeTime is the time of the last probe of checkBacklogLocked.
	backlogProbeTime   time.Duration
	awaitsBacklogProbe bool
	// backlogProbeIdleDuration is the stream's GetReaderIdleDuration at backlogProbeTime.
	backlogProbeIdleDuration time.Duration
	// A direct route that has replaced a backlogged one is kept until nextBacklogCheckTime or a fast reply.
	// That bounds the route changes of a client whose own link is the bottleneck.
	nextBacklogCheckTime time.Duration
	// A forwarded route that works is kept until directRouteTime.
	directRouteTime time.Duration
	// nextPingTime limits the pings of repeatPing.
	nextPingTime time.Duration
}

// repeatPing pings a node that owes no message. Its SilentDuration would stay 0 if it were cut off after a pong
// or after the reply to another call.
func (r *leaderRoute) repeatPing(now time.Duration) {
	if stream := r.member.stream; now >= r.nextPingTime && stream.SilentDuration() == 0 {
		r.nextPingTime = now + forwardTimeout
		stream.EnsurePing()
	}
}

func (r *leaderRoute) mayBecomeDirect(now time.Duration) bool {
	return r.state.Forwarded && now >= r.directRouteTime
}

// leaderSearch finds the leader of one cell. The session's mutex guards it.
type leaderSearch struct {
	client  *Client
	session *session
	cell    CellID
	// members is in random order, which spreads forwarded calls over the nodes.
	members []*member
	// leader is nil while none is known.
	leader *leaderRoute
	// incarnation is the highest that a member has reported.
	incarnation uint64
	// successor is nil unless the answer to probeSuccessor is pending.
	successor *member
	// failure is the latest reason for having no leader.
	failure                               error
	nextProbeTime, nextForwardedProbeTime time.Duration
	// exhaustedMap is nil unless the latest round, which used that map, found every node down.
	// No round is needed then until the map changes or a redial ends.
	exhaustedMap *routing.Map
	// redialEndTime is the time of the latest session.handleRedialEnd.
	redialEndTime time.Duration
}

func (l *leaderSearch) isCellDown() bool { return l.exhaustedMap != nil }

func (l *leaderSearch) isLeader(m *member) bool { return l.leader != nil && l.leader.member == m }

// mayRead excludes the replicas that a recovery has replaced, which may still confirm each other's reads.
func (l *leaderSearch) mayRead(m *member) bool {
	return l.isLeader(m) || m.state != nil && m.state.Incarnation == l.incarnation
}

// hasContact reports whether the leader's node answers.
func (l *leaderSearch) hasContact() bool {
	return l.leader != nil && l.client.checkHealth(l.leader.member.stream) < silent
}

// probeMembers probes every node that may host a replica, unless it did so recently.
func (l *leaderSearch) probeMembers(now, outageDuration time.Duration) {
	if now < l.nextProbeTime {
		return
	}
	routingMap, searchDuration := l.client.getMap(), min(outageDuration, now-l.redialEndTime)
	if routingMap != l.exhaustedMap {
		l.nextProbeTime = now + l.getProbeInterval(searchDuration)
		l.runRound(routingMap, now, outageDuration)
	}
	if l.isCellDown() {
		l.nextProbeTime = now + max(searchInterval, l.client.stalls.getMinInterval(outageDuration))
	}
}

func (l *leaderSearch) getProbeInterval(searchDuration time.Duration) time.Duration {
	interval := min(max(searchDuration/probeIntervalDivisor, tickInterval/2), searchInterval)
	return max(interval, l.client.stalls.getMinInterval(searchDuration))
}

func (l *leaderSearch) runRound(routingMap *routing.Map, now, outageDuration time.Duration) {
	for _, m := range l.members {
		if m.stream != nil && m.stream.Err() != nil && !l.isLeader(m) {
			l.disconnectMember(m, m.stream.Err())
		}
	}
	isFull := len(l.members) > maxMembers
	l.members = slices.DeleteFunc(l.members, func(m *member) bool {
		return m.stream == nil && (!m.hostsReplica || isFull)
	})
	for _, node := range routingMap.CellNodes(l.cell) {
		l.addMember(node.Address)
	}
	if l.leader == nil {
		l.exhaustedMap = routingMap // probeMember resets it.
	}
	for _, m := range l.members {
		// A probe would only add to the load of a slow leader. The followers report a new one.
		if !l.isLeader(m) || l.leader.state.Forwarded && m.stream.Err() == nil {
			l.probeMember(m, now)
		}
	}
	if l.leader != nil && outageDuration >= forwardTimeout {
		l.leader.repeatPing(now)
	}
	hasDirectBacklog := l.leader.isBacklogged(now) && !l.leader.state.Forwarded
	if (l.isUnreachable(outageDuration) || hasDirectBacklog) && now >= l.nextForwardedProbeTime {
		l.probeThroughFollowers(now)
	}
}

// probeSuccessor probes the node that a former leader has named, and postpones the next round until it
// answers. A leadership transfer then costs each client one probe instead of two rounds.
func (l *leaderSearch) probeSuccessor(nodeName string, now time.Duration) {
	node, _ := l.client.getMap().Node(nodeName)
	for _, m := range l.members {
		if m.address == node.Address && now >= m.probeExpiryTime {
			l.successor, l.nextProbeTime = m, now+l.client.latency.getSilenceTimeout()
			m.state = nil
			l.probeMember(m, now)
		}
	}
}

// resumeRounds ends the wait of probeSuccessor if it was for m.
func (l *leaderSearch) resumeRounds(m *member) {
	if m == l.successor && m != nil {
		l.successor, l.nextProbeTime = nil, 0
	}
}

// isUnreachable reports whether the session should look for a route through a follower.
func (l *leaderSearch) isUnreachable(outageDuration time.Duration) bool {
	if l.leader == nil {
		return outageDuration >= forwardTimeout
	}
	return l.client.checkHealth(l.leader.member.stream) >= unreachable
}

// hasOvertakenRoute reports whether the latest probe through the followers has overtaken a ping or probe on
// the current route. If all links of the leader's node are slow, it has not, and a follower is no better route.
func (l *leaderSearch) hasOvertakenRoute(now time.Duration) bool {
	probeTime := l.nextForwardedProbeTime - refreshInterval
	silenceStartTime := now - l.leader.member.stream.SilentDuration()
	return probeTime-silenceStartTime >= forwardTimeout-silenceTimeout || l.leader.isBacklogged(probeTime)
}

// awaitsNamedLeader reports whether m has named a leader too recently for an overloaded node to have
// answered. Further probes would only delay that answer. It is false while the client's calls are fast.
func (l *leaderSearch) awaitsNamedLeader(m *member, now time.Duration) bool {
	leaderAddress := m.state.GetLeaderAddress()
	return leaderAddress != "" && leaderAddress != m.address &&
		now-m.stateTime < l.client.latency.getSilenceTimeout()-silenceTimeout
}

func (l *leaderSearch) probeThroughFollowers(now time.Duration) {
	for _, m := range l.members {
		if m.state.GetLeaderAddress() != "" && !l.awaitsNamedLeader(m, now) {
			l.nextForwardedProbeTime = now + refreshInterval
			l.sendProbe(m, &callpb.Call{Forward: true})
		}
	}
}

// refreshMembers is probeMembers for a session that has a leader.
func (l *leaderSearch) refreshMembers(now time.Duration) {
	if now >= l.nextProbeTime+refreshInterval {
		l.probeMembers(now, 0)
	}
}

// addMember returns the new member, or nil if the address is known.
func (l *leaderSearch) addMember(address string) *member {
	if slices.ContainsFunc(l.members, func(m *member) bool { return m.address == address }) {
		return nil
	}
	added := &member{address: address}
	l.members = slices.Insert(l.members, rand.N(len(l.members)+1), added)
	return added
}

func (l *leaderSearch) findMember(stream *transport.Stream) *member {
	for _, m := range l.members {
		if m.stream == stream {
			return m
		}
	}
	return nil
}

func (l *leaderSearch) probeMember(m *member, now time.Duration) {
	stream := m.stream
	if !l.isLeader(m) {
		var err error
		if stream, err = l.client.nodes.getStream(m.address, l.session); err != nil {
			l.disconnectMember(m, err)
			return
		}
	}
	l.exhaustedMap = nil
	if stream != m.stream {
		m.stream, m.state, m.checks = stream, nil, checkLink{}
	} else if now < m.probeExpiryTime || l.awaitsNamedLeader(m, now) {
		return
	}
	m.probeExpiryTime = now + probeTimeout
	l.sendProbe(m, &callpb.Call{KnownState: m.state})
}

func (l *leaderSearch) sendProbe(m *member, probe *callpb.Call) {
	probe.Kind, probe.Cell, probe.RegionId = callpb.Call_PROBE, uint32(l.cell), l.client.getMap().RegionID()
	probe.Zone = l.client.config.Zone
	if err := m.stream.Send(probe); err != nil && !l.isLeader(m) {
		l.disconnectMember(m, err)
	}
}

func (l *leaderSearch) disconnectMember(m *member, cause error) {
	m.stream, m.state, m.load.timedID, l.failure = nil, nil, 0, cause
	l.resumeRounds(m)
}

// handleProbeReply returns the route that must replace l.leader, or nil.
//
// A session without a leader accepts any claim. If that is from a deposed leader, the
// answer of the real one replaces it, and meanwhile the deposed one can complete no call.
func (l *leaderSearch) handleProbeReply(
	stream *transport.Stream, reply *callpb.Reply, now, outageDuration time.Duration,
) *leaderRoute {
	m, state := l.findMember(stream), reply.Replica
	l.resumeRounds(m)
	if l.isLeader(m) {
		l.leader.awaitsBacklogProbe = false
	}
	switch {
	case m == nil, reply.Error != nil && state.Forwarded:
		return nil
	case reply.Error != nil:
		m.hostsReplica, m.probeExpiryTime = false, 0
		if !l.isLeader(m) {
			l.disconnectMember(m, reply.Error)
		}
		return nil
	case !state.Forwarded:
		if !state.EqualVT(m.state) {
			m.stateTime = now
		}
		m.state, m.hostsReplica, m.probeExpiryTime = state, true, 0
	}

	l.incarnation = max(l.incarnation, state.Incarnation)
	order := 1
	if l.leader != nil {
		order = cmp.Or(
			cmp.Compare(state.Incarnation, l.leader.state.Incarnation),
			cmp.Compare(state.Term, l.leader.state.Term))
	}
	isUnreachable := l.isUnreachable(outageDuration)
	switch {
	case order < 0, order == 0 && l.isLeader(m), order == 0 && state.Forwarded && !l.hasOvertakenRoute(now):
	case state.IsLeader && (order > 0 || isUnreachable || !state.Forwarded && l.leader.mayBecomeDirect(now)):
		return &leaderRoute{member: m, state: state, startTime: now}
	case state.IsLeader && l.leader.isBacklogged(now) && !state.Forwarded:
		return &leaderRoute{
			member: m, state: state, startTime: now, nextBacklogCheckTime: now + backlogAvoidanceDuration,
		}
	case state.IsLeader && l.leader.isBacklogged(now) && !l.leader.state.Forwarded:
		return &leaderRoute{member: m, state: state, startTime: now, directRouteTime: now + backlogAvoidanceDuration}
	case state.LeaderAddress != "" && !state.Forwarded:
		added := l.addMember(state.LeaderAddress)
		if added != nil {
			l.probeMember(added, now)
		}
	}
	return nil
}
