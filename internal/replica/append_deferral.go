package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A larger batch saves almost nothing more.
	maxDeferredCount = 16
	maxDeferredSize  = 64 << 10
)

// appendDeferral holds a leader's appends for the slower of two followers until the next heartbeat,
// while the region is congested. That follower then needs one packet and one sync per heartbeat
// instead of per entry. To raft it looks like a slow link. See journal/deep.md.
type appendDeferral struct {
	// followerID is raft.None while nothing is deferred.
	followerID uint64
	appends    []*raftpb.Message
	size       int
}

// chooseFollower returns the next followerID. It favors the current one.
func (d *appendDeferral) chooseFollower(peers *peerSet, now time.Time) uint64 {
	if !peers.areCongested || len(peers.otherVoters) != 2 {
		return raft.None
	}
	slowestID, highestDelay := raft.None, time.Duration(0)
	for _, voter := range peers.otherVoters {
		if !peers.isHealthy(voter) || !peers.local.formsMajorityWithLeader(voter.id) {
			return raft.None
		}
		delay := voter.localDelay + voter.estimateRoundTrip(now)
		if voter.id == d.followerID {
			delay += delay / 2
		}
		if delay >= highestDelay {
			slowestID, highestDelay = voter.id, delay
		}
	}
	return slowestID
}

// tryHold reports whether it has taken message, which is addressed to followerID.
func (d *appendDeferral) tryHold(message *raftpb.Message) bool {
	size := d.size + getPayloadSize(message.Entries)
	if message.GetType() != raftpb.MsgApp || len(d.appends) == maxDeferredCount || size > maxDeferredSize {
		return false
	}
	d.appends, d.size = append(d.appends, message), size
	return true
}

func (d *appendDeferral) takeAppends() []*raftpb.Message {
	appends := d.appends
	d.appends, d.size = nil, 0
	return appends
}
