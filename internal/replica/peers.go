package replica

import (
	"cmp"
	"math"
	"time"

	"go.etcd.io/raft/v3/quorum"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// maxLagTicks is the age of the oldest commit that a healthy member may lack.
const maxLagTicks = 20

// peerSet is a leader's record of the other members.
type peerSet struct {
	// byID has an element for every member of the descriptor except the leader.
	byID   map[uint64]*peer
	voters quorum.JointConfig
	// otherVoters holds the voters of byID, in any order.
	otherVoters []*peer
	// getValue is the argument of the findMajorityValue call in progress.
	getValue func(*peer) uint64
}

// findMajorityValue returns the highest value that a majority has reached. The leader has reached any.
func (s *peerSet) findMajorityValue(getValue func(*peer) uint64) uint64 {
	s.getValue = getValue
	return uint64(s.voters.CommittedIndex(s))
}

// AckedIndex implements quorum.AckedIndexer for findMajorityValue.
func (s *peerSet) AckedIndex(voterID uint64) (quorum.Index, bool) {
	if peer := s.byID[voterID]; peer != nil {
		return quorum.Index(s.getValue(peer)), true
	}
	return math.MaxInt64, true
}

// peer is what a leader has heard from one member in its term.
type peer struct {
	id uint64
	// connected is false until the first response and after a closed connection.
	connected bool
	// lastResponseTick is initially the tick at which tracking began.
	lastResponseTick uint64
	// stalled is the member's own report that its disk makes no progress.
	stalled bool
	// matchIndex is the last entry that the member has synced.
	matchIndex uint64

	// localDelay, probedRoundTrip and declinesLeadership are from the member's speedMonitor.
	localDelay, probedRoundTrip time.Duration
	declinesLeadership          bool

	link
	readIndexRequests []readIndexRequest
	// promiseOffset, if positive, is a time since the start of the term at or after
	// which the member has promised a lease.
	promiseOffset time.Duration

	// probeAllowed is true while raft handles a response that calls for a probe.
	probeAllowed bool
	// catchingUp is true while entries are read from disk for the member.
	catchingUp bool
	// snapshotIndex is a lower bound for the index of the latest snapshot sent
	// to the member, or 0 if there was none.
	snapshotIndex uint64
	// cancelSnapshot is non-nil while a snapshot is being sent.
	cancelSnapshot func()

	// digest is the member's answer for the entry at digestIndex.
	digestIndex uint64
	digest      []byte
}

// estimateCallDelay returns the member's call delay, which slow_leader.go defines.
func (p *peer) estimateCallDelay(now time.Time) time.Duration {
	return p.localDelay + cmp.Or(p.probedRoundTrip, p.estimateRoundTrip(now))
}

// trackMembersLocked makes the peer set match the descriptor.
func (r *Replica) trackMembersLocked() {
	descriptor := r.Descriptor()
	previous := r.leading.peers.byID
	peers := peerSet{byID: make(map[uint64]*peer), voters: newQuorum(descriptor)}
	for _, member := range descriptor.Members {
		switch id := member.ReplicaId; {
		case previous[id] != nil:
			peers.byID[id] = previous[id]
		case id != r.id:
			peers.byID[id] = &peer{id: id, lastResponseTick: r.tickCount}
		}
		if tracked := peers.byID[member.ReplicaId]; tracked != nil && member.IsVoter() {
			peers.otherVoters = append(peers.otherVoters, tracked)
		}
	}
	for id, peer := range previous {
		if peers.byID[id] == nil && peer.cancelSnapshot != nil {
			peer.cancelSnapshot()
		}
	}
	r.leading.peers = peers
	r.updateLeaseLocked()
}

// observeResponseLocked records a response. It returns the sender's record, or
// nil unless this replica leads in the response's term and the sender is a member.
func (r *Replica) observeResponseLocked(response *peerpb.RaftMessage) *peer {
	if r.leading == nil || r.leading.term != response.Term {
		return nil
	}
	peer := r.leading.peers.byID[response.From]
	if peer == nil {
		return nil
	}
	peer.connected = true
	peer.lastResponseTick = r.tickCount
	sendTime := peer.recordAnswer(response.ReadRound, time.Now())
	if response.GrantsLease && !sendTime.IsZero() {
		peer.promiseOffset = sendTime.Sub(r.leading.startTime)
		r.updateLeaseLocked()
	}
	return peer
}

func (r *Replica) isActiveLocked(peer *peer) bool {
	return peer.connected && r.tickCount-peer.lastResponseTick <= electionTicks
}

func (r *Replica) isHealthyLocked(peer *peer) bool {
	oldestRecentCommit := r.leading.recentCommits[(r.tickCount+1)%maxLagTicks]
	return r.isActiveLocked(peer) && !peer.stalled && peer.matchIndex >= oldestRecentCommit
}

// getReplicatedIndexLocked returns the last entry that no member needs from the log.
func (r *Replica) getReplicatedIndexLocked() uint64 {
	if r.leading == nil {
		return r.following.replicatedIndex
	}
	index := r.log.appliedIndex
	if r.leading.firstRetainedIndex > 0 {
		index = min(index, r.leading.firstRetainedIndex-1)
	}
	for _, peer := range r.leading.peers.byID {
		index = min(index, max(peer.matchIndex, peer.snapshotIndex))
	}
	return index
}

// getCatchUpIndexLocked is like getReplicatedIndexLocked, but considers only the
// members that were sent a snapshot and still answer.
func (r *Replica) getCatchUpIndexLocked() uint64 {
	index := r.log.appliedIndex
	for _, peer := range r.leading.peers.byID {
		if peer.snapshotIndex > 0 && r.isActiveLocked(peer) {
			index = min(index, max(peer.matchIndex, peer.snapshotIndex))
		}
	}
	return index
}
