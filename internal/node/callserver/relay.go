package callserver

import (
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// A follower with a backlog to the leader cannot tell the leader's link from its own. It therefore sends
// its calls through a relay, which is another follower. They cause a backlog there only if the leader's
// link is the bottleneck. See journal/congested-follower-election.md.

const (
	// minRelayedDelay is the backlog at which a follower starts to use a relay. It is below
	// maxBacklogDelay, because a slow leader stays until the two have passed one after the other.
	minRelayedDelay = maxBacklogDelay / 3
	// relayDuration is how long a relay is used after a backlog, and avoided after a failure.
	relayDuration = 10 * time.Second
)

// relayTable holds a follower's state of relaying, by node address.
type relayTable struct {
	mutex sync.Mutex
	// backlogTimes has the last backlog to each leader, and failureTimes the last failure of each relay.
	backlogTimes, failureTimes map[string]time.Time
}

// chooseRelay returns the stream to a relay for the leader of state, or nil if calls should go directly.
func (p *proxy) chooseRelay(state *replica.TermState, backlogDelay time.Duration, now time.Time) *transport.Stream {
	p.relays.mutex.Lock()
	defer p.relays.mutex.Unlock()
	if backlogDelay >= minRelayedDelay {
		p.relays.backlogTimes[state.Leader.GetAddress()] = now
	}
	if now.Sub(p.relays.backlogTimes[state.Leader.GetAddress()]) >= relayDuration {
		return nil
	}
	for _, member := range state.Members {
		isFollower := member.IsVoter() && member.ReplicaId != state.Leader.GetReplicaId()
		hasFailed := now.Sub(p.relays.failureTimes[member.Address]) < relayDuration
		if !isFollower || member.ReplicaId == state.ReplicaID || hasFailed {
			continue
		}
		stream := p.replicas.Stream(member.Address)
		if stream.Err() == nil && stream.HasAnswered() && stream.SilentDuration() < replicaPingTimeout {
			return stream
		}
		stream.EnsurePing()
	}
	return nil
}

// checkReply records a failure if the encoded fields of a reply show that relay has not reached the leader.
func (t *relayTable) checkReply(relay *transport.Stream, fields []byte) {
	var reply callpb.Reply
	err := reply.UnmarshalVT(fields)
	if err != nil || reply.ProxyFailed || reply.Error.GetReason() == cellindexv1.Error_NOT_LEADER {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.failureTimes[relay.PeerAddress()] = time.Now()
	}
}
