package replica

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// Above maxDelayForReport, the leader's own load can explain a backlog or a silent connection.
	maxDelayForReport = 200 * time.Millisecond
	// A follower reports a backlog or a silence once it has lasted for about this long.
	reportedDelay = time.Second
	// probeReportTicks exceeds the interval at which a follower that probes its leader repeats a report.
	probeReportTicks = 100
	// backlogHistoryTimeout exceeds the interval at which a client with a backlog returns to a follower.
	backlogHistoryTimeout = time.Minute
)

// LeaderFault is the state of a follower's connection to its leader's address.
type LeaderFault peerpb.RaftMessage_Type

const (
	// NoLeaderFault must not be reported.
	NoLeaderFault LeaderFault = -1
	// LeaderBacklogged means that calls or replies wait for bandwidth. Another follower becomes the
	// leader. If the backlog continues under that one, it is not reported again.
	LeaderBacklogged = LeaderFault(peerpb.RaftMessage_LEADER_BACKLOGGED)
	// LeaderSilent means that no handshake or ping is answered. The leader ignores it if overload or a
	// slow network can explain that.
	LeaderSilent = LeaderFault(peerpb.RaftMessage_LEADER_SILENT)
	// LeaderUnreachable means that no connection is accepted.
	LeaderUnreachable = LeaderFault(peerpb.RaftMessage_LEADER_UNREACHABLE)
)

// leaderReports carries a follower's report of a fault of the leader's address to the transferPolicy.
type leaderReports struct {
	local     *localState
	raft      *raftNode
	outbox    *outbox
	speed     *speedMonitor
	transfers *transferrer
	policy    *transferPolicy
	// followersProbeLeader is Config.FollowersProbeLeader.
	followersProbeLeader bool

	backlogs backlogHistory
}

// sendReportLocked requires a follower that knows its leader.
func (r *leaderReports) sendReportLocked(reportType peerpb.RaftMessage_Type) {
	isBacklog := reportType == peerpb.RaftMessage_LEADER_BACKLOGGED
	if !isBacklog || r.backlogs.recordBacklog(r.raft.leaderID(), time.Now()) {
		r.outbox.sendMessage(&peerpb.RaftMessage{Type: reportType, To: r.raft.leaderID(), Term: r.raft.term()})
	}
}

func (r *leaderReports) receiveReportLocked(lead *leadership, reporter *peer, reportType peerpb.RaftMessage_Type) {
	now := time.Now()
	isLeaderFast := r.speed.getLeaderDelay(lead, now) <= maxDelayForReport
	switch {
	case reportType == peerpb.RaftMessage_LEADER_UNREACHABLE:
		r.leaveIfUnreachableLocked(lead, reporter, true)
	case !isLeaderFast:
		// Overload or a slow network would affect a successor too.
	case reportType == peerpb.RaftMessage_LEADER_BACKLOGGED:
		r.leaveIfBackloggedLocked(lead, reporter)
	case reporter.estimateRoundTrip(now) <= maxDelayForReport:
		r.leaveIfUnreachableLocked(lead, reporter, false)
	}
}

// leaveIfUnreachableLocked chooses a reporter, which is the one node that the affected client is known to reach.
func (r *leaderReports) leaveIfUnreachableLocked(lead *leadership, reporter *peer, isLocal bool) {
	isReporter := func(voter *peer) bool { return voter == reporter }
	if r.followersProbeLeader {
		reporter.reportEndTick = r.local.tickCount + probeReportTicks
		isReporter = func(voter *peer) bool { return r.local.tickCount < voter.reportEndTick }
		// If half of the followers reach the leader, a reporter's own connections explain its report.
		silentCount, reachingCount := 0, 0
		for _, voter := range lead.peers.otherVoters {
			if isReporter(voter) {
				silentCount++
			} else if lead.peers.isActive(voter) {
				reachingCount++
			}
		}
		if silentCount <= reachingCount {
			return
		}
	}
	r.policy.leaveIfAllowedLocked(lead, transferCause{
		description: "the advertised address is unreachable",
		delay:       reportedDelay,
		isBetter:    func(voter *peer) bool { return isReporter(voter) && r.transfers.canTakeOverLocked(lead, voter) },
		isLocal:     isLocal,
	})
}

// leaveIfBackloggedLocked never chooses the reporter, which cannot tell the leader's link from its own.
func (r *leaderReports) leaveIfBackloggedLocked(lead *leadership, reporter *peer) {
	now := time.Now()
	// A full link of the leader lengthens its round trips to all voters alike.
	if slices.ContainsFunc(lead.peers.otherVoters, func(voter *peer) bool {
		return isMuchHigher(reporter.estimateRoundTrip(now), voter.estimateRoundTrip(now))
	}) {
		return
	}
	r.policy.leaveIfAllowedLocked(lead, transferCause{
		description: "calls exceed the bandwidth of the node",
		delay:       reportedDelay,
		isBetter:    func(voter *peer) bool { return voter != reporter && r.transfers.canTakeOverLocked(lead, voter) },
	})
}

// backlogHistory is a follower's record of backlogs that are less than backlogHistoryTimeout apart.
type backlogHistory struct {
	lastTime      time.Time
	firstLeaderID uint64
	// hasSecondLeader means that the backlog has outlasted a leader, so the follower's own link explains it.
	hasSecondLeader bool
}

// recordBacklog reports whether the link of leaderID can be the cause of a backlog at now.
func (h *backlogHistory) recordBacklog(leaderID uint64, now time.Time) bool {
	if now.Sub(h.lastTime) >= backlogHistoryTimeout {
		*h = backlogHistory{firstLeaderID: leaderID}
	}
	h.lastTime, h.hasSecondLeader = now, h.hasSecondLeader || leaderID != h.firstLeaderID
	return !h.hasSecondLeader
}
