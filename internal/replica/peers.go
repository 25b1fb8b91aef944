package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// maxLagTicks is the age of the oldest commit that a healthy member may lack.
const maxLagTicks = 20

// peerSet is a leader's record of the other members.
type peerSet struct {
	local  *localState
	quorum *readQuorum

	// byID has an element for every member of the descriptor except the leader.
	byID map[uint64]*peer
	// otherVoters holds the voters of byID, in any order.
	otherVoters []*peer
	// recentCommits holds the commit index at each of the last ticks.
	recentCommits [maxLagTicks]uint64
}

func newPeerSet(local *localState, quorum *readQuorum, commitIndex uint64) peerSet {
	peers := peerSet{local: local, quorum: quorum}
	for i := range peers.recentCommits {
		peers.recentCommits[i] = commitIndex
	}
	return peers
}

// trackMembers makes the peer set match the descriptor.
func (s *peerSet) trackMembers() {
	descriptor := s.local.descriptor.Load()
	previous := s.byID
	s.byID, s.otherVoters = make(map[uint64]*peer), nil
	s.quorum.trackMembers()
	for _, member := range descriptor.Members {
		switch id := member.ReplicaId; {
		case previous[id] != nil:
			s.byID[id] = previous[id]
		case id != s.local.id:
			s.byID[id] = &peer{respondent: s.quorum.members[id], lastResponseTick: s.local.tickCount}
			s.byID[id].isDisconnected = true
			s.byID[id].resetTiming()
		}
		if tracked := s.byID[member.ReplicaId]; tracked != nil && member.IsVoter() {
			s.otherVoters = append(s.otherVoters, tracked)
		}
	}
	for id, peer := range previous {
		if s.byID[id] == nil && peer.cancelSnapshot != nil {
			peer.cancelSnapshot()
		}
	}
}

func (s *peerSet) recordTick(commitIndex, lastIndex uint64) {
	s.recentCommits[s.local.tickCount%maxLagTicks] = commitIndex
	for _, peer := range s.byID {
		peer.acknowledgements.recordTick(peer.matchIndex, lastIndex)
		if peer.stalled {
			peer.stalledTickCount++
		} else {
			peer.stalledTickCount = 0
		}
	}
}

func (s *peerSet) isSilent(peer *peer) bool {
	return s.local.ticksSince(peer.lastResponseTick) > s.local.getSilenceTimeoutTicks()
}

func (s *peerSet) isActive(peer *peer) bool { return !peer.isDisconnected && !s.isSilent(peer) }

// hasConnectedMajorityOfOthers reports whether an election can succeed without the leader.
// It ignores a short silence, which the leader's own congested link can cause.
func (s *peerSet) hasConnectedMajorityOfOthers() bool {
	return s.hasMajority(false, func(voter *peer) bool { return !voter.isDisconnected })
}

func (s *peerSet) hasMajority(includesLeader bool, matches func(*peer) bool) bool {
	return s.quorum.hasMajority(includesLeader, func(voter *respondent) bool { return matches(s.byID[voter.id]) })
}

func (s *peerSet) hasEntryTransfer() bool {
	return slices.ContainsFunc(s.otherVoters, func(voter *peer) bool { return voter.transfer != nil })
}

func (s *peerSet) isHealthy(peer *peer) bool {
	oldestRecentCommit := s.recentCommits[(s.local.tickCount+1)%maxLagTicks]
	return s.isActive(peer) && !peer.stalled && peer.matchIndex >= oldestRecentCommit
}

// peer is what a leader has received from one member in its term.
type peer struct {
	*respondent
	// lastResponseTick is initially the tick at which tracking began.
	lastResponseTick uint64
	// stalled is the member's own report that its disk makes no progress.
	stalled bool
	// stalledTickCount is how long stalled has been true.
	stalledTickCount uint64
	// matchIndex is the last entry that the member has synced.
	matchIndex       uint64
	acknowledgements acknowledgementTimer
	// reportEndTick is the tick until which the member's report of an unreachable leader counts.
	reportEndTick uint64

	// These are from the member's speedMonitor.
	localDelay, probedRoundTrip, queueDelay time.Duration
	declinesLeadership                      bool

	// probeAllowed is true while raft handles a response that calls for a probe.
	probeAllowed bool
	// transfer is non-nil while a large entry is being sent.
	transfer *entryTransfer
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

// estimateCallDelay returns the member's call delay, which speed_monitor.go defines.
func (p *peer) estimateCallDelay(now time.Time) time.Duration {
	return p.localDelay + cmp.Or(p.probedRoundTrip, p.estimateRoundTrip(now))
}

// recordProgress takes the response to an append or a heartbeat.
func (p *peer) recordProgress(response *peerpb.RaftMessage) {
	if response.Type == peerpb.RaftMessage_HEARTBEAT_RESPONSE {
		p.stalled, p.declinesLeadership = response.Stalled, response.DeclinesLeadership
		p.localDelay = time.Duration(response.LocalDelayNanoseconds)
		p.probedRoundTrip = time.Duration(response.RoundTripNanoseconds)
		p.queueDelay = time.Duration(response.QueueDelayNanoseconds)
	} else if !response.Reject {
		p.matchIndex = max(p.matchIndex, response.Index)
	}
}

// acknowledgementTimer counts the ticks that a member takes to acknowledge an entry. It times one entry at a time.
type acknowledgementTimer struct {
	// currentTicks is the age of the entry at timedIndex until it is acknowledged.
	timedIndex, currentTicks uint64
	// peakTicks is the highest recent result. It is kept for as long as it took, up to maxLagTicks. holdTicks remain.
	peakTicks, holdTicks uint64
}

func (t *acknowledgementTimer) recordTick(matchIndex, lastIndex uint64) {
	t.holdTicks -= min(t.holdTicks, 1)
	if matchIndex < t.timedIndex {
		t.currentTicks++
		return
	}
	if t.currentTicks >= t.peakTicks || t.holdTicks == 0 {
		t.peakTicks, t.holdTicks = t.currentTicks, min(t.currentTicks, maxLagTicks)
	}
	t.timedIndex, t.currentTicks = lastIndex, 0
}

func (t *acknowledgementTimer) estimateDelay() time.Duration {
	return time.Duration(max(t.currentTicks, t.peakTicks)) * tickInterval
}
