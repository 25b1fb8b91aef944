package callserver

import (
	"fmt"
	"math"
	"time"

	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// This file holds a proxy's one record of each node to which it forwards, and all verdicts on that connection.
// See journal/proxies.md and journal/connection-health.md.

const (
	replicaCheckInterval = 100 * time.Millisecond
	// A replica is pinged once it has owed a reply and sent nothing for replicaPingDelay.
	replicaPingDelay = 2 * replicaCheckInterval
	// replicaPingTimeout covers two retransmissions of a ping or a dial. Neither waits in the cell's queue.
	replicaPingTimeout = 900 * time.Millisecond
	// maxLeaderSilence gives the stream's own ping at least 0.5 s. A client forwards a probe every second,
	// so one arrives before the silent stream fails and is replaced.
	maxLeaderSilence = transport.MaxPingDelay + 500*time.Millisecond
	// maxSilenceSample limits what a period without forwarded calls adds to replicaLink.silence.
	maxSilenceSample = 2 * time.Second

	// backlogPingID is the ID of no forwarded call.
	backlogPingID = math.MaxUint64
)

var errReplicaUnreachable = fmt.Errorf("the replica has answered no dial or ping for %v", replicaPingTimeout)

// replicaLink describes the connection to one address, across the streams that fail and are replaced.
// The proxy's mutex guards it.
type replicaLink struct {
	stream *transport.Stream
	// replyTime is a moving average on stream.
	replyTime time.Duration
	// The backlog ping waits behind the calls and replies on stream. Any reply would answer a ping of the transport.
	backlogPingTime   time.Time
	awaitsBacklogPing bool

	// silence is the time for which calls to a leader have met only streams that never answered, as of sampleTime.
	silence    time.Duration
	sampleTime time.Time
	// refusesCalls is true from a lost ping or dial until the next answer.
	refusesCalls bool
}

// getLinkLocked starts the measurements anew if stream has replaced that of the link.
func (p *proxy) getLinkLocked(stream *transport.Stream) *replicaLink {
	link := p.links[stream.PeerAddress()]
	if link == nil {
		link = &replicaLink{}
		p.links[stream.PeerAddress()] = link
	}
	if link.stream != stream && (link.stream == nil || link.stream.Err() != nil) {
		if link.stream != nil && link.stream.HasAnswered() {
			link.silence, link.sampleTime = 0, time.Time{}
		}
		link.stream, link.replyTime, link.awaitsBacklogPing = stream, hotCallDelay, false
	}
	return link
}

// checkLeader returns what a follower reports before it forwards a call to its leader on stream.
func (p *proxy) checkLeader(stream *transport.Stream, now time.Time) replica.LeaderFault {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	link := p.getLinkLocked(stream)
	hasTimedOut, backlogDelay := link.recordSilence(now), link.measureBacklog(now)
	switch {
	case hasTimedOut || stream.IsUnreachable(replicaPingTimeout):
		return replica.LeaderUnreachable
	case stream.SilentDuration() >= maxLeaderSilence:
		return replica.LeaderSilent
	case backlogDelay >= replicaPingTimeout:
		return replica.LeaderBacklogged
	}
	return replica.NoLeaderFault
}

// recordSilence returns true once for each transport.MaxAddressSilence without an answer.
func (l *replicaLink) recordSilence(now time.Time) (hasTimedOut bool) {
	if l.stream.HasAnswered() {
		l.silence = 0
	} else if !l.sampleTime.IsZero() {
		l.silence += min(now.Sub(l.sampleTime), maxSilenceSample)
	}
	l.sampleTime = now
	if hasTimedOut = l.silence >= transport.MaxAddressSilence; hasTimedOut {
		l.silence = 0
	}
	return hasTimedOut
}

// measureBacklog returns the age of the unanswered backlog ping. If there is none, it may queue one.
func (l *replicaLink) measureBacklog(now time.Time) time.Duration {
	switch age := now.Sub(l.backlogPingTime); {
	case l.awaitsBacklogPing:
		return age
	case age < replicaCheckInterval || !l.stream.HasAnswered():
		// The first answer follows a handshake, for which an overloaded node can take seconds.
	case l.stream.Queue(&callpb.Call{Kind: callpb.Call_PING, Id: backlogPingID}) == nil:
		// The forwarded call flushes the stream.
		l.backlogPingTime, l.awaitsBacklogPing = now, true
	}
	return 0
}

func (p *proxy) recordBacklogAnswer(stream *transport.Stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getLinkLocked(stream).awaitsBacklogPing = false
}

func (p *proxy) scheduleCheckLocked() {
	if !p.isCheckScheduled && len(p.pending) > 0 {
		p.isCheckScheduled = true
		time.AfterFunc(replicaCheckInterval, p.checkReplicas)
	}
}

func (p *proxy) checkReplicas() {
	longestWaits, now := make(map[*transport.Stream]time.Duration), time.Now()
	p.mutex.Lock()
	for _, forwarded := range p.pending {
		longestWaits[forwarded.replica] = max(longestWaits[forwarded.replica], now.Sub(forwarded.arrivalTime))
	}
	p.isCheckScheduled = false
	p.scheduleCheckLocked()
	p.mutex.Unlock()
	for stream, longestWait := range longestWaits {
		p.checkReplica(stream, longestWait)
	}
}

// checkReplica returns the calls on stream to their clients if it has lost a ping or a dial. The stream would fail
// only after 3 s, and each redial would hold further calls for 2 s. It stays open, so a short loss costs no handshake.
func (p *proxy) checkReplica(stream *transport.Stream, longestWait time.Duration) {
	var pingAge time.Duration
	// SilentDuration stays 0 if the replica is cut off after a pong or after the reply to another call.
	needsPing := stream.SilentDuration() >= replicaPingDelay || longestWait >= replicaPingTimeout
	if stream.HasAnswered() && needsPing {
		pingAge = stream.EnsurePing()
	}
	// Clients must not repeat their calls directly at a replica that is only short of CPU.
	isPingLost := pingAge >= replicaPingTimeout && !stream.IsAcknowledged()
	if !isPingLost && !stream.IsUnreachable(replicaPingTimeout) {
		return
	}
	p.mutex.Lock()
	p.getLinkLocked(stream).refusesCalls = true
	p.mutex.Unlock()
	p.failCalls(stream, errReplicaUnreachable)
}

// checkReachable fails from when checkReplica has found a replica unreachable until that answers a ping.
func (p *proxy) checkReachable(stream *transport.Stream) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	link := p.getLinkLocked(stream)
	if link.refusesCalls && (!stream.HasAnswered() || stream.SilentDuration() >= replicaPingDelay) {
		stream.EnsurePing()
		return errReplicaUnreachable
	}
	link.refusesCalls = false
	return nil
}
