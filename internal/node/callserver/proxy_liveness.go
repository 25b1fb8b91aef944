package callserver

import (
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/rpc/transport"
)

// This file returns calls to their clients if the proxy cannot reach the replica. The stream would fail only
// after 3 s, and each redial would hold further calls for 2 s. It stays open, so that a short loss of
// packets costs no handshake. See journal/proxies.md.

const (
	replicaCheckInterval = 100 * time.Millisecond
	// A replica is pinged once it has owed a reply and sent nothing for replicaPingDelay.
	replicaPingDelay = 200 * time.Millisecond
	// replicaPingTimeout covers two retransmissions. A ping does not wait in the cell's queue.
	replicaPingTimeout = 900 * time.Millisecond
)

var errReplicaUnreachable = fmt.Errorf("the replica has answered no dial or ping for %v", replicaPingTimeout)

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
	for replica, longestWait := range longestWaits {
		p.checkReplica(replica, longestWait)
	}
}

func (p *proxy) checkReplica(replica *transport.Stream, longestWait time.Duration) {
	var pingAge time.Duration
	// SilentDuration stays 0 if the replica is cut off after a pong or after the reply to another call.
	needsPing := replica.SilentDuration() >= replicaPingDelay || longestWait >= replicaPingTimeout
	// The first answer follows a handshake, for which an overloaded node can take seconds.
	if replica.HasAnswered() && needsPing {
		pingAge = replica.EnsurePing()
	}
	// Clients must not repeat their calls directly at a replica that is only short of CPU.
	isPingLost := pingAge >= replicaPingTimeout && !replica.IsAcknowledged()
	if !isPingLost && !replica.IsUnreachable(connectTimeout) {
		return
	}
	p.mutex.Lock()
	p.unreachableAddresses[replica.PeerAddress()] = true
	p.mutex.Unlock()
	p.failCalls(replica, errReplicaUnreachable)
}

// checkReachable fails from when checkReplica has found a replica unreachable until that answers a ping.
func (p *proxy) checkReachable(replica *transport.Stream) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch address := replica.PeerAddress(); {
	case !p.unreachableAddresses[address]:
	case replica.HasAnswered() && replica.SilentDuration() < replicaPingDelay:
		delete(p.unreachableAddresses, address)
	default:
		replica.EnsurePing()
		return errReplicaUnreachable
	}
	return nil
}
